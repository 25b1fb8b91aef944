package faults

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"github.com/vokara/cellindex/internal/base/concurrent"
)

// bucketCommand returns the arguments of the next command for bucket.
type bucketCommand func(i *Injector, ctx context.Context, bucket string, random *rand.Rand) ([]string, error)

// continuousKinds run throughout, so that the other kinds interrupt them.
var continuousKinds = map[Kind]bucketCommand{
	"move":  (*Injector).chooseMove,
	"split": (*Injector).chooseSplit,
	"merge": (*Injector).chooseMerge,
}

// commandLoop runs the commands of one of continuousKinds.
type commandLoop struct {
	*Injector
	kind         Kind
	random       *rand.Rand
	successCount int
	// err is that of a command that has not ended within roundTimeout.
	err error
}

// startContinuousKinds runs one command after another for each continuous kind among kinds. A fault or another
// command may make one fail, but not hang. The returned function requires one more of each kind to succeed.
func (i *Injector) startContinuousKinds(ctx context.Context, kinds []Kind) (stop func(counts map[Kind]int) error) {
	var loops []*commandLoop
	var running sync.WaitGroup
	var isStopping atomic.Bool
	for _, kind := range kinds {
		if continuousKinds[kind] == nil {
			continue
		}
		loop := &commandLoop{Injector: i, kind: kind, random: rand.New(rand.NewPCG(i.Random.Uint64(), 0))}
		loops = append(loops, loop)
		running.Go(func() {
			for loop.err == nil && concurrent.Sleep(ctx, minFaultDuration) && !isStopping.Load() {
				if err := loop.runCommand(ctx); errors.Is(err, context.DeadlineExceeded) {
					loop.err = err
				}
			}
		})
	}
	return func(counts map[Kind]int) (err error) {
		isStopping.Store(true)
		running.Wait()
		for _, loop := range loops {
			if err = cmp.Or(err, loop.err); err == nil {
				err = loop.runCommand(ctx)
			}
			counts[loop.kind] = loop.successCount
		}
		return err
	}
}

func (l *commandLoop) runCommand(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, roundTimeout)
	defer cancel()
	arguments, err := continuousKinds[l.kind](l.Injector, ctx, chooseRandomElement(l.random, l.Buckets), l.random)
	if err == nil {
		_, err = l.Region.RunCommand(ctx, arguments...)
	}
	if l.Logger.Debug("command ended", "arguments", arguments, "error", err); err == nil {
		l.successCount++
	}
	return err
}

func (i *Injector) chooseMove(_ context.Context, bucket string, random *rand.Rand) ([]string, error) {
	if i.ChooseKey == nil {
		return []string{"bucket", "move", bucket}, nil
	}
	return []string{"bucket", "move", bucket, "--key", i.ChooseKey(bucket, random)}, nil
}

func (i *Injector) chooseSplit(_ context.Context, bucket string, random *rand.Rand) ([]string, error) {
	return []string{"bucket", "split", bucket, "--at", i.ChooseKey(bucket, random)}, nil
}

// chooseMerge first splits a bucket that has no boundary.
func (i *Injector) chooseMerge(ctx context.Context, bucket string, random *rand.Rand) ([]string, error) {
	output, err := i.Region.RunCommand(ctx, "bucket", "partitions", bucket, "--output", "json")
	var listed struct{ Partitions []struct{ Start string } }
	if err := cmp.Or(err, json.Unmarshal([]byte(output.Stdout), &listed)); err != nil {
		return nil, err
	}
	boundary := i.ChooseKey(bucket, random)
	if len(listed.Partitions) > 1 {
		boundary = chooseRandomElement(random, listed.Partitions[1:]).Start
	} else {
		_, err = i.Region.RunCommand(ctx, "bucket", "split", bucket, "--at", boundary)
	}
	return []string{"bucket", "merge", bucket, "--at", boundary}, err
}
