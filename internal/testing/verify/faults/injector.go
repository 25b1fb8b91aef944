// Package faults injects faults into a region of real processes.
//
// An Injector signals the processes and damages their data directories. For
// partitions and power loss, the nodes must run with this package's Network and
// file system, which wrap the real ones.
package faults

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/testing/devcluster"
	"github.com/vokara/cellindex/internal/testing/verify/history"
)

const (
	maxFaultsPerRound = 3
	voterCount        = 3
	// roundTimeout includes the time until every replica is healthy again.
	roundTimeout = 2 * time.Minute
)

// Injector injects a seeded sequence of faults, in rounds of faults that overlap.
//
// Invariant: every replica is healthy when a round starts, and at most one of the
// round's faults destroys data. So the region must lose nothing.
type Injector struct {
	Region *devcluster.Region
	// Rules is the file that every Network of the region follows.
	Rules *RuleFile
	// Buckets are the candidates for moves, as ACCOUNT/BUCKET.
	Buckets []string
	// ChooseKey returns a key of one of Buckets that is in use. Splits and merges require it.
	ChooseKey func(bucket string, random *rand.Rand) string
	// CompareDigests scrubs cell until every replica reports a digest, which a
	// corrupt one does only after its rebuild. It fails if any two digests differ.
	CompareDigests func(ctx context.Context, cell routing.CellID) error
	// DeclareOutage receives each period in which faults may have stopped a majority.
	DeclareOutage func(history.Outage)

	Random *rand.Rand
	Logger *slog.Logger

	// processes is held for reading by a fault that stops one node, and exclusively by one that stops all.
	processes sync.RWMutex
}

// Run injects kinds in random order, each equally often, until duration has passed
// and each has occurred. It returns the number of injections of each kind, and
// fails if the region does not recover from a round.
func (i *Injector) Run(ctx context.Context, kinds []Kind, duration time.Duration) (counts map[Kind]int, err error) {
	counts = map[Kind]int{}
	stopCommands := i.startContinuousKinds(ctx, kinds)
	defer func() { err = cmp.Or(err, stopCommands(counts)) }()
	kinds = slices.DeleteFunc(slices.Clone(kinds), func(kind Kind) bool { return continuousKinds[kind] != nil })
	if len(kinds) == 0 {
		concurrent.Sleep(ctx, duration)
		return counts, ctx.Err()
	}
	var queue []Kind
	for faultCount, start := 0, time.Now(); faultCount < len(kinds) || time.Since(start) < duration; {
		for len(queue) < maxFaultsPerRound {
			i.Random.Shuffle(len(kinds), func(a, b int) { kinds[a], kinds[b] = kinds[b], kinds[a] })
			queue = append(queue, kinds...)
		}
		round := selectCompatiblePrefix(queue[:1+i.Random.IntN(maxFaultsPerRound)])
		injected, err := i.runRound(ctx, round)
		for _, f := range injected {
			counts[f.kind]++
		}
		if err != nil {
			return counts, fmt.Errorf("inject %v after %d faults: %w", round, faultCount, err)
		}
		queue, faultCount = queue[len(round):], faultCount+len(round)
	}
	return counts, nil
}

func (i *Injector) waitForRecovery(ctx context.Context) (*cellindexv1.RegionStatus, error) {
	// A recovered cell starts with one voter, and then adds the others.
	lacksVoters := func(cell *cellindexv1.CellStatus) bool { return len(cell.Voters) < voterCount }
	return i.Region.WaitForStatus(ctx, func(status *cellindexv1.RegionStatus) bool {
		return devcluster.IsFullyReplicated(status) && !slices.ContainsFunc(status.Cells, lacksVoters)
	})
}

func chooseRandomElement[T any](random *rand.Rand, candidates []T) T {
	return candidates[random.IntN(len(candidates))]
}
