package mapstore

import (
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/rpc/security"
	"github.com/vokara/cellindex/internal/rpc/transport"
)

// maxUpdateBytes is ten times the size of a map of 8,192 cells and 100,000 moved buckets.
const maxUpdateBytes = 64 << 20

const refreshTimeout = 5 * time.Second

// UpdateFor returns the smallest update for a receiver that holds version
// known, which is the zero Version if it holds no map.
func (s *Store) UpdateFor(known routing.Version) *cellindexv1.RoutingMapUpdate {
	current := s.current.Load()
	if current.routingMap == nil || (known != routing.Version{} && known.Compare(current.routingMap.Version()) >= 0) {
		return &cellindexv1.RoutingMapUpdate{}
	}
	for i, delta := range current.deltas {
		if known != (routing.Version{}) && routing.ParseVersion(delta.BaseVersion) == known {
			return &cellindexv1.RoutingMapUpdate{Deltas: current.deltas[i:]}
		}
	}
	return &cellindexv1.RoutingMapUpdate{Full: current.encodeMap()}
}

// GetRoutingMap implements cellindexv1.RoutingServiceServer.
func (s *Store) GetRoutingMap(
	ctx context.Context,
	request *cellindexv1.GetRoutingMapRequest,
) (*cellindexv1.RoutingMapUpdate, error) {
	if s.Current() == nil {
		return nil, status.Error(
			codes.FailedPrecondition,
			"node has no routing map: it has not been initialized or has not joined a region",
		)
	}
	known := routing.ParseVersion(request.GetKnownVersion())
	if regionID := request.GetKnownRegionId(); regionID != "" && regionID != s.Current().RegionID() {
		known = routing.Version{}
	}
	if current := s.Current(); request.GetLacksZones() && current.HasZones() && known.Compare(current.Version()) <= 0 {
		known = routing.Version{}
	}
	update := s.buildUpdate(security.IdentifyCaller(ctx), known, request.GetKnownVisibilityId())
	update.NodeName, update.ForeignRegionIds = s.config.NodeName, s.listForeignNodes()
	return update, nil
}

// buildUpdate is UpdateFor without what caller may not see.
func (s *Store) buildUpdate(
	caller security.Identity, known routing.Version, knownVisibilityID uint64,
) *cellindexv1.RoutingMapUpdate {
	current := s.Current()
	var visibility routing.Visibility
	if !caller.SeesAllKeys() {
		visibility = routing.NewVisibility(current.Hasher(), caller.Accounts)
	}
	if knownVisibilityID != 0 && knownVisibilityID != visibility.ID {
		if known.Compare(current.Version()) > 0 {
			return &cellindexv1.RoutingMapUpdate{}
		}
		known = routing.Version{}
	}
	update := s.UpdateFor(known)
	if caller.SeesAllKeys() && caller.Authorize(security.Observe) == nil {
		return update
	}
	if caller.SeesAllKeys() {
		return omitControlBackup(update)
	}
	// A delta cannot describe a change of placeholders, which are numbered.
	isHidden := func(delta *cellindexv1.RoutingMapDelta) bool { return !visibility.ShowsDelta(delta) }
	if slices.ContainsFunc(update.Deltas, isHidden) {
		update = s.UpdateFor(routing.Version{})
	}
	if update = omitControlBackup(update); update.Full != nil {
		visibility.HideBoundaries(update.Full)
	}
	return update
}

// omitControlBackup returns a shallow copy of update without the region's settings and operations.
func omitControlBackup(update *cellindexv1.RoutingMapUpdate) *cellindexv1.RoutingMapUpdate {
	public := &cellindexv1.RoutingMapUpdate{}
	if update.Full != nil {
		public.Full = copyShallow(update.Full)
		public.Full.ControlBackup = nil
	}
	for i, delta := range update.Deltas {
		public.Deltas = append(public.Deltas, copyShallow(delta))
		public.Deltas[i].ControlBackup = nil
	}
	return public
}

// copyShallow returns a message that shares the values of source's fields.
func copyShallow[M proto.Message](source M) M {
	copied := source.ProtoReflect().New()
	for field, value := range source.ProtoReflect().Range {
		copied.Set(field, value)
	}
	return copied.Interface().(M)
}

func (s *Store) newRequest() *cellindexv1.GetRoutingMapRequest {
	request := &cellindexv1.GetRoutingMapRequest{}
	if current := s.Current(); current != nil {
		request.KnownVersion, request.KnownRegionId = current.Version().Proto(), current.RegionID()
		request.LacksZones, request.KnownVisibilityId = !current.HasZones(), current.GetVisibilityID()
	}
	return request
}

// Refresh asks one node for a newer map and adopts it.
func (s *Store) Refresh(ctx context.Context, node cellindexv1.RoutingServiceClient) error {
	update, err := node.GetRoutingMap(ctx, s.newRequest(), grpc.MaxCallRecvMsgSize(maxUpdateBytes))
	if err != nil {
		return fmt.Errorf("get routing map: %w", err)
	}
	return s.Apply(update)
}

// RefreshFrom is Refresh with the node at address, and a timeout.
func (s *Store) RefreshFrom(ctx context.Context, pool *transport.Pool, address string) error {
	connection, err := pool.Get(address)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
	defer cancel()
	return s.Refresh(ctx, cellindexv1.NewRoutingServiceClient(connection))
}
