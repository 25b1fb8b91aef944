package client

import cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"

// ListPartitions returns the key ranges of a bucket's partitions according to Map, in ascending order.
func (c *Client) ListPartitions(account, bucket string) (partitions []*cellindexv1.KeyRange) {
	routes := c.getMap()
	for _, route := range routes.ListPartitions(routes.Hasher().Key(account, bucket)) {
		partitions = append(partitions, &cellindexv1.KeyRange{Start: route.Span.StartKey, End: route.Span.EndKey})
	}
	return partitions
}
