package callserver

import (
	"time"

	"github.com/vokara/cellindex/internal/replica"
)

const (
	// usableLeaseDuration allows the clocks of two machines to differ in rate by a tenth.
	usableLeaseDuration = replica.LeaseDuration * 9 / 10
	// clockReadingCount readings cover usableLeaseDuration.
	clockReadingCount = 8
)

// clientClock relates the monotonic clock of a client to events on this node.
//
// The node's own clock can stand still while its machine is frozen, so a lease that it
// finds valid may have expired long ago. But a lease that began after a call arrived also
// began after the client sent that call. It therefore covers every read that the same
// client sends within the lease duration of that call, whatever the node's clock does.
type clientClock struct {
	// readings is sorted by time, with the latest last. Unused elements are zero.
	readings [clockReadingCount]clockReading
}

type clockReading struct {
	sendTime    time.Duration
	arrivalTime time.Time
}

// recordCall notes that a call arrived at now, and returns the time after which a lease
// must have begun to cover it by both clocks. The result is zero if none does.
func (c *clientClock) recordCall(sendTime time.Duration, now time.Time) (earliestLeaseStart time.Time) {
	for _, reading := range &c.readings {
		if reading.sendTime > 0 && sendTime > 0 && sendTime-reading.sendTime < usableLeaseDuration &&
			now.Sub(reading.arrivalTime) < usableLeaseDuration {
			earliestLeaseStart = reading.arrivalTime
			break
		}
	}
	if sendTime-c.readings[clockReadingCount-1].sendTime >= usableLeaseDuration/clockReadingCount {
		copy(c.readings[:], c.readings[1:])
		c.readings[clockReadingCount-1] = clockReading{sendTime, now}
	}
	return earliestLeaseStart
}
