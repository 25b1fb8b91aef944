package index

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
)

// firstWriteRecorder records the callers of the first write.
type firstWriteRecorder struct {
	kv.Transaction
	callers []string
}

func (r *firstWriteRecorder) recordWrite() {
	if r.callers == nil {
		r.callers = listIndexCallers()
	}
}

func (r *firstWriteRecorder) Set(key, value []byte) {
	r.recordWrite()
	r.Transaction.Set(key, value)
}

func (r *firstWriteRecorder) Delete(key []byte) {
	r.recordWrite()
	r.Transaction.Delete(key)
}

func TestVersionChangesPrecedeEveryOtherWrite(t *testing.T) {
	parts := map[int32]string{1: "P"}
	executeStep := func(step string) func(*history) func() {
		return func(h *history) func() { return func() { h.applySteps(step) } }
	}
	// Each function prepares a change, and returns it.
	for name, prepareChange := range map[string]func(*history) func(){
		"put":             executeStep("put:X"),
		"delete":          executeStep("delete"),
		"delete by an ID": executeStep("delete:null"),
		"tagging": func(h *history) func() {
			return func() { h.executeRequest(&pb.PutObjectTaggingRequest{Key: "k", Tags: buildTags(1)}) }
		},
		"PutVersion": func(h *history) func() {
			return func() { h.putVersion(&pb.PutVersionRequest{Version: newMultipartVersion("k", "null")}) }
		},
		"completion": func(h *history) func() {
			completion := newCompletion(h.uploadParts(parts), parts)
			return func() { h.executeRequest(completion) }
		},
		"relocation of a part": func(h *history) func() {
			h.executeRequest(newCompletion(h.uploadParts(parts), parts))
			return func() { h.executeRequest(newUpdate("P", "X")) }
		},
		"restore": func(h *history) func() {
			completed := h.executeRequest(newCompletion(h.uploadParts(parts), parts)).GetCompleteMultipartUpload()
			earlier := h.copyState()
			h.deleteObject("k", completed.VersionId)
			changes, err := h.listChanges(h.newRestore(earlier))
			require.NoError(t, err)
			return func() {
				bucket, err := h.evaluator.loadRecord(h.store, h.getBucketScope().Key.Start())
				require.NoError(t, err)
				require.NoError(t, bucket.restoreVersion(&changes[0]))
			}
		},
	} {
		for _, setup := range []string{"put:A", "put:A enable put:B", "suspend put:A enable put:B suspend"} {
			t.Run(name+" after "+setup, func(t *testing.T) {
				h := buildHistory(t, setup)
				applyChange := prepareChange(h)
				h.evaluator.Flush(h.store)
				recorder := &firstWriteRecorder{Transaction: h.store}
				h.store = recorder
				applyChange()
				require.Contains(t, recorder.callers, "applyVersionChanges")
			})
		}
	}
}

// failureRecorder is a require.TestingT that lets a test continue.
type failureRecorder struct{ hasFailed bool }

func (r *failureRecorder) Errorf(string, ...any) { r.hasFailed = true }
func (r *failureRecorder) FailNow()              {}

func TestFixtureFailsIfAnotherPathWritesAVersion(t *testing.T) {
	var recorder failureRecorder
	f := newFixture(&recorder)
	f.putObject("k", "A")
	require.False(t, recorder.hasFailed)
	bucket, err := f.evaluator.loadRecord(f.store, f.getBucketScope().Key.Start())
	require.NoError(t, err)
	bucket.set(encodeCurrentKey(bucket.routingKey, "k"), nil)
	require.True(t, recorder.hasFailed)
}

func TestRestoreReplacesAVersionWithItsSequenceAndAnotherID(t *testing.T) {
	importVersions := func(f *fixture, ids ...string) {
		segment := newLastSegment(0)
		for i, id := range ids {
			segment.Versions = append(segment.Versions,
				&pb.ObjectVersion{Key: "k", VersionId: id, WriteId: int64(9 - i), Location: []byte(id)})
		}
		require.NoError(t, f.importSegment(segment))
	}
	for _, laterIDs := range [][]string{{"x"}, {"x", "y", "z"}, {"b", "a"}, {"x", "a", "b"}} {
		f := newEmptyFixture(t)
		importVersions(f, "a", "b")
		earlier := f.copyState()
		f.deleteObject("k", "a")
		f.deleteObject("k", "b")
		importVersions(f, laterIDs...)
		for _, isReversed := range []bool{false, true} {
			restored := f.copyState()
			restore := restored.newRestore(earlier)
			changes, err := restored.listChanges(restore)
			require.NoError(t, err)
			if isReversed {
				slices.Reverse(changes)
			}
			restored.applyChanges(restore, changes, func() bool { return true })
			expected := newSegment(0, earlier.exportVersions()...)
			requireEqualMessages(t, expected, newSegment(0, restored.exportVersions()...))
			require.Equal(t, "b", string(restored.getObject("k", "b").Location))
		}
	}
}
