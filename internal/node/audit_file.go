package node

import (
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vokara/cellindex/internal/base/atomicfile"
)

// auditReserveSize holds thousands of calls, which are refused without their record.
const auditReserveSize = 4 << 20

func (n *Node) openAuditOutput() (io.Writer, error) {
	if n.config.AuditOutput != nil {
		return n.config.AuditOutput, nil
	}
	var file vfs.File
	err := atomicfile.UsePathOrSpare(n.directory.Path("audit.log"), func(path string) (err error) {
		file, err = n.config.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		return err
	})
	if err != nil {
		return nil, err
	}
	n.closeOnExit(file)
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	output := &reservingAppender{file, info.Size()}
	output.reserveSpace()
	return output, nil
}

// reservingAppender keeps space allocated after the end of file, so that commands work on a full disk.
type reservingAppender struct {
	file vfs.File
	size int64
}

func (a *reservingAppender) Write(data []byte) (int, error) {
	writtenSize, err := a.file.WriteAt(data, a.size)
	a.size += int64(writtenSize)
	a.reserveSpace()
	return writtenSize, err
}

// reserveSpace ignores a failure, after which a write uses the earlier reserve, or fails.
func (a *reservingAppender) reserveSpace() { _ = a.file.Preallocate(a.size, auditReserveSize) }
