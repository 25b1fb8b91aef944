package backup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/cell/locationcheck"
)

func TestSourceWithoutMarksMayHaveFreedLocations(t *testing.T) {
	sources := []*cellindexv1.SourceBackup{{RegionId: "region", Url: "file://" + t.TempDir()}}
	region, err := OpenRegion(sources[0].Url, sources[0].RegionId)
	require.NoError(t, err)
	require.NoError(t, region.Root.store.Prepare(t.Context()))
	require.Equal(t, locationcheck.Unverified, CheckSources(t.Context(), sources, "").Level)
	require.NoError(t, region.Initialize(t.Context(), newTestMap(t), time.Now()))
	require.Equal(t, locationcheck.Unverified, CheckSources(t.Context(), sources, "").Level)
	require.NoError(t, region.OpenCell(1).Marks.WriteEmptyBlob(t.Context(), Mark{Position: Position{1, 1}}.String()))
	require.Equal(t, locationcheck.Safe, CheckSources(t.Context(), sources, "").Level)
	released := Mark{Position: Position{1, 2}, ReleasedTime: 1}
	require.NoError(t, region.OpenCell(2).Marks.WriteEmptyBlob(t.Context(), released.String()))
	require.NoError(t, region.OpenCell(1).Marks.DeleteBlob(t.Context(), Mark{Position: Position{1, 1}}.String()))
	require.Equal(t, locationcheck.Freed, CheckSources(t.Context(), sources, "").Level,
		"a cell without a mark does not hide the release of another")
}

func TestRetirementOfASourceCountsUnlessItEndedBeforeTheCopyOrIsTheCopysOwn(t *testing.T) {
	ctx, region := t.Context(), &Region{Root: newRootDirectory(newTestBackup(t).store)}
	newSettings := func(revision uint64) *cellindexv1.RetentionSettings {
		return &cellindexv1.RetentionSettings{Revision: revision}
	}
	earlyCopy, lateCopy := timestamppb.New(time.UnixMicro(5)), timestamppb.New(time.UnixMicro(25))
	require.NoError(t, region.RecordRetirement(ctx, newSettings(10), "source"))
	require.ErrorIs(t, region.checkNotRetiredSince(ctx, lateCopy, "drill"), ErrRetired)
	require.NoError(t, region.RecordActivation(ctx, newSettings(20)))
	require.ErrorIs(t, region.checkNotRetiredSince(ctx, earlyCopy, "drill"), ErrRetired)
	require.NoError(t, region.checkNotRetiredSince(ctx, lateCopy, "drill"))

	require.NoError(t, region.RecordRetirement(ctx, newSettings(30), "drill"))
	require.NoError(t, region.checkNotRetiredSince(ctx, lateCopy, "drill"))
	require.ErrorIs(t, region.checkNotRetiredSince(ctx, lateCopy, "sibling"), ErrRetired)
	require.ErrorIs(t, region.checkNotRetiredSince(ctx, lateCopy, ""), ErrRetired)
}

func TestCopyTimeIncludesTheReleasedGarbageOnlyWithoutALoss(t *testing.T) {
	ends := []End{
		{Point: &peerpb.RestorePoint{}, Time: time.Unix(0, 10), mark: Mark{ReleasedTime: 9}},
		{Point: &peerpb.RestorePoint{}, Time: time.Unix(0, 13), mark: Mark{ReleasedTime: 12}},
	}
	require.EqualValues(t, 12, FindCopyTime(ends).Nanos)
	ends[0].Loss = &Loss{}
	require.EqualValues(t, 10, FindCopyTime(ends).Nanos)
	require.Nil(t, FindCopyTime([]End{{Loss: &Loss{}}}))
}
