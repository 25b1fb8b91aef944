package control

import (
	"cmp"
	"context"
	"slices"

	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell/index"
)

// maxRateLimitCount bounds what the limits add to the routing map.
const maxRateLimitCount = 256

// SetRateLimit implements cellindexv1.AdminServiceServer.
func (c *Controller) SetRateLimit(ctx context.Context, limit *cellindexv1.RateLimit) (*cellindexv1.RateLimits, error) {
	if err := validateLimitScope(limit); err != nil {
		return nil, err
	}
	return runCommand(ctx, c, func(ctx context.Context, l *leader) (*cellindexv1.RateLimits, error) {
		limits := replaceRateLimit(l.state.RateLimits, limit)
		if len(limits) > maxRateLimitCount {
			return nil, grpcstatus.Errorf(codes.InvalidArgument,
				"the region would have %d rate limits, expected at most %d", len(limits), maxRateLimitCount)
		}
		err := l.updateState(ctx, func(state *peerpb.ControlState, _ *routing.Change) { state.RateLimits = limits })
		return &cellindexv1.RateLimits{Limits: limits}, err
	})
}

// validateLimitScope accepts the names that a call could have, and those of the default.
func validateLimitScope(limit *cellindexv1.RateLimit) error {
	if limit.Account == "" && limit.Bucket == "" {
		return nil
	}
	request := &cellindexv1.GetBucketRequest{Account: limit.Account, Bucket: cmp.Or(limit.Bucket, "any-bucket")}
	return index.Validate(request.Envelope())
}

func replaceRateLimit(limits []*cellindexv1.RateLimit, limit *cellindexv1.RateLimit) []*cellindexv1.RateLimit {
	position, found := slices.BinarySearchFunc(limits, limit, func(a, b *cellindexv1.RateLimit) int {
		return cmp.Or(cmp.Compare(a.Account, b.Account), cmp.Compare(a.Bucket, b.Bucket))
	})
	limits = slices.Clone(limits)
	if found {
		limits = slices.Delete(limits, position, position+1)
	}
	if limit.CallsPerSecond > 0 {
		limits = slices.Insert(limits, position, limit)
	}
	return limits
}
