package backup

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/semaphore"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/cell/index"
	"github.com/vokara/cellindex/internal/storage"
)

// stagedStoreLifetime is how long a store waits for the restore that staged it, or for a repetition.
const stagedStoreLifetime = time.Hour

// Stager builds the stores from which restored replicas start. It is safe for concurrent use.
type Stager struct {
	Reader
	// slot limits a node to staging one store at a time, which saturates its disk's bandwidth.
	slot *semaphore.Weighted
}

// NewStager empties the Directory of reader, which is on the file system of the replicas.
func NewStager(reader Reader) (*Stager, error) {
	return &Stager{reader, semaphore.NewWeighted(1)}, reader.FS.RemoveAll(reader.Directory)
}

// GetStagedPath returns the directory in which StageRestore leaves the closed store of point.
func (s *Stager) GetStagedPath(point *peerpb.RestorePoint) string {
	name := fmt.Sprintf("%x-%d-%v", point.RegionId, point.CellId, Position{point.Incarnation, point.LastIndex})
	if len(point.EarlierCopies) > 0 {
		encoded, _ := point.MarshalVT() // It fails for no message of this type.
		name += fmt.Sprintf("-%016x", xxhash.Sum64(encoded))
	}
	return s.FS.PathJoin(s.Directory, name)
}

// StageRestore implements peerpb.CellBackupServiceServer.
func (s *Stager) StageRestore(
	ctx context.Context, point *peerpb.RestorePoint,
) (_ *peerpb.StageRestoreResponse, err error) {
	defer ContainPanic(&err)
	if err := s.slot.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.slot.Release(1)
	path := s.GetStagedPath(point)
	if err := s.stageStore(ctx, point, path); err != nil {
		return nil, err
	}
	store, err := s.Engine.Open(path)
	if err != nil {
		return nil, err
	}
	view := store.NewView()
	response, err := describeStagedStore(ctx, view)
	view.Close()
	return response, errors.Join(err, store.Close())
}

func describeStagedStore(ctx context.Context, reader kv.Reader) (*peerpb.StageRestoreResponse, error) {
	state, readErr := kv.ReadKeyspaces(reader, cell.OwnershipKeyspaces)
	settings, parseErr := cell.ParseSettings(state)
	if err := errors.Join(readErr, parseErr); err != nil {
		return nil, err
	}
	response := &peerpb.StageRestoreResponse{State: state}
	restores, err := listOwnAndInheritedRestores(ctx, reader, settings.Retention)
	for _, restore := range restores {
		response.UnfinishedRestores = append(response.UnfinishedRestores, DescribeRestore(restore))
	}
	if err != nil {
		return nil, err
	}
	replica, err := cell.ParseReplicaState(state, 0)
	if err != nil {
		return nil, err
	}
	findOwned := func(start routing.Position) (routing.Span, bool) {
		if record := replica.FindOwned(start); record != nil {
			return record.Span, true
		}
		return routing.Span{}, false
	}
	response.Partitions, err = index.DescribeStagedPartitions(reader, findOwned)
	return response, err
}

func (s *Stager) stageStore(ctx context.Context, point *peerpb.RestorePoint, path string) error {
	fs := s.FS
	if _, err := fs.Stat(path); err == nil {
		return nil
	}
	region, err := s.OpenRegion(point.BackupUrl, point.RegionId)
	if err != nil {
		return err
	}
	defer region.Close()
	parent := s.newTemporaryPath()
	defer s.removeDirectory(parent)
	storePath := fs.PathJoin(parent, "store")
	store, err := s.buildBaseStore(ctx, region, point, storePath)
	if err != nil {
		return err
	}
	for i := 0; err == nil && i < len(point.EarlierCopies); i++ {
		err = s.addEarlierCopy(ctx, region, store, point.EarlierCopies[i])
	}
	if err := errors.Join(err, store.Flush(), store.Close()); err != nil {
		return err
	}
	time.AfterFunc(stagedStoreLifetime, func() { s.removeDirectory(path) })
	return fs.Rename(storePath, path)
}

// findChainTo returns the chain that ends at point.
func (r *Region) findChainTo(ctx context.Context, point *peerpb.RestorePoint) (Chain, error) {
	snapshot, err := parseSnapshotName(point.GetSnapshot())
	if err != nil {
		return Chain{}, fmt.Errorf("snapshot name %q: %w", point.GetSnapshot(), err)
	}
	isLast := func(segment SegmentName) bool { return segment.Index >= point.LastIndex }
	found, err := r.OpenCell(routing.CellID(point.CellId)).followLogUntil(ctx, snapshot, isLast)
	found.LastIndex = point.LastIndex
	return found, err
}

// buildBaseStore returns a new store at path with the state of point, without its earlier copies.
func (r Reader) buildBaseStore(
	ctx context.Context, region *Region, point *peerpb.RestorePoint, path string,
) (*storage.Store, error) {
	if point.Snapshot != "" || len(point.EarlierCopies) == 0 {
		source, err := region.findChainTo(ctx, point)
		if err != nil {
			return nil, err
		}
		return r.buildStore(ctx, source, path)
	}
	effects, err := cell.InitialEffects(routing.CellID(point.CellId), 0)
	if err := errors.Join(err, r.FS.MkdirAll(r.FS.PathDir(path), 0o750)); err != nil {
		return nil, err
	}
	store, err := r.Engine.Open(path)
	if err != nil {
		return nil, err
	}
	if err := store.Apply(1, 1, effects); err != nil {
		return nil, errors.Join(err, store.Close())
	}
	return store, nil
}

// removeDirectory renames path first, so that no replica adopts a partly deleted store. The
// next process removes whatever remains.
func (r Reader) removeDirectory(path string) {
	renamed := r.newTemporaryPath()
	_ = r.FS.Rename(path, renamed)
	_ = r.FS.RemoveAll(renamed)
}

// buildStore returns a new store at path with the last state of source. It creates siblings of path too.
func (r Reader) buildStore(ctx context.Context, source Chain, path string) (*storage.Store, error) {
	files, err := source.ReadFileList(ctx, source.Snapshot)
	if err != nil {
		return nil, err
	}
	var snapshotSize int64
	for _, file := range files {
		snapshotSize += file.Size
	}
	if err := r.checkFreeSpace(snapshotSize + source.LogSize); err != nil {
		return nil, err
	}
	checkpointPath := path + ".checkpoint"
	download := func(ctx context.Context, _ int, file *peerpb.BackupSnapshot_File) error {
		return r.downloadFile(ctx, source.CellBackup, file, checkpointPath)
	}
	if err := concurrent.ForEach(ctx, MaxConcurrentRequests, files, download); err != nil {
		return nil, err
	}
	if err := r.Engine.InstallCheckpoint(checkpointPath, path); err != nil {
		return nil, err
	}
	store, err := r.Engine.Open(path)
	if err != nil {
		return nil, err
	}
	// A new incarnation compares no term with those of earlier ones.
	_, term := store.Applied()
	err = source.ScanEntries(ctx, func(entry Position, effects kv.Batch) error {
		err := source.readTables(ctx, entry, effects, func(encoded []byte) error {
			_, err := store.Tables().Write(ctx, encoded)
			return err
		})
		if err != nil {
			return err
		}
		return store.Apply(entry.Index, term, effects)
	})
	if err != nil {
		return nil, errors.Join(err, store.Close())
	}
	return store, nil
}
