package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

func TestEveryRefusalCancelsTheImport(t *testing.T) {
	for reason, expectsCancellation := range map[cellindexv1.Error_Reason]bool{
		cellindexv1.Error_INVALID_ARGUMENT:   true,
		cellindexv1.Error_LOCATION_COLLECTED: true,
		cellindexv1.Error_NOT_IMPLEMENTED:    true,
		cellindexv1.Error_DISK_FULL:          false,
	} {
		isCanceled := false
		err := handleImportError(cellindexv1.NewError(reason, "test"), 0, func() error {
			isCanceled = true
			return nil
		})
		require.ErrorIs(t, err, reason)
		require.Equal(t, expectsCancellation, isCanceled, reason)
	}
}
