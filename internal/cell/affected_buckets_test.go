package cell

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/storage"
)

func TestDescribeContentDistinguishesAnAbsentHeadFromADamagedOne(t *testing.T) {
	engine := storage.NewEngine(storage.EngineConfig{FS: vfs.NewMem()})
	defer engine.Close()
	store, err := engine.Open("/store")
	require.NoError(t, err)
	defer store.Close()
	transaction := store.NewOverlay().Begin()
	defer transaction.Discard()

	content, err := DescribeContent(transaction, routing.FullSpan)
	require.NoError(t, err)
	require.Nil(t, content)

	transaction.Set(headKey, []byte("short"))
	_, err = DescribeContent(transaction, routing.FullSpan)
	require.ErrorContains(t, err, "the head record has 5 bytes")
}
