package callserver

import (
	"sync"
	"time"

	"github.com/vokara/cellindex/internal/rpc/transport"
)

// maxSilenceSample limits what a period without forwarded calls adds to a silence.
const maxSilenceSample = 2 * time.Second

// silenceMeter measures the silence of each address across the streams that fail and are replaced meanwhile.
type silenceMeter struct {
	mutex    sync.Mutex
	silences map[string]addressSilence
}

type addressSilence struct {
	lastStream *transport.Stream
	sampleTime time.Time
	duration   time.Duration
}

// recordSample returns true once for each transport.MaxAddressSilence without an answer from the peer of stream.
func (m *silenceMeter) recordSample(stream *transport.Stream, now time.Time) (hasTimedOut bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	previous, current := m.silences[stream.PeerAddress()], addressSilence{lastStream: stream, sampleTime: now}
	if previous.lastStream != nil && !previous.lastStream.HasAnswered() && !stream.HasAnswered() {
		current.duration = previous.duration + min(now.Sub(previous.sampleTime), maxSilenceSample)
	}
	if hasTimedOut = current.duration >= transport.MaxAddressSilence; hasTimedOut {
		current.duration = 0
	}
	m.silences[stream.PeerAddress()] = current
	return hasTimedOut
}
