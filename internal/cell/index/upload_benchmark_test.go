package index

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
)

// callMeter adds up the time and the logged bytes of each kind of call.
type callMeter struct {
	pebbleFixture
	durations map[string]time.Duration
	sizes     map[string]int
	counts    map[string]int
}

func (m callMeter) measureCall(name string, body pb.RequestBody) (response *pb.Response) {
	request, startTime := addressRequest(body), time.Now()
	var err error
	if request.IsMutation() {
		m.sizes[name] += m.applyEntry(func(transaction kv.Transaction) {
			response, err = m.evaluateWithLookahead(transaction, m.scope, request)
		})
	} else {
		view := m.pebble.NewView()
		response, err = m.reader.Read(view, m.scope, request)
		view.Close()
	}
	m.durations[name] += time.Since(startTime)
	m.counts[name]++
	require.NoError(m.t, err)
	return response
}

// BenchmarkMultipartObject reports the time and the logged bytes of each call on a multipart object, and of a PUT.
func BenchmarkMultipartObject(b *testing.B) {
	for _, shape := range [][2]int{{64, 10}, {maxKeySize, 10}, {64, maxPartNumber}, {maxKeySize, maxPartNumber}} {
		keySize, partCount := shape[0], int32(shape[1])
		b.Run(fmt.Sprintf("%d-byte-key/%d-parts", keySize, partCount), func(b *testing.B) {
			m := callMeter{newPebbleFixture(b), map[string]time.Duration{}, map[string]int{}, map[string]int{}}
			for i := 0; b.Loop(); i++ {
				key := strings.Repeat(computeETag(fmt.Sprint(i)), keySize/32)
				created := m.measureCall("create", &pb.CreateMultipartUploadRequest{Key: key})
				uploadID, locations := created.GetCreateMultipartUpload().UploadId, map[int32]string{}
				for number := int32(1); number <= partCount; number++ {
					locations[number] = computeETag(fmt.Sprint(i, number))
					part := newPart(uploadID, number, locations[number])
					part.Key = key
					m.measureCall("part", part)
				}
				completion := newCompletion(uploadID, locations)
				completion.Key = key
				m.measureCall("complete", completion)
				m.measureCall("get-part", &pb.GetObjectRequest{Key: key, PartNumber: partCount})
				m.measureCall("replace", newPut(key, computeETag(key)))
				m.measureCall("overwrite", newPut(key, computeETag(key[1:])))
			}
			for name, count := range m.counts {
				b.ReportMetric(float64(m.durations[name])/float64(count), name+"-ns")
				b.ReportMetric(float64(m.sizes[name])/float64(count), name+"-B")
			}
			require.NoError(b, m.pebble.Flush())
			storedSize, err := m.pebble.EstimateSize(kv.AllKeys())
			require.NoError(b, err)
			b.ReportMetric(float64(storedSize)/float64(m.counts["create"]), "stored-B")
		})
	}
}

// BenchmarkMigration migrates a bucket in which one object of 20 has 10 parts. It omits the pauses and the log.
func BenchmarkMigration(b *testing.B) {
	var planDuration, applyDuration time.Duration
	stepCount := 0
	for b.Loop() {
		f := newPebbleFixture(b)
		f.scope.ProtocolVersion, f.scope.Key = peerpb.ProtocolV4, testHasher.Key(testAccount, "legacy")
		f.applyEntry(func(transaction kv.Transaction) {
			f.store = transaction
			require.NoError(b, f.importSegment(newLegacySegment()))
		})
		require.NoError(b, f.pebble.Flush())
		for remaining := new(routing.FullSpan); remaining != nil; stepCount++ {
			view, startTime := f.pebble.NewView(), time.Now()
			step, err := PlanMigration(view, *remaining, 0, peerpb.CurrentProtocol, longStepLimits)
			view.Close()
			require.NoError(b, err)
			planTime := time.Now()
			if !step.IsEmpty() {
				f.applyEntry(func(transaction kv.Transaction) {
					require.NoError(b, f.evaluator.ApplyMigration(transaction, peerpb.ProtocolV5, step))
				})
			}
			planDuration, applyDuration = planDuration+planTime.Sub(startTime), applyDuration+time.Since(planTime)
			remaining = step.Remaining
		}
	}
	b.ReportMetric(float64(stepCount)/float64(b.N), "steps")
	b.ReportMetric(float64(planDuration)/float64(stepCount), "plan-ns/step")
	b.ReportMetric(float64(applyDuration)/float64(stepCount), "apply-ns/step")
}

func newLegacySegment() *pb.ImportSegment {
	segment := newLastSegment(0)
	segment.Bucket = "legacy"
	for i := range benchmarkKeyCount {
		imported := &pb.ObjectVersion{Key: formatBenchmarkKey(i), Etag: "etag"}
		for number := int32(1); i%20 == 0 && number <= 10; number++ {
			location := []byte(computeETag(fmt.Sprint(i, "/", number)))
			imported.Parts = append(imported.Parts, &pb.Part{PartNumber: number, Etag: "etag", Location: location})
		}
		segment.Versions = append(segment.Versions, imported)
	}
	return segment
}
