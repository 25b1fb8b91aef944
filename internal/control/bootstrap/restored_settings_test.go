package bootstrap

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell/backup"
)

func TestOldCopyIsRefusedIfAnotherCellCanHaveLostItsActivation(t *testing.T) {
	newCell := func(id routing.CellID, second int64, loss *backup.Loss) restoredCell {
		end := backup.End{Point: &peerpb.RestorePoint{}, Loss: loss, Time: time.Unix(second, 0)}
		return restoredCell{Cell: routing.Cell{ID: id}, End: end}
	}
	cells := []restoredCell{newCell(1, 0, &backup.Loss{}), newCell(2, 100, nil)}
	checkWithWindow := func(window time.Duration) error {
		settings := &cellindexv1.RetentionSettings{RestoreWindow: durationpb.New(window)}
		return checkCopiesOfLostSpans(cells, backup.FindReleasedTime(listEnds(cells), settings))
	}
	require.NoError(t, checkWithWindow(time.Minute))
	cells[1].Loss = &backup.Loss{}
	require.ErrorIs(t, checkWithWindow(time.Minute), backup.ErrRetired)
	require.NoError(t, checkWithWindow(time.Hour))
}
