package shipping

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/grpc"

	"github.com/vokara/cellindex/internal/base/peerpb"
)

// idleTimeout frees the slot that a silent source holds.
const idleTimeout = 15 * time.Second

// defaultProgressInterval is the time between two calls of reportProgress for one file.
const defaultProgressInterval = 2 * time.Second

var (
	errSourceIdle       = fmt.Errorf("the source sent nothing for %v", idleTimeout)
	errChecksumMismatch = errors.New("the copy differs from its source")
)

// Fetch copies file from a share of the node at address to path, unless path exists.
// The file appears at path complete and synced; the caller syncs the directory.
//
// After an error, path + PartialSuffix may remain, and the next Fetch continues it,
// also from another source. Fetches to one path must not overlap. The error has
// codes.NotFound if the source lacks the share or the file.
func (s *Service) Fetch(ctx context.Context, address, share string, file File, path string) error {
	if _, err := s.fs.Stat(path); err == nil {
		return nil
	}
	if err := s.fetchSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.fetchSlots.Release(1)
	request := &peerpb.ReadFileRequest{Share: share, Name: file.Name, Size: file.Size, Checksum: file.Checksum}
	err := s.resumeFile(ctx, address, request, path, file)
	if errors.Is(err, errChecksumMismatch) {
		// A power loss can leave any content in the unsynced part of a file.
		if err := s.fs.Remove(path + PartialSuffix); err != nil {
			return err
		}
		err = s.resumeFile(ctx, address, request, path, file)
	}
	if err != nil {
		return fmt.Errorf("fetch file %s from %s: %w", file.Name, address, err)
	}
	return nil
}

func (s *Service) resumeFile(
	ctx context.Context, address string, request *peerpb.ReadFileRequest, path string, file File,
) error {
	return completeFile(s.fs, path, func(output *partialFile) error {
		if err := output.keepContent(request.Size); err != nil {
			return err
		}
		request.Offset = output.size
		ctx, cancel := context.WithCancelCause(ctx)
		defer cancel(nil)
		idleTimer := time.AfterFunc(idleTimeout, func() { cancel(errSourceIdle) })
		defer idleTimer.Stop()
		if err := s.receiveChunks(ctx, address, request, output, idleTimer, file); err != nil {
			return cmp.Or(context.Cause(ctx), err)
		}
		return nil
	})
}

func (s *Service) receiveChunks(
	ctx context.Context, address string, request *peerpb.ReadFileRequest,
	output *partialFile, idleTimer *time.Timer, file File,
) error {
	connection, err := s.pool.Get(address)
	if err != nil {
		return err
	}
	client := peerpb.NewShippingServiceClient(connection)
	stream, err := client.ReadFile(ctx, request, grpc.ForceCodecV2(newChunkCodec()))
	if err != nil {
		return err
	}
	var chunk peerpb.FileChunk
	for reportTime := time.Now(); output.size < request.Size; {
		idleTimer.Reset(idleTimeout)
		if time.Since(reportTime) >= s.progressInterval {
			reportProgress(ctx, client, request)
			reportTime = time.Now()
		}
		if err := stream.RecvMsg(&chunk); err != nil {
			return err
		}
		idleTimer.Stop()
		if err := s.incomingBandwidth.waitForBytes(ctx, file.Class, len(chunk.Data)); err != nil {
			return err
		}
		if err := output.appendData(ctx, chunk.Data); err != nil {
			return err
		}
		if file.ReceivedBytes != nil {
			file.ReceivedBytes.Add(uint64(len(chunk.Data)))
		}
		if output.checksum != chunk.PrefixChecksum {
			return fmt.Errorf("%w: its first %d bytes have checksum %#x, expected %#x",
				errChecksumMismatch, output.size, output.checksum, chunk.PrefixChecksum)
		}
	}
	return nil
}

// reportProgress makes the source read one byte of the file and send nothing. A source takes its reads for the
// receiver's progress, but a slow receiver can spend longer than the source's timeout on the chunks in its buffers.
func reportProgress(ctx context.Context, client peerpb.ShippingServiceClient, file *peerpb.ReadFileRequest) {
	stream, err := client.ReadFile(ctx, &peerpb.ReadFileRequest{Share: file.Share, Name: file.Name, Size: 1, Offset: 1})
	if err == nil {
		_, _ = stream.Recv() // The stream of the chunks reports any lasting error.
	}
}
