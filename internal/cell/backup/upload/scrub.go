package upload

import (
	"context"
	"time"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/cell/backup"
)

const (
	// All scrubs of a node share scrubBytesPerSecond, at which 8 cells of 10 GB take a day.
	scrubBytesPerSecond = 1 << 20
	// The pause between passes doubles up to maxScrubPause, so a growing backup is read about twice.
	maxScrubPause   = 24 * time.Hour
	scrubRetryDelay = 3 * time.Second
)

// runScrubs reads the whole backup again and again. The checker acts on the damage that this records.
func (s *shipper) runScrubs(ctx context.Context) {
	for pause := backup.GetCheckInterval(s.Leader.Retention.Settings()); concurrent.Sleep(ctx, pause); {
		if s.progress.getState().snapshot == nil {
			continue
		}
		// retryRead fails only once ctx has ended.
		_ = (&backup.Scrub{CellBackup: s.target, Limiter: s.service.scrubLimiter, RunRead: s.retryRead}).Run(ctx)
		s.checkRequests.AddRequest()
		pause = min(2*pause, maxScrubPause, s.Leader.Retention.Settings().RestoreWindow.AsDuration())
	}
}

// retryRead repeats read until the store answers. An unreadable blob thus stays a reported failure.
func (s *shipper) retryRead(ctx context.Context, read func() error) error {
	for hasFailed := false; ; hasFailed = true {
		err := read()
		if hasFailed || err != nil {
			s.progress.updateState(func(state *progressState) { state.scrubFailure = err })
		}
		if err == nil || !concurrent.Sleep(ctx, scrubRetryDelay) {
			return err
		}
	}
}
