package replicahost

import (
	"context"
	"crypto/rand"
	"errors"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/scheduling"
	"github.com/vokara/cellindex/internal/storage"
	"github.com/vokara/cellindex/internal/storage/shipping"
)

// concurrentFileCount keeps the network busy while one file is synced and verified.
const concurrentFileCount = 2

func getWorkClass(header *peerpb.SnapshotHeader) scheduling.WorkClass {
	if header.GetIsFullyReplicated() {
		return scheduling.MaintenanceWork
	}
	return scheduling.RepairWork
}

// shareFiles lists the checkpoint's files in offer, and lets the receiver fetch them until release is called.
func (s *snapshotSender) shareFiles(
	offer *peerpb.SnapshotOffer, checkpoint *storage.Checkpoint,
) (release func(), err error) {
	offer.Files = &peerpb.SnapshotFiles{
		Address:  s.source.host.config.Self.Address,
		Share:    rand.Text(),
		SourceId: s.source.getManifest().ReplicaId,
		StoreId:  s.source.snapshots.storeID,
	}
	fs := s.source.host.config.Directory.FS()
	for _, name := range checkpoint.FileNames() {
		info, err := fs.Stat(fs.PathJoin(checkpoint.Directory(), name))
		if err != nil {
			return nil, err
		}
		offer.Files.Files = append(offer.Files.Files, &peerpb.SnapshotFiles_File{Name: name, Size: info.Size()})
	}
	share := shipping.Share{
		Directory: checkpoint.Directory(), BypassPageCache: true,
		Class: getWorkClass(offer.Header), ObserveRead: s.observeRead,
	}
	return s.source.host.config.Shipping.Share(offer.Files.Share, share), nil
}

func (s *snapshotSender) observeRead(err error) {
	s.watchdog.Reset(snapshotIdleTimeout)
	s.reportProgress()
	if storage.IsDamage(err) {
		s.cancel(err)
	}
}

// receiveFiles ends the replica's run if it succeeds. The next run opens the new store.
func (i *instance) receiveFiles(
	ctx context.Context, header *peerpb.SnapshotHeader, source *peerpb.SnapshotFiles,
) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(i.ctx, cancel)()
	var names []string
	for _, file := range source.Files {
		names = append(names, file.Name)
	}
	if previousID := i.snapshots.sourceID.Swap(source.SourceId); previousID != source.SourceId {
		i.logger.Info("receiving a snapshot", "source", source.Address)
	}
	var incoming *storage.IncomingCheckpoint
	err := context.Canceled
	i.useStore(func(store *storage.Store) {
		incoming, err = store.ReceiveCheckpoint(header.Term, source.StoreId, names)
	})
	if err == nil {
		err = i.fetchFiles(ctx, source, incoming, getWorkClass(header))
	}
	if err == nil {
		err = i.replica.InstallSnapshot(ctx, header, incoming)
	}
	if errors.Is(err, storage.ErrDamagedAtSource) {
		return status.Error(codes.DataLoss, err.Error())
	}
	return err
}

func (i *instance) fetchFiles(
	ctx context.Context, source *peerpb.SnapshotFiles, incoming *storage.IncomingCheckpoint, class scheduling.WorkClass,
) error {
	fetches, ctx := errgroup.WithContext(ctx)
	fetches.SetLimit(concurrentFileCount)
	for _, file := range source.Files {
		fetches.Go(func() error {
			return incoming.AddFile(file.Name, func(path string) error {
				if err := i.checkStoreWritable(); err != nil {
					return err
				}
				shipped := shipping.File{
					Name: file.Name, Size: file.Size, Class: class, ReceivedBytes: &i.snapshots.receivedBytes,
				}
				return i.host.config.Shipping.Fetch(ctx, source.Address, source.Share, shipped, path)
			})
		})
	}
	return fetches.Wait()
}
