package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/storage/faultfs"
)

func TestDownloadStopsBeforeTheDiskReserve(t *testing.T) {
	fs := faultfs.New(1)
	usage, err := fs.GetDiskUsage("/")
	require.NoError(t, err)
	report := &peerpb.DiskReport{TotalBytes: usage.TotalBytes, ReserveBytes: usage.TotalBytes / 2}
	reader := Reader{FS: fs, Directory: "/restore", GetDiskReport: func() *peerpb.DiskReport { return report }}
	require.NoError(t, reader.checkFreeSpace(int64(usage.TotalBytes/4)))

	file := &peerpb.BackupSnapshot_File{Size: int64(usage.TotalBytes / 2)}
	require.ErrorContains(t, reader.downloadFile(t.Context(), CellBackup{}, file, "/restore/a"), "too little space")
	fs.SetFull(true) // The report is now outdated.
	require.ErrorContains(t, reader.checkFreeSpace(1), "too little space")
}
