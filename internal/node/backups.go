package node

import (
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/atomicfile"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell/backup"
	"github.com/vokara/cellindex/internal/cell/backup/bucketrestore"
	"github.com/vokara/cellindex/internal/cell/backup/upload"
	"github.com/vokara/cellindex/internal/control"
)

// backupServices implements peerpb.CellBackupServiceServer.
type backupServices struct {
	*bucketrestore.Service
	*backup.Stager
}

func (n *Node) openBackups() (err error) {
	var stagingPath string
	err = atomicfile.UsePathOrSpare(n.directory.Path("restore"), func(path string) error {
		stagingPath = path
		return n.config.FS.RemoveAll(path)
	})
	if err != nil {
		return err
	}
	reader := backup.Reader{
		FS: n.config.FS, Engine: n.engine, Directory: stagingPath,
		GetDiskReport: n.disk.GetReport, WrapStore: n.config.WrapBackupStore,
	}
	uploads := upload.NewService(upload.Config{
		Reader:        reader,
		GetRegionID:   n.directory.RegionID,
		GetMapVersion: func() routing.Version { return routing.ParseVersion(n.getMapVersion()) },
		GetFence:      func(id routing.CellID) uint64 { return n.fences.GetIncarnation(id) },
		Pool:          n.pool,
		WallClock:     n.config.WallClock,
		Logger:        n.config.Logger,

		FindMedianTime: func(own time.Time) time.Time { return n.peerClocks.FindMedianTime(own) },
	})
	n.backups.Service = &bucketrestore.Service{Service: uploads}
	n.backups.Stager, err = backup.NewStager(reader)
	commands := control.BackupService{
		Service: n.control.Backups, Controller: n.control, Backups: reader, NodeContext: n.ctx,
	}
	cellindexv1.RegisterBackupServiceServer(n.server.GRPC(), commands)
	peerpb.RegisterCellBackupServiceServer(n.server.GRPC(), n.backups)
	n.mapBackup.Service, n.mapBackup.Backups, n.mapBackup.Logger = n.control.Backups, reader, n.config.Logger
	n.runInBackground(n.mapBackup.Run)
	n.runInBackground(n.mapBackup.RunRemovedCellChecks)
	return err
}
