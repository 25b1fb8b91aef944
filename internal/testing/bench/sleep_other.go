//go:build !linux

package bench

import "time"

// SleepPrecisely is time.Sleep on this system.
func SleepPrecisely(duration time.Duration) { time.Sleep(duration) }
