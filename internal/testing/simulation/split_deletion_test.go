package simulation

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/internal/base/concurrent"
)

func newBulkDeletion(keys ...string) *cellindexv1.DeleteObjectsRequest {
	request := &cellindexv1.DeleteObjectsRequest{Account: bulkName, Bucket: bulkName}
	for _, key := range keys {
		request.Objects = append(request.Objects, &cellindexv1.ObjectIdentifier{Key: key})
	}
	return request
}

// splitUnknownToClient splits the bucket at "m", and returns a client whose routing map lacks that boundary.
func (b splitBucket) splitUnknownToClient() *client.Client {
	outdated := b.NewClient("outdated")
	require.NoError(b.t, putKey(b.t.Context(), outdated, "a"))
	spanCount := len(outdated.ListSpans())
	b.runOperation(cellindexv1.Operation_SPLIT_BUCKET, "m")
	require.Len(b.t, outdated.ListSpans(), spanCount)
	return outdated
}

func TestRejectedDeleteObjectsWithAnOldMapIsNeverApplied(t *testing.T) {
	t.Parallel()
	Run(t, Config{CellCount: 2}, func(t *testing.T, region *Region) {
		b := newSplitBucket(region)
		outdated, request := b.splitUnknownToClient(), newBulkDeletion("a", "z")
		_, err := b.writer.client.DeleteObjects(t.Context(), request)
		require.NoError(t, err)
		_, err = b.writer.client.DeleteBucket(t.Context(),
			&cellindexv1.DeleteBucketRequest{Account: bulkName, Bucket: bulkName})
		require.NoError(t, err)
		request.RequestId = client.NewRequestID()
		_, err = outdated.DeleteObjects(t.Context(), request)
		require.ErrorIs(t, err, cellindexv1.Error_NO_SUCH_BUCKET)
		require.Nil(t, cellindexv1.AsError(err).Covered)

		_, err = b.writer.client.CreateBucket(t.Context(),
			&cellindexv1.CreateBucketRequest{Account: bulkName, Bucket: bulkName})
		require.NoError(t, errors.Join(err, outdated.RefreshMap(t.Context())))
		_, err = outdated.DeleteObjects(t.Context(), request)
		require.ErrorIs(t, err, cellindexv1.Error_NO_SUCH_BUCKET)
	})
}

func TestDeleteObjectsWithAnOldMapReachesThePartitionThatServes(t *testing.T) {
	for name, stopCell := range map[string]func(*Region, []*Machine){
		"killed": func(_ *Region, voters []*Machine) {
			for _, machine := range voters {
				machine.Kill()
			}
		},
		"isolated": func(region *Region, voters []*Machine) {
			for _, machine := range voters {
				region.Isolate(machine)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			Run(t, Config{NodeCount: 6, CellCount: 2}, func(t *testing.T, region *Region) {
				b := newSplitBucket(region)
				outdated := b.splitUnknownToClient()
				stopCell(region, region.WaitForVoters(b.listPartitions()[0].Cell))
				response, err := outdated.DeleteObjects(t.Context(), newBulkDeletion("a", "z"))
				require.NoError(t, err)
				require.NotNil(t, response.Results[0].Error)
				require.Nil(t, response.Results[1].Error)
			})
		})
	}
}

// deletionLoad deletes each key in one call only, so that its delete markers count the effects of that entry.
type deletionLoad struct {
	t           *testing.T
	prefixCount int
	// entryProbability is the share of the prefixes that a call has.
	entryProbability float64

	mutex sync.Mutex
	// results holds the outcome of each key. completedCalls holds the calls with a request ID.
	results        map[string]*cellindexv1.DeleteResult
	completedCalls map[*cellindexv1.DeleteObjectsRequest]*cellindexv1.DeleteObjectsResponse
}

func formatPrefix(index int) string { return fmt.Sprintf("%02d", index) }

