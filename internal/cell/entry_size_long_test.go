//go:build long

package cell_test

import (
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/replica/replicatest"
	"github.com/vokara/cellindex/internal/rpc/transport"
)

// newLargestPut returns a request whose stored version has about the largest size that the limits allow.
func newLargestPut() *cellindexv1.PutObjectRequest {
	request := &cellindexv1.PutObjectRequest{
		Account: account, Bucket: bucket, Etag: strings.Repeat("e", 128), Location: make([]byte, 1024),
		ContentType: strings.Repeat("t", 2048), UserMetadata: map[string]string{},
	}
	var characters []string
	for character := range rune(128) {
		if character < 'A' || character > 'Z' {
			characters = append(characters, string(character))
			request.UserMetadata[string(character)] = ""
		}
	}
	for i := range (2048 - len(characters)) / 2 {
		request.UserMetadata[characters[i/len(characters)]+characters[i%len(characters)]] = ""
	}
	for i := range rune(10) {
		request.Tags = append(request.Tags, &cellindexv1.Tag{
			Key: strings.Repeat(string(0x1f600+i), 128), Value: strings.Repeat("\U0001f600", 256),
		})
	}
	return request
}

// measureEntryDuringMove returns the size of the largest entry of mutate, which must travel in small messages.
func (f *fixture) measureEntryDuringMove(t *testing.T, mutate func()) (entrySize int) {
	require.NoError(t, f.leader.Load().Transitions.StartMove(testMove).Wait(t.Context()))
	var mutex sync.Mutex
	largestMessageSize, largestEntrySize := 0, 0
	f.SetFilter(func(_, _ *replicatest.Node, message *peerpb.RaftMessage) (rule replicatest.DeliveryRule) {
		mutex.Lock()
		defer mutex.Unlock()
		largestMessageSize = max(largestMessageSize, message.SizeVT())
		largestEntrySize = max(largestEntrySize, int(message.GetPart().GetEntrySize()))
		return rule
	})
	mutate()
	mutex.Lock()
	defer mutex.Unlock()
	t.Logf("the entry has %d bytes, and the largest message %d", largestEntrySize, largestMessageSize)
	require.Less(t, largestMessageSize, 1<<20)
	return largestEntrySize
}

// Each deletion replaces a null version and demotes another version, and a move journals those effects.
func TestLargestDeletionTravelsInSmallMessages(t *testing.T) {
	runInCell(t, func(t *testing.T, f *fixture) {
		template, objects := newLargestPut(), f.newDeletion(bucketKey, 1000, 1024).Request.GetDeleteObjects().Objects
		setVersioning := func(enabled bool) {
			f.executeRequest(&cellindexv1.PutBucketVersioningRequest{
				Account: account, Bucket: bucket, Enabled: enabled,
			})
		}
		for _, isEnabled := range []bool{false, true} {
			setVersioning(isEnabled)
			for _, object := range objects {
				put := &cellindexv1.PutObjectRequest{Account: account, Bucket: bucket, Location: template.Location}
				if isEnabled {
					put = template.CloneVT()
				}
				put.Key = object.Key
				f.executeRequest(put)
			}
		}
		setVersioning(false)
		entrySize := f.measureEntryDuringMove(t, func() { f.deleteAll(objects) })
		require.Less(t, entrySize, transport.MaxMessageSize)
		require.Greater(t, entrySize, len(objects)*template.SizeVT())
	})
}

// Each unlisted part logs the object key three times: in its deletion, its garbage item and its release. A completion
// that omits more than half of the parts logs only the others.
func TestJournalRecordOfTheLargestCompletionFitsInAMessage(t *testing.T) {
	runInCell(t, func(t *testing.T, f *fixture) {
		const partCount, maxFieldSize = 10_000, 1024
		key, etag := strings.Repeat("k", maxFieldSize), strings.Repeat("e", 32)
		uploadID := f.executeRequest(&cellindexv1.CreateMultipartUploadRequest{
			Account: account, Bucket: bucket, Key: key,
		}).GetCreateMultipartUpload().UploadId
		for index := range int32(partCount) {
			f.executeRequest(&cellindexv1.UploadPartRequest{
				Account: account, Bucket: bucket, Key: key, UploadId: uploadID, PartNumber: index + 1, Etag: etag,
				Location: fmt.Appendf(nil, "%0*d", maxFieldSize, index), Size: 5 << 20,
			})
		}
		completion := &cellindexv1.CompleteMultipartUploadRequest{
			Account: account, Bucket: bucket, Key: key, UploadId: uploadID,
		}
		for index := range int32(partCount / 2) {
			completion.Parts = append(completion.Parts, &cellindexv1.CompletedPart{PartNumber: index + 1, Etag: etag})
		}
		entrySize := f.measureEntryDuringMove(t, func() { f.executeRequest(completion) })
		// The entry has the effects and their copy in the journal, which a move sends as one message.
		require.Less(t, entrySize/2, transport.MaxMessageSize)
		require.Greater(t, entrySize/2, partCount*maxFieldSize)
	})
}
