package concurrent

import (
	"context"
	"time"
)

// Sleep waits for duration. It returns false if ctx has ended.
func Sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// SleepUntil is Sleep until instant.
func SleepUntil(ctx context.Context, instant time.Time) bool { return Sleep(ctx, time.Until(instant)) }

// WaitForClose waits until signal is closed. It returns ctx.Err() if ctx ends first.
func WaitForClose(ctx context.Context, signal <-chan struct{}) error {
	select {
	case <-signal:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// GetDelayUntilTick returns the time until the wall clock next shows a multiple of interval.
// It aligns the periodic work of a process, so that an idle one wakes once for all of it.
func GetDelayUntilTick(interval time.Duration) time.Duration {
	return interval - time.Duration(time.Now().UnixNano())%interval
}

// SleepUntilTick is Sleep for GetDelayUntilTick.
func SleepUntilTick(ctx context.Context, interval time.Duration) bool {
	return Sleep(ctx, GetDelayUntilTick(interval))
}
