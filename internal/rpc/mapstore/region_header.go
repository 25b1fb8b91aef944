package mapstore

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
)

// regionHeader names the region for which a gRPC call is meant. Its suffix permits any bytes.
const regionHeader = "cellindex-region-bin"

// RequireRegion makes the nodes of other regions refuse the calls of a connection, since one can run
// at any address of a map. getRegionID returns "" while no region is chosen.
func RequireRegion(getRegionID func() string) grpc.DialOption {
	return grpc.WithPerRPCCredentials(regionRequirement(getRegionID))
}

// WithRegion is RequireRegion for the calls under ctx.
func WithRegion(ctx context.Context, regionID string) context.Context {
	return metadata.AppendToOutgoingContext(ctx, regionHeader, regionID)
}

// regionRequirement implements credentials.PerRPCCredentials.
type regionRequirement func() string

func (r regionRequirement) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	if regionID := r(); regionID != "" {
		return map[string]string{regionHeader: regionID}, nil
	}
	return nil, nil
}

func (regionRequirement) RequireTransportSecurity() bool { return false }

// CheckCallRegion refuses a call that RequireRegion has addressed to another region than that of s.
// The code is that of a node that is down, so the caller tries another.
func (s *Store) CheckCallRegion(ctx context.Context) error {
	expected, current := metadata.ValueFromIncomingContext(ctx, regionHeader), s.Current()
	if len(expected) == 0 || current == nil || current.RegionID() == expected[0] {
		return nil
	}
	return status.Errorf(codes.Unavailable, "node %s belongs to region %q, expected %q",
		s.config.NodeName, current.RegionID(), expected[0])
}
