package memtable

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/kv/kvtest"
	"github.com/vokara/cellindex/internal/base/prefetch"
)

func reserveNothing(int) (release func()) { return func() {} }

// The keys are in three keyspaces, and are shorter or longer than a keyPrefix.
var keyGenerator = rapid.Custom(func(t *rapid.T) []byte {
	length := rapid.IntRange(0, 2).Draw(t, "length") * (prefixSize - 1) / 2
	prefix := bytes.Repeat([]byte{rapid.ByteRange(0, 2).Draw(t, "keyspace")}, length)
	return append(prefix, rapid.SliceOfN(rapid.ByteRange(0, 3), 0, 3).Draw(t, "suffix")...)
})

var batchGenerator = rapid.Custom(func(t *rapid.T) (batch kv.Batch) {
	for range rapid.IntRange(1, 2*prefetch.GroupSize).Draw(t, "count") {
		switch key, kind := keyGenerator.Draw(t, "key"), rapid.IntRange(0, 19).Draw(t, "kind"); {
		case kind < 14:
			batch.Set(key, rapid.SliceOfN(rapid.Byte(), 0, 5).Draw(t, "value"))
		case kind < 19:
			batch.Delete(key)
		default:
			batch.DeleteRange(kv.Range{Start: key, End: keyGenerator.Draw(t, "end")})
		}
	}
	return batch
})

// findLastWrite is the model of Snapshot.Get.
func findLastWrite(writes kv.Batch, key []byte) (value string, state State, isRangeDeletion bool) {
	for write := range writes.AllValid() {
		switch {
		case write.Kind == kv.OperationSet && bytes.Equal(write.Key, key):
			value, state, isRangeDeletion = string(write.Value), Present, false
		case bytes.Equal(write.Key, key) || kv.Range{Start: write.Key, End: write.End}.Contains(key):
			value, state, isRangeDeletion = "", Deleted, write.Kind == kv.OperationDeleteRange
		}
	}
	return value, state, isRangeDeletion
}

func listWrittenKeys(writes kv.Batch) (keys [][]byte) {
	for write := range writes.AllValid() {
		keys = append(keys, write.Key)
	}
	slices.SortFunc(keys, bytes.Compare)
	return slices.CompactFunc(keys, bytes.Equal)
}

func requireEqualScan(t *rapid.T, writes kv.Batch, snapshot *Snapshot, bounds kv.Range) {
	var cursor Cursor
	cursor.Open(snapshot, bounds, func() {})
	cursor.SeekGE(bounds.Start)
	for _, key := range listWrittenKeys(writes) {
		expectedValue, expectedState, isRangeDeletion := findLastWrite(writes, key)
		value, state := snapshot.Get(key)
		require.Equal(t, fmt.Sprint(expectedValue, expectedState), fmt.Sprint(string(value), state), "key %x", key)
		if bounds.Contains(key) && isRangeDeletion {
			require.NotNil(t, cursor.FindDeletionEnd(key), "key %x", key)
		} else if bounds.Contains(key) {
			require.Equal(t, fmt.Sprint(string(key), expectedValue, expectedState),
				fmt.Sprint(string(cursor.Key), string(cursor.Value), cursor.State))
			cursor.Next()
		}
	}
	require.Equal(t, Unwritten, cursor.State)
}

func listContents(t *rapid.T, batches ...kv.Batch) (contents kv.Batch) {
	store := kvtest.NewStore()
	require.NoError(t, slices.Concat(batches...).ApplyTo(store))
	require.NoError(t, kv.Scan(store, kv.AllKeys(), func(key, value []byte) error {
		contents.Set(key, value)
		return nil
	}))
	return contents
}

func TestEachSnapshotEqualsTheWritesBeforeIt(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		table := New(1<<20, Demand{}, reserveNothing)
		defer table.Release()
		var writes kv.Batch
		var snapshots []Snapshot
		var sizes []int
		for _, batch := range rapid.SliceOfN(batchGenerator, 1, 8).Draw(t, "batches") {
			table.Write(batch)
			writes = append(writes, batch...)
			snapshots, sizes = append(snapshots, table.Snapshot()), append(sizes, len(writes))
			index := rapid.IntRange(0, len(sizes)-1).Draw(t, "snapshot")
			bounds := kv.Range{Start: keyGenerator.Draw(t, "start"), End: keyGenerator.Draw(t, "end")}
			requireEqualScan(t, writes[:sizes[index]], &snapshots[index], bounds)
		}
		var exported kv.Batch
		snapshots[len(snapshots)-1].Export(&exported, func() {})
		older := batchGenerator.Draw(t, "older data")
		require.Equal(t, listContents(t, older, writes), listContents(t, older, exported))
	})
}

func TestTableHoldsWhateverHasSpaceAccepts(t *testing.T) {
	for _, valueSize := range []int{0, 1, 1000} {
		for _, size := range []int{0, 10_000} {
			reservedSize := 0
			table := New(size, Demand{valueSize + 10, 1}, func(size int) func() {
				reservedSize += size
				return func() { reservedSize -= size }
			})
			keyCount := uint32(0)
			for ; ; keyCount++ {
				var batch kv.Batch
				batch.Set(binary.BigEndian.AppendUint32([]byte{1}, keyCount), make([]byte, valueSize))
				if !table.HasSpace(Demand{len(batch), 1}) {
					break
				}
				table.Write(batch)
			}
			require.GreaterOrEqual(t, int(keyCount), max(1, size/(valueSize+bytesPerKey)/2))
			snapshot := table.Snapshot()
			_, state := snapshot.Get([]byte("absent"))
			require.Equal(t, Unwritten, state)
			require.GreaterOrEqual(t, reservedSize, int(keyCount)*valueSize)
			table.Release()
			require.Zero(t, reservedSize)
		}
	}
}

func TestSnapshotsAreStableDuringWrites(t *testing.T) {
	const keyCount, versionCount = 500, 100
	table := New(4<<20, Demand{}, reserveNothing)
	defer table.Release()
	var readers sync.WaitGroup
	defer readers.Wait()
	for version := range byte(versionCount) {
		var batch kv.Batch
		writtenCount := keyCount + 7*int(version)
		for number := range writtenCount {
			batch.Set(binary.LittleEndian.AppendUint16([]byte{1}, uint16(number)), []byte{version})
		}
		table.Write(batch)
		snapshot := table.Snapshot()
		readers.Go(func() {
			var cursor Cursor
			cursor.Open(&snapshot, kv.AllKeys(), func() {})
			var values, previousKey []byte
			for cursor.SeekGE(nil); cursor.State != Unwritten; cursor.Next() {
				assert.Negative(t, bytes.Compare(previousKey, cursor.Key))
				values, previousKey = append(values, cursor.Value...), cursor.Key
			}
			assert.Equal(t, bytes.Repeat([]byte{version}, writtenCount), values)
		})
	}
}
