package backup

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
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

func TestOnlyUnchangedSettingsProtectAnEarlierState(t *testing.T) {
	applyUpdates := newUpdater(t)
	enable := &retentionUpdate{BackupUrl: new("file:///store")}
	setGracePeriod := &retentionUpdate{GarbageGracePeriod: durationpb.New(time.Hour)}
	pause, resume := &retentionUpdate{GarbagePaused: new(true)}, &retentionUpdate{GarbagePaused: new(false)}
	earlier := applyUpdates(&cellindexv1.RetentionSettings{}, enable, setGracePeriod, pause)
	stored := &peerpb.CellSettings{GarbageGracePeriod: int64(time.Hour), Retention: earlier}
	for name, test := range map[string]struct {
		updates       []*retentionUpdate
		expectedDelay time.Duration
	}{
		"no change":    {nil, 25 * time.Hour},
		"grace period": {[]*retentionUpdate{{GarbageGracePeriod: durationpb.New(0)}, setGracePeriod}, 24 * time.Hour},
		"window":       {[]*retentionUpdate{{RestoreWindow: durationpb.New(time.Second)}}, time.Hour},
		"backup URL":   {[]*retentionUpdate{{BackupUrl: new("")}, enable}, time.Hour},
	} {
		delay, _ := getMinGarbageDelay(stored, applyUpdates(earlier, test.updates...))
		assert.Equal(t, test.expectedDelay, delay, name)
	}
	assert.True(t, isPausedThroughout(earlier, applyUpdates(earlier, setGracePeriod)))
	assert.False(t, isPausedThroughout(earlier, applyUpdates(earlier, resume, pause)))
}

func TestAbsentMarksDoNotShowThatNoGarbageWasReleased(t *testing.T) {
	state := EarlierState{RegionID: "region", Cell: 1, Incarnation: 1}
	require.Error(t, state.checkMarks(t.Context(), "file://"+t.TempDir(), cell.EntryTime{Cell: time.Hour}))
}

func TestUpdateThroughAnEarlierReleaseCountsForEverySetting(t *testing.T) {
	applyUpdates := newUpdater(t)
	pause, resume := &retentionUpdate{GarbagePaused: new(true)}, &retentionUpdate{GarbagePaused: new(false)}
	initial := applyUpdates(&cellindexv1.RetentionSettings{}, pause)
	resumed := applyUpdates(initial, resume)
	pausedAgain := applyUpdates(initial, resume, pause)
	pausedAgain.SettingRevisions = initial.SettingRevisions // That release copies them as an unknown field.
	assert.True(t, cell.MergeRetention(resumed, pausedAgain).GarbagePaused)
	assert.False(t, isPausedThroughout(initial, pausedAgain))
	assert.False(t, isPausedThroughout(initial, applyUpdates(pausedAgain, &retentionUpdate{})))
}

func TestInitialStateReferencesNoLocation(t *testing.T) {
	initial, err := cell.InitialEffects(1, time.Second)
	require.NoError(t, err)
	require.NoError(t, EarlierState{Writes: initial}.CheckLocations(t.Context(), nil, time.Since))
}

func TestGracePeriodDoesNotProtectUncommittedEntriesOfProtocolV3(t *testing.T) {
	const headKeyspace = 0x02
	writes, err := cell.InitialEffects(1, time.Hour)
	require.NoError(t, err)
	writes.Set([]byte{headKeyspace}, binary.BigEndian.AppendUint64(make([]byte, 16), uint64(time.Now().UnixNano())))
	state := EarlierState{Writes: writes}
	measureAge := time.Now().Add(time.Minute).Sub
	require.NoError(t, state.CheckLocations(t.Context(), nil, measureAge))
	state.HasUnprotectedEntries = true
	require.ErrorContains(t, state.CheckLocations(t.Context(), nil, measureAge), "only for 0s")
}
