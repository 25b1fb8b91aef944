package replica

import (
	"time"

	"github.com/vokara/cellindex/internal/base/scheduling"
)

// link tracks the numbered rounds that a replica exchanges with one other member.
// An answer to a round also answers the earlier ones.
type link struct {
	sentRound, answeredRound uint64
	// unansweredCount estimates the messages that await an answer.
	unansweredCount int

	// One round is timed at a time. timedRound is 0 if there is none.
	timedRound    uint64
	timedSendTime time.Time
	roundTrip     scheduling.RecentDelay
}

// recordPromptMessage notes a message that the member answers without waiting for its disk.
func (l *link) recordPromptMessage(round uint64, now time.Time) {
	if l.timedRound == 0 && round > l.sentRound {
		l.timedRound, l.timedSendTime = round, now
	}
	l.sentRound = round
	l.unansweredCount++
}

func (l *link) awaitsAnswer(round uint64) bool {
	return l.answeredRound < round && round <= l.sentRound
}

// resetTiming discards measurements, which can be arbitrarily old on a replica that has not led.
func (l *link) resetTiming() { *l = link{sentRound: l.sentRound, answeredRound: l.answeredRound} }

func (l *link) recordAnswer(round uint64, now time.Time) {
	if !l.awaitsAnswer(round) {
		return
	}
	l.answeredRound = round
	l.unansweredCount = int(min(uint64(max(l.unansweredCount-1, 0)), l.sentRound-round))
	if l.timedRound != 0 && round >= l.timedRound {
		l.timedRound = 0
		l.roundTrip.Add(now.Sub(l.timedSendTime))
	}
}

// estimateRoundTrip grows for as long as the member is silent.
func (l *link) estimateRoundTrip(now time.Time) time.Duration {
	if l.timedRound == 0 {
		return l.roundTrip.Median()
	}
	return max(l.roundTrip.Median(), now.Sub(l.timedSendTime))
}

// estimateWait ranks members for the next round. Consecutive rounds alternate between
// members of similar speed, so the pause of one delays a read only until the next round.
func (l *link) estimateWait(now time.Time) time.Duration {
	return l.estimateRoundTrip(now) * time.Duration(1+l.unansweredCount)
}
