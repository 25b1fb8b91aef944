package client

import (
	"os"

	"github.com/vokara/cellindex/internal/transport"
)

// usesFollowerReads is an experiment; see journal/read-confirmation.md.
var usesFollowerReads = os.Getenv("EXPERIMENT_FOLLOWER_READS") == "1"

// chooseStreamLocked spreads the object reads of a busy cell over its replicas, in runs.
func (s *session) chooseStreamLocked(c *call) *transport.Stream {
	isObjectRead := c.request.GetGetObject() != nil || c.request.GetListObjects() != nil
	if usesFollowerReads && isObjectRead && c.attemptCount == 1 && len(s.inFlight) > maxTermCheckConcurrency {
		if m := s.members[int(c.id/64)%len(s.members)]; m.state != nil {
			return m.stream
		}
	}
	return s.leader.stream
}
