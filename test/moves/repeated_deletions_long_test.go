//go:build long

package moves

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/internal/testing/devcluster"
	"github.com/vokara/cellindex/internal/testing/devcluster/devtest"
)

const (
	// The results of one call in two partitions of a cell have equal tags with a probability of 2^-19.
	// Each call has about 800 such pairs, so a run has about 9 equal tags.
	deletionPartitionCount, deletionCallCount = 64, 6000
	deletionBucket                            = "acme/photos"
)

func formatPrefix(index int) string { return fmt.Sprintf("%02d/", index) }

// A repetition that a partition executed again would add a delete marker, and return its ID.
func TestThousandsOfRepeatedDeletionsTakeEffectOnceWhilePartitionsChange(t *testing.T) {
	r := region{devtest.Start(t, devcluster.Config{}), t}
	r.RequireCLI("bucket", "create", deletionBucket)
	senders := []*client.Client{r.NewClient()}
	_, err := senders[0].PutBucketVersioning(t.Context(),
		&cellindexv1.PutBucketVersioningRequest{Account: "acme", Bucket: "photos", Enabled: true})
	require.NoError(t, err)
	for index := 1; index < deletionPartitionCount; index++ {
		r.RequireCLI("bucket", "split", deletionBucket, "--at", formatPrefix(index))
		if index%16 == 0 {
			senders = append(senders, r.NewClient())
		}
	}
	seed := rand.Uint64()
	t.Logf("seed %d", seed)

	ctx, stopChanges := context.WithCancel(t.Context())
	var changes sync.WaitGroup
	defer changes.Wait()
	defer stopChanges()
	changeCounts := map[string]int{}
	changes.Go(func() { r.changePartitions(ctx, rand.New(rand.NewPCG(seed, deletionCallCount)), changeCounts) })

	responses := make([]*cellindexv1.DeleteObjectsResponse, deletionCallCount)
	const batchSize = 500
	for start := 0; start < deletionCallCount; start += batchSize {
		for range 2 {
			var calls errgroup.Group
			calls.SetLimit(16)
			for index := start; index < start+batchSize; index++ {
				calls.Go(func() error {
					response, err := deleteUntilComplete(t.Context(), senders[rand.IntN(len(senders))], seed, index)
					if responses[index] == nil {
						responses[index] = response
					} else if err == nil && !response.EqualVT(responses[index]) {
						err = fmt.Errorf("call %d first returned %v, and then %v", index, responses[index], response)
					}
					return err
				})
			}
			require.NoError(t, calls.Wait())
		}
	}
	stopChanges()
	changes.Wait()
	t.Logf("changes during the calls: %v", changeCounts)
	require.Len(t, changeCounts, 3, "a merge, a split and a move have succeeded")

	markerCount := 0
	for _, response := range responses {
		markerCount += len(response.Results)
	}
	require.Equal(t, markerCount, strings.Count(r.RequireCLI("bucket", "export", deletionBucket, "-"), `"key"`))
}

// changePartitions counts the commands that succeed.
func (r region) changePartitions(ctx context.Context, random *rand.Rand, counts map[string]int) {
	for ctx.Err() == nil {
		boundary := formatPrefix(1 + random.IntN(deletionPartitionCount-1))
		for _, command := range [][2]string{{"merge", "--at"}, {"split", "--at"}, {"move", "--key"}} {
			result, err := r.RunCommand(r.t.Context(), "bucket", command[0], deletionBucket, command[1], boundary)
			if err == nil && result.ExitCode == 0 {
				counts[command[0]]++
			}
		}
	}
}

// deleteUntilComplete sends the random batch with index until every entry has succeeded.
func deleteUntilComplete(
	ctx context.Context, sender *client.Client, seed uint64, index int,
) (*cellindexv1.DeleteObjectsResponse, error) {
	random := rand.New(rand.NewPCG(seed, uint64(index)))
	request := &cellindexv1.DeleteObjectsRequest{Account: "acme", Bucket: "photos", RequestId: fmt.Sprint(index)}
	for _, prefixIndex := range random.Perm(deletionPartitionCount)[random.IntN(deletionPartitionCount/4):] {
		key := fmt.Sprint(formatPrefix(prefixIndex), index)
		request.Objects = append(request.Objects, &cellindexv1.ObjectIdentifier{Key: key})
	}
	ctx, cancel := context.WithTimeout(ctx, devtest.Timeout)
	defer cancel()
	for {
		response, err := sender.DeleteObjects(ctx, request)
		for _, result := range response.GetResults() {
			if result.Error != nil {
				err = result.Error
			}
		}
		if err == nil || ctx.Err() != nil {
			return response, err
		}
	}
}
