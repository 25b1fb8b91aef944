package resumeclock

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/atomicfile"
)

func TestClockOutrunsSpanTimeAcrossCrashes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		file, logger := atomicfile.ChecksummedFile{FS: vfs.NewMem(), Path: "/clock"}, slog.New(slog.DiscardHandler)
		const resumeTime = 1000 * time.Hour
		var runningTime time.Duration
		for uptime := 3 * time.Second; uptime < 100*time.Hour; uptime *= 2 {
			clock := Open(file, logger)
			clock.Raise(resumeTime)
			ctx, cancel := context.WithTimeout(t.Context(), uptime)
			clock.Persist(ctx, file, logger)
			cancel()
			runningTime += uptime
			stored := Open(file, logger).ReadTime()
			require.Greater(t, stored, resumeTime+runningTime)
			require.Less(t, stored, resumeTime+2*runningTime)
		}
	})
}

func TestClockStaysAtZeroWithoutARecovery(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		file, clock := atomicfile.ChecksummedFile{FS: vfs.NewMem(), Path: "/clock"}, New()
		clock.Raise(0)
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		clock.Persist(ctx, file, slog.New(slog.DiscardHandler))
		require.Zero(t, clock.ReadTime())
		_, err := file.ReadContent()
		require.Error(t, err)
	})
}
