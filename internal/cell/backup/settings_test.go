package backup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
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

func TestUpdateKeepsEachSettingThatItHasMissed(t *testing.T) {
	applyUpdates := newUpdater(t)
	initial := applyUpdates(&cellindexv1.RetentionSettings{}, &retentionUpdate{BackupUrl: new("file:///first")})
	updates := []*retentionUpdate{
		{GarbagePaused: new(true)},
		{GarbageGracePeriod: durationpb.New(time.Hour)},
		{BackupUrl: new("file:///second")},
		{RestoreWindow: durationpb.New(72 * time.Hour)},
		{UploadInterval: durationpb.New(time.Minute)},
	}
	getValues := func(s *cellindexv1.RetentionSettings) *cellindexv1.RetentionSettings {
		return &cellindexv1.RetentionSettings{
			GarbagePaused: s.GarbagePaused, GarbageGracePeriod: s.GarbageGracePeriod, BackupUrl: s.BackupUrl,
			RestoreWindow: s.RestoreWindow, UploadInterval: s.UploadInterval,
		}
	}
	for _, missed := range updates {
		for _, later := range updates {
			oneSide, otherSide := applyUpdates(initial, missed), applyUpdates(initial, later)
			merged := cell.MergeRetention(oneSide, otherSide)
			expected := getValues(applyUpdates(initial, missed, later))
			assert.True(t, expected.EqualVT(getValues(merged)), "%v, then %v: %v", missed, later, merged)
			assert.True(t, merged.EqualVT(cell.MergeRetention(otherSide, oneSide)))
			assert.Same(t, merged, cell.MergeRetention(oneSide, merged))
			assert.Same(t, merged, cell.MergeRetention(merged, otherSide))
		}
	}
}

func TestUpdateThroughAnEarlierReleaseCountsForEverySetting(t *testing.T) {
	applyUpdates := newUpdater(t)
	pause, resume := &retentionUpdate{GarbagePaused: new(true)}, &retentionUpdate{GarbagePaused: new(false)}
	initial := applyUpdates(&cellindexv1.RetentionSettings{}, pause)
	resumed := applyUpdates(initial, resume)
	pausedAgain := applyUpdates(initial, resume, pause)
	pausedAgain.SettingRevisions = initial.SettingRevisions // That release copies them as an unknown field.
	assert.True(t, cell.MergeRetention(resumed, pausedAgain).GarbagePaused)
}
