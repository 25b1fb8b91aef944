package mapstore

import (
	"log/slog"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/atomicfile"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/base/routing/routingtest"
)

func newMap(t *testing.T, regionID string, controlEpoch, sequence uint64) *routing.Map {
	hasher := routingtest.NewHasher(t, 2)
	routingMap, err := routing.NewMap(routing.MapConfig{
		RegionID: regionID,
		Version:  routing.Version{ControlEpoch: controlEpoch, Sequence: sequence},
		Hasher:   hasher,
		Nodes:    []routing.Node{{Name: "node-1", Address: "a:1"}},
		Cells:    []routing.Cell{{ID: 1, Nodes: []string{"node-1"}}},
		Routes:   []routing.Route{{Span: routing.FullSpan, Cell: 1, Epoch: routing.Epoch(sequence)}},
	})
	require.NoError(t, err)
	return routingMap
}

func TestStoreKeepsNewestValidMap(t *testing.T) {
	store := Open(Config{})
	require.NoError(t, store.Set(newMap(t, "east", 1, 9)))
	_, replaced := store.Watch()
	expected := newMap(t, "east", 2, 1)
	require.NoError(t, store.Set(expected))
	<-replaced

	require.NoError(t, store.Set(newMap(t, "east", 1, 10)))
	require.ErrorIs(t, store.Set(newMap(t, "west", 3, 1)), ErrOtherRegion)
	require.Error(t, store.Apply(&cellindexv1.RoutingMapUpdate{Full: &cellindexv1.RoutingMap{}}))
	require.Same(t, expected, store.Current())
}

func TestStoreSurvivesPowerLoss(t *testing.T) {
	fs := vfs.NewCrashableMem()
	expected := newMap(t, "east", 1, 1)
	require.NoError(t, Open(Config{File: atomicfile.ChecksummedFile{FS: fs, Path: "map"}}).Set(expected))
	require.Equal(t,
		expected,
		Open(Config{File: atomicfile.ChecksummedFile{FS: fs.CrashClone(vfs.CrashCloneCfg{}), Path: "map"}}).Current(),
	)
}

func TestOpenIgnoresCorruptFile(t *testing.T) {
	fs := vfs.NewMem()
	require.NoError(t, atomicfile.Write(fs, "map", []byte("not a routing map")))
	require.Nil(t,
		Open(Config{
			File:   atomicfile.ChecksummedFile{FS: fs, Path: "map"},
			Logger: slog.New(slog.DiscardHandler),
		}).Current(),
	)
}

func TestUpdateForSendsDeltasToRecentVersions(t *testing.T) {
	const newest = maxDeltaCount + 10
	sender := Open(Config{})
	for sequence := range uint64(newest) {
		require.NoError(t, sender.Set(newMap(t, "east", 1, sequence+1)))
	}
	for sequence, expectedDeltaCount := range map[uint64]int{newest: 0, newest - 3: 3, 10: maxDeltaCount, 9: 0} {
		receiver := Open(Config{})
		require.NoError(t, receiver.Set(newMap(t, "east", 1, sequence)))
		update := sender.UpdateFor(receiver.Current().Version())
		require.Len(t, update.Deltas, expectedDeltaCount)
		require.Equal(t, sequence == 9, update.Full != nil)
		for range 2 {
			require.NoError(t, receiver.Apply(update))
			require.Equal(t, sender.Current(), receiver.Current())
		}
	}
}

func TestStoreReportsAndRepeatsAFailedWrite(t *testing.T) {
	fs := vfs.NewMem()
	store := Open(Config{File: atomicfile.ChecksummedFile{FS: fs, Path: "missing/map"}})
	require.NoError(t, store.Set(newMap(t, "east", 1, 1)))
	require.False(t, store.IsSaved())

	require.NoError(t, fs.MkdirAll("missing", 0o750))
	require.NoError(t, store.Apply(&cellindexv1.RoutingMapUpdate{}))
	require.True(t, store.IsSaved())
}

// stalledFile blocks each write until resumed is closed.
type stalledFile struct {
	File
	resumed chan struct{}
}

func (f stalledFile) WriteContent(content []byte) error {
	<-f.resumed
	return f.File.WriteContent(content)
}

func TestStoreAdoptsMapsWhileAWriteIsStalled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		file := stalledFile{atomicfile.ChecksummedFile{FS: vfs.NewMem(), Path: "map"}, make(chan struct{})}
		store := Open(Config{File: file})
		second, third := newMap(t, "east", 1, 2), newMap(t, "east", 1, 3)
		var updates errgroup.Group
		for _, update := range []*cellindexv1.RoutingMapUpdate{
			{Full: newMap(t, "east", 1, 1).Proto()},
			{Full: second.Proto()},
			{Deltas: []*cellindexv1.RoutingMapDelta{third.DeltaFrom(second)}},
		} {
			updates.Go(func() error { return store.Apply(update) })
			synctest.Wait()
		}
		stalledVersion, wasSaved := store.Current().Version(), store.IsSaved()
		close(file.resumed)
		require.NoError(t, updates.Wait())
		require.Equal(t, third.Version(), stalledVersion)
		require.False(t, wasSaved)
		require.True(t, store.IsSaved())
		require.Equal(t, third.Version(), Open(Config{File: file}).Current().Version())
	})
}
