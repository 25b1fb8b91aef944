package dataplane

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/testing/devcluster"
)

const (
	stepInterval    = 10 * time.Millisecond
	restoreInterval = 500 * time.Millisecond
	// maxRefusalCount is how many restores of a bucket may be refused before its first success.
	maxRefusalCount = 100
	// collectionTimeout is how long an unreferenced location may stay undelivered.
	collectionTimeout = time.Minute
	exitRefused       = 3
)

// worker writes and restores one bucket.
type worker struct {
	bucketModel
	region                     *devcluster.Region
	restoreCount, refusalCount int
}

func (w *worker) formatAddress() string { return account + "/" + w.name }

func (w *worker) createBucket(ctx context.Context) error {
	_, err := w.client.CreateBucket(ctx, &cellindexv1.CreateBucketRequest{Account: account, Bucket: w.name})
	if err != nil {
		return err
	}
	return w.collectAndRecordState(ctx)
}

func (w *worker) runSteps(ctx context.Context, duration time.Duration) (err error) {
	for end := time.Now().Add(duration); err == nil && time.Now().Before(end); concurrent.Sleep(ctx, stepInterval) {
		err = w.runStep(ctx)
	}
	return err
}

// writeAndRestore lets the index decide whether a time is restorable, and checks the result if it is.
func (w *worker) writeAndRestore(ctx context.Context) error {
	if err := w.runSteps(ctx, restoreInterval); err != nil {
		return err
	}
	age := time.Duration(w.random.Int64N(int64(restoreWindow * 5 / 4)))
	expected := w.findStateAt(time.Now().Add(-age))
	instant := expected.time.Format(time.RFC3339Nano)
	result, restoreErr := w.region.RunCommand(ctx,
		"bucket", "restore", w.formatAddress(), "--time", instant, "--confirm")
	if err := w.collectAndRecordState(ctx); err != nil {
		return err
	}
	if restoreErr == nil {
		w.restoreCount++
	} else {
		w.refusalCount++
		if w.restoreCount == 0 && w.refusalCount == maxRefusalCount {
			return restoreErr
		}
		// A fault can interrupt a restore until its time has left the window.
		if result.ExitCode != exitRefused && time.Since(expected.time) > restoreWindow {
			return nil
		}
		if result.ExitCode != exitRefused {
			return restoreErr
		}
		expected = w.states[len(w.states)-2]
	}
	if actual := w.getLastState().locationsByKey; !maps.Equal(actual, expected.locationsByKey) {
		return fmt.Errorf("%w: after a restore to %s with exit code %d, %s holds %v, expected %v",
			ErrViolation, instant, result.ExitCode, w.name, actual, expected.locationsByKey)
	}
	return nil
}

func (w *worker) waitForCollection(ctx context.Context) error {
	for deadline := time.Now().Add(collectionTimeout); ; concurrent.Sleep(ctx, restoreInterval) {
		err := errors.Join(w.resolveLostWrites(ctx), w.collectAndRecordState(ctx))
		leaked := w.listUnreferencedLocations()
		if err != nil || len(leaked) == 0 {
			return err
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("%w: the locations %v are neither referenced nor delivered", ErrViolation, leaked)
		}
	}
}
