// Package faults injects faults into a region of real processes.
//
// An Injector signals the processes and damages their data directories. For
// partitions and power loss, the nodes must run with this package's Network and
// file system, which wrap the real ones.
package faults

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/testing/devcluster"
)

const (
	// ClientAddress is the localAddress of the clients' Network.
	ClientAddress = "client"

	// A fault lasts long enough, most of the time, to cause an election.
	minFaultDuration, maxFaultDuration = 200 * time.Millisecond, 3 * time.Second
	// recoveryTimeout limits the wait for every replica to be healthy after a fault.
	recoveryTimeout = 2 * time.Minute
)

// Kind names a fault.
type Kind string

// moveKind runs concurrently with the other kinds, so that they interrupt moves.
const moveKind Kind = "move"

// injections inject one fault into a target and end it.
var injections = map[Kind]func(*Injector, context.Context, *devcluster.Process) error{
	"kill":       (*Injector).killNode,
	"power-loss": (*Injector).cutRegionPower,
	"pause":      (*Injector).pauseNode,
	"partition":  (*Injector).partitionNode,
	"one-way":    (*Injector).partitionNodeOneWay,
	"wipe":       (*Injector).wipeDisk,
	"rollback":   (*Injector).rollBackDisk,
	"corrupt":    (*Injector).corruptDisk,
	"drain":      (*Injector).drainNode,
}

// ListKinds returns the names of all faults.
func ListKinds() []string {
	names := []string{string(moveKind)}
	for kind := range injections {
		names = append(names, string(kind))
	}
	slices.Sort(names)
	return names
}

// ParseKinds validates the names of faults.
func ParseKinds(names []string) (kinds []Kind, err error) {
	for _, name := range names {
		if !slices.Contains(ListKinds(), name) {
			return nil, fmt.Errorf("fault is %q, expected one of %s", name, strings.Join(ListKinds(), ", "))
		}
		kinds = append(kinds, Kind(name))
	}
	return kinds, nil
}

// Injector injects a seeded sequence of faults.
//
// Invariant: every replica is healthy when a fault starts. So at most one replica
// of a cell has lost data at any time, and the region must lose nothing.
type Injector struct {
	Region *devcluster.Region
	// RuleFile is the file that every Network of the region follows.
	RuleFile string
	// Buckets are the candidates for moves, as ACCOUNT/BUCKET.
	Buckets []string
	// CompareDigests scrubs cell until every replica reports a digest, which a
	// corrupt one does only after its rebuild. It fails if any two digests differ.
	CompareDigests func(ctx context.Context, cell routing.CellID) error

	Random *rand.Rand
	Logger *slog.Logger
}

// Run injects kinds in random order, each equally often, until duration has passed
// and each has occurred. It returns the number of injections of each kind, and
// fails if the region does not recover from one.
func (i *Injector) Run(ctx context.Context, kinds []Kind, duration time.Duration) (counts map[Kind]int, err error) {
	counts = map[Kind]int{}
	if slices.Contains(kinds, moveKind) {
		stopMoves := i.startMoves(ctx)
		defer func() {
			moveCount, moveErr := stopMoves()
			counts[moveKind], err = moveCount, cmp.Or(err, moveErr)
		}()
	}
	kinds = slices.DeleteFunc(slices.Clone(kinds), func(kind Kind) bool { return kind == moveKind })
	if len(kinds) == 0 {
		concurrent.Sleep(ctx, duration)
		return counts, ctx.Err()
	}
	for step, start := 0, time.Now(); step < len(kinds) || time.Since(start) < duration; step++ {
		if step%len(kinds) == 0 {
			i.Random.Shuffle(len(kinds), func(a, b int) { kinds[a], kinds[b] = kinds[b], kinds[a] })
		}
		kind := kinds[step%len(kinds)]
		switch err := i.inject(ctx, kind); {
		case err == nil:
			counts[kind]++
		case errors.Is(err, errRefused):
			i.Logger.Info("fault was not injected", "error", err)
		default:
			return counts, fmt.Errorf("fault %d (%s): %w", step+1, kind, err)
		}
	}
	return counts, nil
}

func (i *Injector) inject(ctx context.Context, kind Kind) error {
	concurrent.Sleep(ctx, minFaultDuration)
	status, err := i.waitForRecovery(ctx)
	if err != nil {
		return err
	}
	target := choose(i.Random, i.Region.Nodes)
	if i.Random.IntN(3) > 0 {
		target = i.Region.FindNode(choose(i.Random, status.Cells).Leader)
	}
	i.Logger.Info("injecting fault", "kind", kind, "target", target.Name)
	if err := injections[kind](i, ctx, target); err != nil {
		return err
	}
	_, err = i.waitForRecovery(ctx)
	return err
}

func (i *Injector) waitForRecovery(ctx context.Context) (*cellindexv1.RegionStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	return i.Region.WaitForStatus(ctx, devcluster.IsFullyReplicated)
}

func choose[T any](random *rand.Rand, candidates []T) T {
	return candidates[random.IntN(len(candidates))]
}

func (i *Injector) holdFault(ctx context.Context) {
	concurrent.Sleep(ctx, minFaultDuration+time.Duration(i.Random.Int64N(int64(maxFaultDuration-minFaultDuration))))
}

func (i *Injector) runCommand(ctx context.Context, arguments ...string) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	if output, err := i.Region.NewCommand(ctx, arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("cellindex %s: %w: %s", strings.Join(arguments, " "), cmp.Or(ctx.Err(), err), bytes.TrimSpace(output))
	}
	return nil
}

// startMoves moves one bucket after another. A fault may make a move fail, but
// not hang, and the returned function requires one more move to succeed.
func (i *Injector) startMoves(ctx context.Context) (stop func() (moveCount int, err error)) {
	random := rand.New(rand.NewPCG(i.Random.Uint64(), 0))
	var group errgroup.Group
	var stopping atomic.Bool
	moveCount := 0
	group.Go(func() error {
		for concurrent.Sleep(ctx, minFaultDuration) {
			isLast, bucket := stopping.Load(), choose(random, i.Buckets)
			err := i.runCommand(ctx, "bucket", "move", bucket)
			if i.Logger.Debug("move ended", "bucket", bucket, "error", err); err == nil {
				moveCount++
			}
			if isLast || errors.Is(err, context.DeadlineExceeded) {
				return err
			}
		}
		return ctx.Err()
	})
	return func() (int, error) {
		stopping.Store(true)
		err := group.Wait()
		return moveCount, err
	}
}
