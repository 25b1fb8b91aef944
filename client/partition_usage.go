package client

import (
	"context"
	"math"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/concurrent"
)

// sumUsage adds up partitions that tile the bucket exactly. It starts again if a split or merge prevents that.
func (c *Client) sumUsage(ctx context.Context, first *call) (*cellindexv1.Response, error) {
	firstUsage := first.response.GetGetBucketUsage()
	usagesByStart := map[string]*cellindexv1.GetBucketUsageResponse{firstUsage.Partition.Start: firstUsage}
	keys := c.listBoundaries(first.position.Key.Start(), "", math.MaxInt)
	for {
		usages, err := c.getUsages(ctx, first, keys)
		if err != nil {
			return nil, err
		}
		for _, usage := range usages {
			usagesByStart[usage.GetPartition().GetStart()] = usage
		}
		sum, missingKey := sumTilingUsages(usagesByStart)
		if sum != nil {
			return sum.Envelope(), nil
		}
		if len(keys) == 1 && keys[0] == missingKey {
			// That key no longer starts a partition, so the answer before it is outdated.
			clear(usagesByStart)
			missingKey = ""
		}
		keys = []string{missingKey}
	}
}

func (c *Client) getUsages(
	ctx context.Context, first *call, keys []string,
) ([]*cellindexv1.GetBucketUsageResponse, error) {
	usages := make([]*cellindexv1.GetBucketUsageResponse, len(keys))
	return usages, concurrent.ForEach(ctx, maxProbeCount, keys, func(ctx context.Context, i int, key string) error {
		request := first.request.GetGetBucketUsage().CloneVT()
		request.PartitionKey = key
		response, err := c.executeCall(ctx, request.Envelope(), true)
		if usages[i] = response.GetGetBucketUsage(); err == nil && !usages[i].GetPartition().Contains(key) {
			return newPartitionError(first, key, usages[i].Partition)
		}
		return err
	})
}

// sumTilingUsages follows the partitions from the first to the last. It returns nil if none starts at missingKey.
func sumTilingUsages(
	usagesByStart map[string]*cellindexv1.GetBucketUsageResponse,
) (sum *cellindexv1.GetBucketUsageResponse, missingKey string) {
	sum = &cellindexv1.GetBucketUsageResponse{}
	for usage := usagesByStart[""]; usage != nil; usage = usagesByStart[missingKey] {
		sum.AddPartition(usage)
		if missingKey = usage.GetPartition().GetEnd(); missingKey == "" {
			return sum, ""
		}
	}
	return nil, missingKey
}
