package directio

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// Without O_DSYNC a write completes in the disk's volatile cache, which only a power loss reveals.
func TestFile_WritesToASynchronousDescriptor(t *testing.T) {
	file := openEmptyFile(t)
	var flags int
	file.write = func(target *os.File, _ []byte, _ int64) (err error) {
		flags, err = unix.FcntlInt(target.Fd(), unix.F_GETFL, 0)
		return err
	}
	require.NoError(t, file.WriteBlocks(0, []byte("record")))
	const expected = unix.O_DSYNC | unix.O_DIRECT
	require.Equal(t, expected, flags&expected)
}

func TestFile_WriteBlocksReportsAFailedWrite(t *testing.T) {
	file := openEmptyFile(t)
	reader, err := OpenReader(file.file.Name())
	require.NoError(t, err)
	defer reader.Close()
	readOnly := &File{Reader: *reader, write: writeDurably}
	require.ErrorIs(t, readOnly.WriteBlocks(0, []byte("record")), unix.EBADF)
}
