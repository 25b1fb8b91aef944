package backup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/types/known/durationpb"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/cell"
)

type retentionUpdate = cellindexv1.UpdateRetentionRequest

// newUpdater returns a function that applies each update one second after the previous one.
func newUpdater(t *testing.T) func(*cellindexv1.RetentionSettings, ...*retentionUpdate) *cellindexv1.RetentionSettings {
	now := time.Unix(1e9, 0)
	return func(settings *cellindexv1.RetentionSettings, updates ...*retentionUpdate) *cellindexv1.RetentionSettings {
		for _, update := range updates {
			var err error
			now = now.Add(time.Second)
			settings, err = UpdateSettings(settings, update, now)
			require.NoError(t, err)
		}
		return settings
	}
}

var (
	pauseUpdate  = &retentionUpdate{GarbagePaused: new(true)}
	resumeUpdate = &retentionUpdate{GarbagePaused: new(false)}
	enableUpdate = &retentionUpdate{BackupUrl: new("file:///backup")}
)

// mergeBothWays also requires that the result is stable.
func mergeBothWays(t *testing.T, a, b *cellindexv1.RetentionSettings) *cellindexv1.RetentionSettings {
	merged := cell.MergeRetention(a, b)
	for _, other := range []*cellindexv1.RetentionSettings{
		cell.MergeRetention(b, a), cell.MergeRetention(a, merged), cell.MergeRetention(merged, b),
		cell.MergeRetention(nil, merged), cell.MergeRetention(merged, nil),
	} {
		require.True(t, merged.EqualVT(other), "%v, expected %v", other, merged)
	}
	return merged
}

func TestPauseAndAChangeThatHaveMissedEachOtherBothApply(t *testing.T) {
	applyUpdates := newUpdater(t)
	for _, initial := range []*cellindexv1.RetentionSettings{
		{}, applyUpdates(&cellindexv1.RetentionSettings{}, pauseUpdate),
		applyUpdates(&cellindexv1.RetentionSettings{}, pauseUpdate, resumeUpdate),
	} {
		for _, pauseTime := range []time.Time{time.Unix(1, 0), time.Unix(2e9, 0)} {
			paused := cell.PauseGarbage(initial, initial, pauseTime)
			merged := mergeBothWays(t, paused, applyUpdates(initial, resumeUpdate, enableUpdate, resumeUpdate))
			assert.True(t, merged.GarbagePaused)
			assert.Equal(t, *enableUpdate.BackupUrl, merged.BackupUrl)
			assert.False(t, mergeBothWays(t, paused, applyUpdates(merged, resumeUpdate)).GarbagePaused)
		}
	}
}

func TestLaterControlCellPrevailsOverAHigherRevision(t *testing.T) {
	applyUpdates := newUpdater(t)
	recovered := applyUpdates(&cellindexv1.RetentionSettings{ControlEpoch: 2}, resumeUpdate)
	discarded := applyUpdates(&cellindexv1.RetentionSettings{ControlEpoch: 1}, enableUpdate)
	assert.Empty(t, mergeBothWays(t, recovered, discarded).BackupUrl)
}

func TestPauseOfProtocolV4UndoesNoChangeThatItHasMissed(t *testing.T) {
	applyUpdates := newUpdater(t)
	paused := applyUpdates(&cellindexv1.RetentionSettings{}, &retentionUpdate{RestoreWindow: durationpb.New(time.Hour)})
	enabled := applyUpdates(paused, enableUpdate)
	paused.Revision, paused.GarbagePaused = enabled.Revision+1, true
	paused.SettingRevisions.DescribedRevision, paused.SettingRevisions.GarbagePaused = paused.Revision, paused.Revision
	merged := mergeBothWays(t, paused, enabled)
	assert.True(t, merged.GarbagePaused)
	assert.Equal(t, enabled.BackupUrl, merged.BackupUrl)
}

func TestPauseOfProtocolV4PrevailsOverTheResumeOfAFasterClocksPause(t *testing.T) {
	applyUpdates := newUpdater(t)
	initial := applyUpdates(&cellindexv1.RetentionSettings{}, enableUpdate)
	fastTime := time.UnixMicro(int64(initial.Revision)).Add(time.Hour)
	resumed := applyUpdates(cell.PauseGarbage(initial, initial, fastTime), resumeUpdate)
	paused := resumed.CloneVT()
	paused.Revision, paused.GarbagePaused = resumed.Revision+1, true
	paused.SettingRevisions.DescribedRevision, paused.SettingRevisions.GarbagePaused = paused.Revision, paused.Revision
	assert.True(t, mergeBothWays(t, paused, resumed).GarbagePaused)
}

func TestUpdateThroughAnEarlierReleaseCountsForEverySetting(t *testing.T) {
	applyUpdates := newUpdater(t)
	initial := applyUpdates(&cellindexv1.RetentionSettings{}, pauseUpdate)
	resumed := applyUpdates(initial, resumeUpdate)
	pausedAgain := applyUpdates(initial, resumeUpdate, pauseUpdate)
	pausedAgain.SettingRevisions = initial.SettingRevisions // That release copies them as an unknown field.
	assert.True(t, mergeBothWays(t, resumed, pausedAgain).GarbagePaused)
}

func TestRedactionDropsTheURLOfAReservedField(t *testing.T) {
	const disabledURLField = 67
	tag := protowire.AppendTag(nil, disabledURLField, protowire.BytesType)
	stored := protowire.AppendString(tag, "s3://key:secret@b")
	var settings cellindexv1.RetentionSettings
	require.NoError(t, settings.UnmarshalVT(stored))
	assert.Zero(t, RedactSettings(&settings).SizeVT())
}
