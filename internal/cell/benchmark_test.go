package cell_test

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"testing"

	"github.com/vokara/cellindex/internal/cell"
)

const frameCallCount = 32

type frameCompleter struct {
	sync.WaitGroup
	b *testing.B
}

func (c *frameCompleter) CompleteCall(result *cell.Result) {
	if result.Error != nil {
		c.b.Error(result.Error)
	}
	c.Done()
}

// BenchmarkSubmit counts the work of all three replicas, without sockets or disks.
func BenchmarkSubmit(b *testing.B) {
	f := startFixture(b, 1, ownedSpan)
	f.createBucket(bucketKey)
	var puts, gets [frameCallCount]cell.Call
	for i := range puts {
		object := fmt.Sprintf("%070x", rand.Uint64())
		puts[i], gets[i] = f.newPut(bucketKey, object), f.newGet(bucketKey, object)
		gets[i].AllowUnconfirmed = true
		f.requireSuccess(puts[i])
	}
	b.Run("GetObject", func(b *testing.B) { submitFrames(b, f, gets[:], func() {}) })
	b.Run("PutObject", func(b *testing.B) {
		submitFrames(b, f, puts[:], func() {
			deadline := int64(f.Do(gets[0]).SpanTime + commitTimeout)
			for _, put := range puts {
				put.Request.SetRequestID(strconv.FormatUint(rand.Uint64(), 16))
				put.Request.SetCommitDeadline(deadline)
			}
		})
	})
}

func submitFrames(b *testing.B, f *fixture, templates []cell.Call, prepareFrame func()) {
	completer, frame := &frameCompleter{b: b}, make([]*cell.Call, len(templates))
	for i := range frame {
		frame[i] = new(cell.Call)
	}
	b.ReportAllocs()
	for submittedCount := 0; submittedCount < b.N; submittedCount += len(frame) {
		prepareFrame()
		for i, call := range frame {
			*call = templates[i]
			call.Completer = completer
		}
		completer.Add(len(frame))
		f.FindLeader().Submit(frame...)
		completer.Wait()
	}
}
