package directio

import (
	"bytes"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/vokara/cellindex/internal/base/scheduling"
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

// writeThroughQueue writes data to each of files concurrently, and returns the results.
func writeThroughQueue(t *testing.T, data []byte, files ...*File) (errs []error) {
	loop, err := scheduling.NewPollingLoop()
	require.NoError(t, err)
	defer loop.Close()
	queue, err := NewQueue(loop)
	require.NoError(t, err)
	defer queue.Close()
	results := make(chan error, len(files))
	for _, file := range files {
		queue.StartWrite(file, func(err error) { results <- err }, 0, data)
	}
	for range files {
		errs = append(errs, <-results)
	}
	return errs
}

func TestQueue_CompletesMoreWritesThanItsDepth(t *testing.T) {
	data, files := bytes.Repeat([]byte("x"), BlockSize), make([]*File, queueDepth+2)
	for i := range files {
		files[i] = openEmptyFile(t)
	}
	require.Equal(t, make([]error, len(files)), writeThroughQueue(t, data, files...))
	for _, file := range files {
		actual, err := os.ReadFile(file.file.Name())
		require.NoError(t, err)
		require.Equal(t, data, actual)
	}
}

func TestQueue_ReportsAFailedWrite(t *testing.T) {
	reader, err := OpenReader(openEmptyFile(t).file.Name())
	require.NoError(t, err)
	defer reader.Close()
	readOnly := &File{Reader: *reader, write: writeDurably}
	require.ErrorIs(t, writeThroughQueue(t, []byte("record"), readOnly)[0], unix.EBADF)

	// A disk reports its errors in the result of an accepted request.
	require.ErrorIs(t, new(Queue).finishWrite(&pendingWrite{file: readOnly}, -int64(unix.EIO)), unix.EIO)
}

func TestQueue_DoesNotBypassAnInterceptor(t *testing.T) {
	file := openEmptyFile(t)
	file.isIntercepted, file.write = true, func(*os.File, []byte, int64) error { return unix.ENOSPC }
	require.Equal(t, []error{unix.ENOSPC}, writeThroughQueue(t, []byte("record"), file))
}
