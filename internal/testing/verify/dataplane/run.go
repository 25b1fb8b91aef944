package dataplane

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/url"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/testing/devcluster"
	"github.com/vokara/cellindex/internal/testing/verify/faults"
	"github.com/vokara/cellindex/internal/testing/verify/history"
)

const (
	bucketCount   = 4
	restoreWindow = 3 * time.Second
)

// Result counts what a run has exercised.
type Result struct {
	BucketRestoreCount  int                 `json:"bucket_restore_count"`
	RefusedRestoreCount int                 `json:"refused_restore_count"`
	CellRestoreCount    int                 `json:"cell_restore_count"`
	FreedLocationCount  int                 `json:"freed_location_count"`
	LostWriteCount      int                 `json:"lost_write_count"`
	FaultCounts         map[faults.Kind]int `json:"fault_counts"`
}

type experiment struct {
	region          *devcluster.Region
	backupDirectory string
	store           Store
	workers         []*worker
	result          Result
}

// Run starts a region with a short restore window. For at least duration it restores buckets
// to times around the start of the window, while nodes fail and buckets move. It then stalls
// the backup for longer than the window, destroys every data node and restores the cells. The
// bytes of the writes that this loses must be freed.
func Run(ctx context.Context, config devcluster.Config, seed uint64, duration time.Duration) (Result, error) {
	region, err := devcluster.Start(ctx, config)
	if err != nil {
		return Result{}, err
	}
	defer region.Stop()
	clientConfig := region.ClientConfig()
	clientConfig.CallTimeout = client.MaxCommitTimeout // The model allows no unknown outcome.
	connected, err := client.New(ctx, clientConfig)
	if err != nil {
		return Result{}, err
	}
	defer connected.Close()

	e := &experiment{region: region}
	injector := &faults.Injector{
		Region:        region,
		DeclareOutage: func(history.Outage) {},
		Random:        rand.New(rand.NewPCG(seed, 0)),
		Logger:        config.Logger,
	}
	for i := range uint64(bucketCount) {
		model := bucketModel{
			client: connected, name: fmt.Sprint("bucket-", i), random: rand.New(rand.NewPCG(seed, i+1)),
			store: &e.store,
		}
		e.workers = append(e.workers, &worker{bucketModel: model, region: region})
	}
	// Each move extends the grace period of its bucket beyond the run.
	injector.Buckets = []string{e.workers[0].formatAddress()}
	err = e.runPhases(ctx, config.DataDirectory, injector, duration)
	return e.summarize(), err
}

func (e *experiment) runPhases(
	ctx context.Context, dataDirectory string, injector *faults.Injector, duration time.Duration,
) (err error) {
	e.backupDirectory, err = filepath.Abs(filepath.Join(dataDirectory, "backup"))
	if err != nil {
		return err
	}
	location := url.URL{Scheme: "file", Path: e.backupDirectory}
	_, err = e.region.RunCommand(ctx, "backup", "enable", location.String(), "--restore-window", restoreWindow.String())
	if err != nil {
		return err
	}
	if err := runWorkers(ctx, e.workers, (*worker).createBucket); err != nil {
		return err
	}
	if err := e.restoreBucketsUnderFaults(ctx, injector, duration); err != nil {
		return err
	}
	if err := runWorkers(ctx, e.workers[1:], (*worker).waitForCollection); err != nil {
		return err
	}
	return e.restoreCellsFromStalledBackup(ctx)
}

func runWorkers(ctx context.Context, workers []*worker, task func(*worker, context.Context) error) error {
	tasks, ctx := errgroup.WithContext(ctx)
	for _, w := range workers {
		tasks.Go(func() error { return task(w, ctx) })
	}
	return tasks.Wait()
}

func (e *experiment) restoreBucketsUnderFaults(
	ctx context.Context, injector *faults.Injector, duration time.Duration,
) error {
	var areFaultsOver atomic.Bool
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() (err error) {
		defer areFaultsOver.Store(true)
		e.result.FaultCounts, err = injector.Run(ctx, []faults.Kind{"kill", "pause", "wipe", "move"}, duration)
		return err
	})
	tasks.Go(func() error {
		return runWorkers(ctx, e.workers, func(w *worker, ctx context.Context) (err error) {
			for err == nil && (!areFaultsOver.Load() || w.restoreCount == 0) {
				err = w.writeAndRestore(ctx)
			}
			return err
		})
	})
	return tasks.Wait()
}

func (e *experiment) restoreCellsFromStalledBackup(ctx context.Context) error {
	unmounted := e.backupDirectory + ".unmounted"
	if err := os.Rename(e.backupDirectory, unmounted); err != nil {
		return err
	}
	err := runWorkers(ctx, e.workers, func(w *worker, ctx context.Context) error {
		return w.runSteps(ctx, restoreWindow+time.Second)
	})
	if err != nil {
		return err
	}
	nodes := e.region.ListDataNodes()
	if err := errors.Join(e.region.WipeNodes(ctx, nodes...), os.Rename(unmounted, e.backupDirectory)); err != nil {
		return err
	}
	for _, lost := range routing.MustParseMap(e.workers[0].client.Map()).DataCells() {
		if _, err := e.region.RunCommand(ctx, "cell", "restore", lost.ID.String(), "--confirm"); err != nil {
			return err
		}
		e.result.CellRestoreCount++
	}
	if err := runWorkers(ctx, e.workers, (*worker).collectAndRecordState); err != nil {
		return err
	}
	return runWorkers(ctx, e.workers[1:], (*worker).waitForCollection)
}

func (e *experiment) summarize() Result {
	for _, w := range e.workers {
		e.result.BucketRestoreCount += w.restoreCount
		e.result.RefusedRestoreCount += w.refusalCount
		e.result.LostWriteCount += w.lostWriteCount
	}
	e.result.FreedLocationCount = e.store.countFreedLocations()
	return e.result
}
