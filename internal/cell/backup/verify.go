package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell/index"
)

// Verification describes the last state in the backup of a cell.
type Verification struct {
	Time        time.Time `json:"restorable_until"`
	BucketCount int64     `json:"bucket_count"`
	ObjectCount int64     `json:"object_count"`
}

// VerifyCell restores the last state of a cell to the temporary directory, decodes its
// versions and compares them with the buckets' usage. It also reads every blob that a
// restore to an earlier time needs.
func (r Reader) VerifyCell(ctx context.Context, region *Region, id routing.CellID) (Verification, error) {
	newest, err := region.openCell(id).findChain(ctx, endOfTime)
	if err != nil {
		return Verification{}, err
	}
	parent := r.newTemporaryPath()
	defer r.removeDirectory(parent)
	store, err := r.buildStore(ctx, newest, r.FS.PathJoin(parent, "store"))
	if err != nil {
		return Verification{}, err
	}
	defer store.Close()
	view := store.NewView()
	defer view.Close()
	state, err := readOwnership(view, newest.snapshot.incarnation)
	if err != nil {
		return Verification{}, err
	}
	result := Verification{Time: newest.lastTime.toTime()}
	for _, record := range state.ListOwned() {
		err = errors.Join(err, index.VerifyBuckets(view, record.Span, func(objectCount int64) {
			result.BucketCount++
			result.ObjectCount += objectCount
		}))
	}
	return result, errors.Join(err, newest.verifyHistory(ctx))
}

// verifyHistory checks the snapshots before that of c, newest first, and the log between them.
func (c chain) verifyHistory(ctx context.Context) error {
	if err := c.verifyEnd(ctx); err != nil {
		return err
	}
	snapshots, err := listParsedNames(ctx, c.snapshots, "", parseSnapshotName)
	if err != nil {
		return err
	}
	snapshots = snapshots[:slices.Index(snapshots, c.snapshot)+1]
	for i := len(snapshots) - 2; i >= 0; i-- {
		if err := c.verifyInterval(ctx, snapshots[i], snapshots[i+1]); err != nil {
			remaining, listErr := listParsedNames(ctx, c.snapshots, "", parseSnapshotName)
			if hasExpired := listErr == nil && !slices.Contains(remaining, snapshots[i]); hasExpired {
				return nil
			}
			return err
		}
	}
	return nil
}

// verifyEnd reports segments that no restore can reach because an earlier one is missing.
func (c chain) verifyEnd(ctx context.Context) error {
	end := position{c.snapshot.incarnation, c.lastIndex}
	later, err := listParsedNames(ctx, c.log, end.next().String(), parseSegmentName)
	if err != nil || len(later) == 0 {
		return err
	}
	current, err := c.findChain(ctx, endOfTime)
	end = position{current.snapshot.incarnation, current.lastIndex}
	if err == nil && end.String() < later[len(later)-1].position.String() {
		err = fmt.Errorf("the log has a gap after entry %d at %s, and no later snapshot",
			end.index, formatTime(current.lastTime.toTime()))
	}
	return err
}

// verifyInterval reads what a restore needs from snapshot until its verified successor.
func (a archive) verifyInterval(ctx context.Context, snapshot, successor snapshotName) error {
	files, err := a.readFileLists(ctx, []snapshotName{snapshot})
	verifiedFiles, successorErr := a.readFileLists(ctx, []snapshotName{successor})
	if err := errors.Join(err, successorErr); err != nil {
		return err
	}
	maps.DeleteFunc(files, func(name string, _ *peerpb.BackupSnapshot_File) bool { return verifiedFiles[name] != nil })
	distinctFiles := slices.Collect(maps.Values(files))
	if err := concurrent.ForEach(ctx, maxConcurrentRequests, distinctFiles, a.verifyFile); err != nil {
		return err
	}
	interval, err := a.followLog(ctx, snapshot)
	if err != nil {
		return err
	}
	if successor.continuousSince == snapshot.continuousSince {
		interval.lastIndex = successor.index
	}
	return interval.scanEntries(ctx, func(entry position, effects kv.Batch) error {
		return a.readTables(ctx, entry, effects, func([]byte) error { return nil })
	})
}

func (a archive) verifyFile(ctx context.Context, _ int, file *peerpb.BackupSnapshot_File) error {
	return a.files.readBlob(ctx, file.Blob, func(content io.Reader) error {
		hash := xxhash.New()
		if _, err := io.Copy(hash, content); err != nil || hash.Sum64() == file.Checksum {
			return err
		}
		return fmt.Errorf("checksum is %#x, expected %#x", hash.Sum64(), file.Checksum)
	})
}
