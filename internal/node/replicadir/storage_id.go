package replicadir

import (
	"github.com/vokara/cellindex/internal/storage/fileid"
	"github.com/vokara/cellindex/internal/storage/raftlog"
)

func (d Directory) getMarkerPath() string { return d.FS.PathJoin(d.Path, logName, raftlog.MarkerName) }

// ComputeStorageID returns an ID that differs for a copy of the files.
func (d Directory) ComputeStorageID() uint64 { return fileid.ComputeID(d.FS, d.getMarkerPath()) }

// CreateStorageID is ComputeStorageID for a manifest. A later overwrite of the files changes the ID too.
func (d Directory) CreateStorageID() (uint64, error) {
	err := fileid.ReserveBlocks(d.FS, d.getMarkerPath())
	return d.ComputeStorageID(), err
}

// IsModifiedBeforeCreation reports whether the file times reveal a copy.
func (d Directory) IsModifiedBeforeCreation() bool {
	return fileid.IsModifiedBeforeCreation(d.FS, d.getMarkerPath())
}
