package node

import (
	"context"
	"time"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/descriptors"
)

// descriptorUpdateInterval is short enough for the margin of descriptors.GetConnectionLimit to cover new replicas.
const descriptorUpdateInterval = time.Second

// reserveDescriptors keeps clients from the descriptors that the node's current replicas and peers can need.
func (n *Node) reserveDescriptors() {
	count := descriptors.GetTableFileLimit() + descriptors.CountPerReplica*n.host.CountReplicas()
	if routingMap := n.maps.Current(); routingMap != nil {
		count += descriptors.CountPerNode * routingMap.NodeCount()
	}
	n.server.GetConnectionLimiter().ReserveDescriptors(count)
}

func (n *Node) keepDescriptorsReserved(ctx context.Context) {
	for concurrent.SleepUntilTick(ctx, descriptorUpdateInterval) {
		n.reserveDescriptors()
	}
}
