package index

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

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

func TestListingAndFirstGetDependOnlyOnTheirKeysAndTheBucketHeader(t *testing.T) {
	list, get := &pb.ListObjectsRequest{Prefix: "a/"}, &pb.GetObjectRequest{Key: "a/1"}
	emptyList := &pb.ListObjectsRequest{Prefix: "c/"}
	for _, test := range []struct {
		read, mutation pb.RequestBody
		isAffected     bool
	}{
		{list, newPut("b/1", "other"), false},
		{list, newPut("a/2", "other"), true},
		{list, &pb.DeleteObjectRequest{Key: "a/1"}, true},
		{emptyList, newPut("b/1", "other"), false},
		{emptyList, newPut("c/1", "other"), true},
		{emptyList, &pb.PutBucketVersioningRequest{Enabled: true}, true},
		{get, newPut("b/1", "other"), false},
		{get, newPut("a/1", "other"), true},
		{get, &pb.DeleteObjectRequest{Key: "a/1"}, true},
	} {
		f := newFixture(t)
		f.executeRequest(newPut("a/1", "location"))
		f.executeRequest(test.read) // This sets the names of the request.
		reads := kv.NewReadSet(f.store, 0)
		_, err := new(Reader).Read(reads, f.buildScope(test.read.Envelope()), test.read.Envelope())
		require.NoError(t, err)

		recorder := &recordingTransaction{Transaction: f.store}
		f.store = recorder
		f.executeRequest(test.mutation)
		f.evaluator.Flush(recorder)
		actual := kv.NewWriteSet(recorder.effects).Affects(reads.TakeDependencies())
		require.Equal(t, test.isAffected, actual, "%v after %v", test.mutation, test.read)
	}
}

func TestReadThatAMutationChangesIsAffectedByIt(t *testing.T) {
	f, random := newFixture(t), rand.New(rand.NewPCG(1, 2))
	drawKey := func(length int) (key string) {
		for range length {
			key += string("ab/"[random.IntN(3)])
		}
		return key
	}
	recorder := &recordingTransaction{Transaction: f.store}
	f.store = recorder
	const stepCount = 4000
	changedCount, unaffectedCount := 0, 0
	for step := range stepCount {
		if step == stepCount/2 {
			f.enableVersioning()
		}
		var read, mutation pb.RequestBody = &pb.ListObjectsRequest{
			Prefix: drawKey(random.IntN(3)), Delimiter: drawKey(random.IntN(2)), StartAfter: drawKey(random.IntN(3)),
			MaxKeys: new(random.Int32N(6)),
		}, newPut(drawKey(1+random.IntN(3)), fmt.Sprint(step))
		if random.IntN(4) == 0 {
			read = &pb.GetObjectRequest{Key: drawKey(1 + random.IntN(2))}
		}
		if random.IntN(2) == 0 {
			mutation = &pb.DeleteObjectRequest{Key: drawKey(1 + random.IntN(3))}
		}
		before, errBefore := f.tryRequest(read)
		reads := kv.NewReadSet(f.store, 0)
		_, _ = new(Reader).Read(reads, f.buildScope(read.Envelope()), read.Envelope())

		recorder.effects = nil
		f.executeRequest(mutation)
		after, errAfter := f.tryRequest(read)
		isAffected := kv.NewWriteSet(recorder.effects).Affects(reads.TakeDependencies())
		if !proto.Equal(before, after) || fmt.Sprint(errBefore) != fmt.Sprint(errAfter) {
			changedCount++
			require.True(t, isAffected, "%v after %v", mutation, read)
		} else if !isAffected {
			unaffectedCount++
		}
	}
	require.Greater(t, changedCount, stepCount/50)
	require.Greater(t, unaffectedCount, stepCount/2)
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
