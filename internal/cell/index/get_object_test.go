package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
)

// recordingTransaction copies sets and deletions to effects.
type recordingTransaction struct {
	kv.Transaction
	effects kv.Batch
}

func (r *recordingTransaction) Set(key, value []byte) {
	r.effects.Set(key, value)
	r.Transaction.Set(key, value)
}

func (r *recordingTransaction) Delete(key []byte) {
	r.effects.Delete(key)
	r.Transaction.Delete(key)
}

func TestGetOfAbsentKeyDependsOnlyOnThatKeyAndTheBucketHeader(t *testing.T) {
	for _, test := range []struct {
		mutation   pb.RequestBody
		isAffected bool
	}{
		{newPut("other", "location"), false},
		{&pb.DeleteObjectRequest{Key: "other"}, false},
		{newPut("absent", "location"), true},
		{&pb.DeleteObjectRequest{Key: "absent"}, true},
		{&pb.DeleteBucketRequest{}, true},
	} {
		f := newFixture(t)
		f.enableVersioning()
		get := &pb.GetObjectRequest{Key: "absent"}
		before := f.getRejection(get)
		reads := kv.NewReadSet(f.store, 0)
		_, err := f.read(reads, f.buildScope(get.Envelope()), get.Envelope())
		require.ErrorIs(t, err, pb.Error_NO_SUCH_KEY)

		recorder := &recordingTransaction{Transaction: f.store}
		f.store = recorder
		f.executeRequest(test.mutation)
		_, after := f.tryRequest(get)
		require.Equal(t, test.isAffected, after == nil || after.Error() != before.Error(), "%v", test.mutation)
		actual := kv.NewWriteSet(recorder.effects).Affects(reads.TakeDependencies())
		require.Equal(t, test.isAffected, actual, "%v", test.mutation)
	}
}
