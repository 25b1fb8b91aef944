package load

import (
	"math/rand/v2"
	"time"
)

// maxPoissonInterval is the longest mean interval at which independent workers still overlap.
const maxPoissonInterval = time.Second

// callSchedule times the calls of one bucket's workers. Up to maxPoissonInterval, each worker calls
// at its own Poisson times. With a longer interval, as in a region of many cells, all call at the
// same instants, because a history without concurrent calls cannot show a race.
type callSchedule struct {
	// interval is the mean time between two calls of a worker.
	interval time.Duration
	// phase spreads the common instants of different buckets over interval. It is 0 for Poisson times.
	phase time.Duration
}

func newCallSchedule(callsPerSecond float64, bucketIndex, bucketCount int) callSchedule {
	roundInterval := time.Duration(workersPerBucket / callsPerSecond * float64(time.Second))
	schedule := callSchedule{interval: time.Duration(bucketCount) * roundInterval}
	if schedule.interval > maxPoissonInterval {
		schedule.phase = time.Duration(bucketIndex) * roundInterval
	}
	return schedule
}

// drawDelay returns the time from now until a worker's next call.
func (s callSchedule) drawDelay(now time.Duration, random *rand.Rand) time.Duration {
	if s.interval <= maxPoissonInterval {
		return time.Duration(random.ExpFloat64() * float64(s.interval))
	}
	return s.interval - (now+s.phase)%s.interval
}