func (l *deletionLoad) drawRequest(name string, random *rand.Rand) *cellindexv1.DeleteObjectsRequest {
	var keys []string
	for _, index := range random.Perm(l.prefixCount) {
		if len(keys) == 0 || random.Float64() < l.entryProbability {
			keys = append(keys, formatPrefix(index)+"/"+name)
		}
	}
	return newBulkDeletion(keys...)
}

// sendUntilComplete repeats request, which has a request ID, until each entry has a final result.
func (l *deletionLoad) sendUntilComplete(
	sender *client.Client, request *cellindexv1.DeleteObjectsRequest,
) (response *cellindexv1.DeleteObjectsResponse) {
	assert.NoError(l.t, retryCall(l.t.Context(), func() error {
		envelope, err := sendWholeRequest(l.t.Context(), sender, request.Envelope())
		response = envelope.GetDeleteObjects()
		return err
	}))
	return response
}

func (l *deletionLoad) runCall(sender *client.Client, name string, random *rand.Rand) {
	request := l.drawRequest(name, random)
	var response *cellindexv1.DeleteObjectsResponse
	var err error
	if random.IntN(4) > 0 {
		request.RequestId = name
		response = l.sendUntilComplete(sender, request)
	} else {
		response, err = sender.DeleteObjects(l.t.Context(), request)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for i, entry := range request.Objects {
		l.results[entry.Key] = &cellindexv1.DeleteResult{Error: cellindexv1.AsError(err)}
		if err == nil && assert.Len(l.t, response.GetResults(), len(request.Objects)) {
			assert.Equal(l.t, entry.Key, response.Results[i].Key)
			l.results[entry.Key] = response.Results[i]
		}
	}
	if request.RequestId != "" {
		l.completedCalls[request] = response
	}
}

func (l *deletionLoad) requireOneEffectPerEntry(reader *client.Client) {
	markerIDs := map[string][]string{}
	request := &cellindexv1.ListObjectVersionsRequest{Account: bulkName, Bucket: bulkName}
	for isTruncated := true; isTruncated; {
		page, err := reader.ListObjectVersions(l.t.Context(), request)
		require.NoError(l.t, err)
		for _, version := range page.Versions {
			markerIDs[version.Key] = append(markerIDs[version.Key], version.VersionId)
		}
		isTruncated, request.KeyMarker, request.VersionIdMarker =
			page.IsTruncated, page.NextKeyMarker, page.NextVersionIdMarker
	}
	for key, result := range l.results {
		switch {
		case result.Error == nil:
			require.Equal(l.t, []string{result.DeleteMarkerVersionId}, markerIDs[key], "key %q", key)
		case result.Error.Outcome == cellindexv1.Error_UNKNOWN:
			require.LessOrEqual(l.t, len(markerIDs[key]), 1, "key %q", key)
		default:
			require.Empty(l.t, markerIDs[key], "key %q with error %v", key, result.Error)
		}
	}
}

// runRandomDeletions starts with partitionCount partitions. Several clients, whose maps are up to 5 s old,
// delete during splits, merges, moves and faults. Another client finally repeats each call.
func runRandomDeletions(t *testing.T, region *Region, partitionCount int, callInterval time.Duration) {
	const senderCount, faultStepCount = 4, 10
	b := newSplitBucket(region)
	_, err := b.writer.client.PutBucketVersioning(t.Context(),
		&cellindexv1.PutBucketVersioningRequest{Account: bulkName, Bucket: bulkName, Enabled: true})
	require.NoError(t, err)
	for index := 1; index < partitionCount; index++ {
		b.runOperation(cellindexv1.Operation_SPLIT_BUCKET, formatPrefix(index))
	}
	load := &deletionLoad{
		t: t, prefixCount: max(partitionCount, 8), entryProbability: 0.8,
		results:        map[string]*cellindexv1.DeleteResult{},
		completedCalls: map[*cellindexv1.DeleteObjectsRequest]*cellindexv1.DeleteObjectsResponse{},
	}
	ctx, stopCalls := context.WithCancel(t.Context())
	var calls sync.WaitGroup
	var senderHosts []string
	for senderIndex := range senderCount {
		host, seed := fmt.Sprint("sender-", senderIndex), region.Random.Uint64()
		sender := region.NewClient(host)
		senderHosts = append(senderHosts, host)
		calls.Go(func() {
			for index := uint64(0); concurrent.Sleep(ctx, senderCount*callInterval); index++ {
				random := rand.New(rand.NewPCG(seed, index))
				calls.Go(func() { load.runCall(sender, fmt.Sprint(host, "-", index), random) })
			}
		})
	}
	chooseKey := func(random *rand.Rand) string { return formatPrefix(1 + random.IntN(load.prefixCount-1)) }
	stopChanges := b.repartitionBuckets(map[string]keyChooser{bulkName + "/" + bulkName: chooseKey})
	for range faultStepCount {
		// The calls of one sender, or their replies, wait on the links of some nodes.
		host, machine := chooseRandomElement(b.Random, senderHosts), chooseRandomElement(b.Random, b.DataMachines())
		nodes := ListHosts(machine, chooseRandomElement(b.Random, b.DataMachines()))
		links := [...][2][]string{{nodes, {host}}, {{host}, nodes}}[b.Random.IntN(2)]
		heal := b.BlockLinks(ListLinks(links[0], links[1]))
		b.sleepUpTo(3 * time.Second)
		switch b.Random.IntN(3) {
		case 0:
			b.Network.ResetConnections(host, nodes)
		case 1:
			machine.Kill()
			machine.Start()
		}
		heal()
	}
	stopCalls()
	calls.Wait()
	stopChanges()
	b.waitForOperations()

	for request, expected := range load.completedCalls {
		actual := load.sendUntilComplete(b.writer.client, request)
		require.True(t, expected.EqualVT(actual), "first response: %v; repeated: %v", expected, actual)
	}
	load.requireOneEffectPerEntry(b.writer.client)
	require.Positive(t, region.countSucceededOperations(cellindexv1.Operation_MERGE_BUCKET))
	t.Logf("%d calls were repeated, and %d entries checked", len(load.completedCalls), len(load.results))
}

func TestRandomDeleteObjectsApplyEachEntryOnce(t *testing.T) {
	runSeeds(t, []Config{{NodeCount: 4, CellCount: 3}}, func(t *testing.T, region *Region) {
		runRandomDeletions(t, region, 3, 100*time.Millisecond)
	})
}

// The test follows "Span time" of docs/using/api.md.
func TestDocumentedDeadlinesWorkAfterAnOutageOfAnotherPartition(t *testing.T) {
	t.Parallel()
	Run(t, Config{NodeCount: 6, CellCount: 2}, func(t *testing.T, region *Region) {
		b := newSplitBucket(region)
		b.runOperation(cellindexv1.Operation_SPLIT_BUCKET, "m")
		PowerOff(region.WaitForVoters(b.listPartitions()[0].Cell)...)
		time.Sleep(40 * time.Second)
		region.StartAll()
		region.WaitUntilHealthy()
		putWithDeadlineOf := func(lookupKey string) error {
			described, err := b.writer.client.GetBucket(t.Context(),
				&cellindexv1.GetBucketRequest{Account: bulkName, Bucket: bulkName, Key: lookupKey})
			require.NoError(t, err)
			_, err = b.writer.client.PutObject(t.Context(), &cellindexv1.PutObjectRequest{
				Account: bulkName, Bucket: bulkName, Key: "z", RequestId: client.NewRequestID(),
				CommitDeadline: described.SpanTime + int64(30*time.Second), HistoryId: described.HistoryId,
			})
			return err
		}
		require.NoError(t, putWithDeadlineOf("z"))
		require.ErrorContains(t, putWithDeadlineOf(""), "GetBucket with the object's key")

		deletion := newBulkDeletion("a", "z")
		deletion.RequestId = client.NewRequestID()
		_, err := sendWholeRequest(t.Context(), b.writer.client, deletion.Envelope())
		require.NoError(t, err)
	})
}
