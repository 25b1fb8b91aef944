// Package routingtest builds routing values for tests.
package routingtest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/routing"
)

// NewHasher returns a hasher whose seed is all zeros.
func NewHasher(t testing.TB, shardsPerAccount int) routing.Hasher {
	t.Helper()
	hasher, err := routing.NewHasher(make([]byte, routing.HashSeedSize), shardsPerAccount)
	require.NoError(t, err)
	return hasher
}
