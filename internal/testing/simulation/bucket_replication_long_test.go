//go:build long

package simulation

import (
	"context"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/client/replication"
	"github.com/vokara/cellindex/internal/testing/verify/changes"
	"github.com/vokara/cellindex/internal/testing/verify/locks"
	"github.com/vokara/cellindex/internal/testing/verify/standby"
)

// followWithRestarts ends and starts the replicator at random times.
func (p regionPair) followWithRestarts(ctx context.Context, random *rand.Rand) {
	for ctx.Err() == nil {
		runContext, cancel := context.WithCancel(ctx)
		timer := time.AfterFunc(time.Duration(random.ExpFloat64()*float64(3*time.Second)), cancel)
		err := p.run(runContext, replication.Follow)
		assert.Error(p.t, runContext.Err(), "the follower has ended with: %v", err)
		timer.Stop()
		cancel()
	}
}

func TestStandbyConvergesUnderRandomFaultsInBothRegions(t *testing.T) {
	runSeeds(t, regionShapes, func(t *testing.T, source *Region) {
		destination := startRegion(t, Config{Seed: source.config.Seed + 1<<32, CellCount: 2})
		writer := source.NewClient(ClientHosts[0])
		changeLoad, err := changes.Start(t.Context(), changes.Config{Client: writer, Seed: source.config.Seed})
		require.NoError(t, err)
		defer changeLoad.Stop()
		lockLoad, err := locks.Start(t.Context(), writer, source.config.Seed)
		require.NoError(t, err)
		defer lockLoad.Stop()
		pairs := []regionPair{newRegionPair(source, destination, changes.Account, changes.Bucket)}
		pairs = append(pairs, pairs[0])
		pairs[1].Account, pairs[1].Bucket = locks.Account, locks.Bucket

		var followers sync.WaitGroup
		ctx, stopFollowers := context.WithCancel(t.Context())
		defer followers.Wait()
		defer stopFollowers()
		for _, pair := range pairs {
			random := rand.New(rand.NewPCG(source.Random.Uint64(), 0))
			followers.Go(func() { pair.followWithRestarts(ctx, random) })
		}
		name := changes.Account + "/" + changes.Bucket
		var injectors []*injector
		var stops []func()
		for _, region := range []*Region{source, destination} {
			i := newInjector(region, []string{name})
			i.omitFaultKinds("write burst", "clock jump")
			injectors = append(injectors, i)
			stops = append(stops, i.repartitionBuckets(map[string]keyChooser{name: changes.ChooseKey}))
		}
		time.Sleep(3 * time.Second) // Few operations succeed during faults.
		for step := range 6 {
			injectors[step%2].startFault()
			injectors[1-step%2].injectFaults(stepCount / 8)
		}
		for index, i := range injectors {
			i.endAllFaults()
			stops[index]()
		}
		stopFollowers()
		followers.Wait()

		for _, pair := range pairs {
			require.NoError(t, retryCall(t.Context(), func() error {
				freed, err := standby.CollectGarbage(t.Context(), pair.Destination, pair.Bucket)
				require.Empty(t, freed)
				return err
			}))
			// The loads continue, so the buckets are equal only if the cutover has stopped every write first.
			require.NoError(t, pair.run(t.Context(), replication.CutOver))
			pair.requireEqualBuckets()
			require.Greater(t, len(pair.exportLines(pair.Destination)), 1)
		}
	})
}
