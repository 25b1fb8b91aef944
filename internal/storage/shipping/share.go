package shipping

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/scheduling"
	"github.com/vokara/cellindex/internal/storage/scrubio"
)

// Share is a directory whose files other nodes may fetch.
type Share struct {
	Directory string
	// BypassPageCache suits files that were not just written. Caching them would
	// evict the pages that calls need.
	BypassPageCache bool
	// Class is charged for sending the files.
	Class scheduling.WorkClass
	// ReportDamage, unless it is nil, gets an error that wraps kv.ErrCorruption when a
	// file differs from the size or checksum that a receiver expects.
	ReportDamage func(error)
	// ObserveRead, unless it is nil, gets the result of reading each chunk.
	ObserveRead func(error)
}

// Share offers a directory until release is called. No other share may have the same name.
func (s *Service) Share(name string, share Share) (release func()) {
	s.shares.Store(name, &share)
	return func() { s.shares.Delete(name) }
}

// ReadFile implements peerpb.ShippingServiceServer.
func (s *Service) ReadFile(request *peerpb.ReadFileRequest, stream peerpb.ShippingService_ReadFileServer) error {
	share := s.shares.Load(request.Share)
	if share == nil {
		return status.Errorf(codes.NotFound, "the node has no share %q", request.Share)
	}
	if !filepath.IsLocal(request.Name) {
		return status.Errorf(codes.InvalidArgument, "file name %q is outside share %q", request.Name, request.Share)
	}
	err := s.sendFile(share, request, stream)
	switch {
	case errors.Is(err, os.ErrNotExist):
		return status.Errorf(codes.NotFound, "share %q has no file %q", request.Share, request.Name)
	case errors.Is(err, kv.ErrCorruption):
		if share.ReportDamage != nil {
			share.ReportDamage(err)
		}
		return status.Error(codes.DataLoss, err.Error())
	default:
		return err
	}
}

type sharedFile interface {
	io.ReaderAt
	io.Closer
}

func (s *Service) openFile(ctx context.Context, share *Share, name string) (sharedFile, error) {
	path := s.fs.PathJoin(share.Directory, name)
	if share.BypassPageCache {
		return scrubio.Open(ctx, s.fs, path, nil)
	}
	return s.fs.Open(path)
}

// sendFile also reads the bytes before request.Offset, for their checksum.
func (s *Service) sendFile(
	share *Share, request *peerpb.ReadFileRequest, stream peerpb.ShippingService_ReadFileServer,
) error {
	ctx := stream.Context()
	file, err := s.openFile(ctx, share, request.Name)
	if err != nil {
		return err
	}
	defer file.Close()
	buffer := make([]byte, chunkSize)
	var checksum uint32
	for offset := int64(0); offset < request.Size; offset += chunkSize {
		end := min(offset+chunkSize, request.Size)
		data := buffer[:end-offset]
		err := s.readChunk(ctx, file, data, offset)
		if share.ObserveRead != nil {
			share.ObserveRead(err)
		}
		if err != nil {
			return fmt.Errorf("read file %s: %w", request.Name, err)
		}
		checksum = crc32.Update(checksum, checksumTable, data)
		if end == request.Size && request.Checksum != 0 && checksum != request.Checksum {
			return fmt.Errorf("%w: file %s has checksum %#x, expected %#x",
				kv.ErrCorruption, request.Name, checksum, request.Checksum)
		}
		if end <= request.Offset {
			continue
		}
		data = data[max(request.Offset-offset, 0):]
		if err := s.outgoingBandwidth.waitForBytes(ctx, share.Class, len(data)); err != nil {
			return err
		}
		if err := stream.Send(&peerpb.FileChunk{Data: data, PrefixChecksum: checksum}); err != nil {
			return err
		}
	}
	return nil
}

// readChunk holds a slot only while it reads, so that a stalled receiver delays no other.
func (s *Service) readChunk(ctx context.Context, file io.ReaderAt, data []byte, offset int64) error {
	if err := s.readSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.readSlots.Release(1)
	switch size, err := file.ReadAt(data, offset); {
	case size == len(data):
		return nil
	case errors.Is(err, io.EOF):
		return fmt.Errorf("%w: it has at most %d bytes, expected at least %d",
			kv.ErrCorruption, offset+int64(size), offset+int64(len(data)))
	default:
		return err
	}
}
