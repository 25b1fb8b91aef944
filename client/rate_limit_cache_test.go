package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

func TestCachedRefusalAppliesOnlyToItsAccount(t *testing.T) {
	var cache rateLimitCache
	refusal := cellindexv1.Errorf(cellindexv1.Error_RATE_LIMITED, "limited")
	cache.addRefusal(&call{account: "alpha", failure: refusal}, 0)
	require.Same(t, refusal, cache.findRefusal(&call{account: "alpha"}, 0))
	require.Nil(t, cache.findRefusal(&call{account: "beta"}, 0))
}
