package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/cespare/xxhash/v2"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/storage/blob"
)

var errDownloadsDiffer = errors.New("two downloads differ, so one was corrupted in transit; try again")

// digestingReader counts and hashes the bytes that it has returned.
type digestingReader struct {
	source io.Reader
	size   int64
	hash   *xxhash.Digest
}

func (r *digestingReader) Read(buffer []byte) (int, error) {
	size, err := r.source.Read(buffer)
	r.size += int64(size)
	_, _ = r.hash.Write(buffer[:size])
	return size, err
}

// readBlob reports an absent blob as damaged, because callers have its name from a listing or a reference.
// consume may return ErrDamaged once it has read all of the content. After a download that was cut or corrupted,
// it is called again with the whole content.
//
// Invariant: the result wraps ErrDamaged only if a listing agrees with the response, and a second download with
// its content. The page of a proxy, with any status, and a corrupted download are failures of the store.
func (d Directory) readBlob(ctx context.Context, name string, consume func(io.Reader) error) error {
	return retryTransfer(ctx, func() error {
		var response *digestingReader
		err := d.downloadBlob(ctx, name, func(content io.Reader) error {
			response = &digestingReader{source: content, hash: xxhash.New()}
			return consume(response)
		})
		if response == nil || !errors.Is(err, ErrDamaged) {
			return err
		}
		return cmp.Or(d.confirmResponse(ctx, name, response), err)
	})
}

// downloadBlob is one attempt of readBlob, without the confirmation of damage that consume finds.
func (d Directory) downloadBlob(ctx context.Context, name string, consume func(io.Reader) error) error {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	content, err := d.store.Get(ctx, d.getPath(name))
	if err = omitCancellationCause(ctx, err); errors.Is(err, fs.ErrNotExist) {
		if _, err := d.findListedSize(ctx, name); err != nil {
			return err
		}
		return fmt.Errorf("read %s: the store lists it, but the response is \"not found\"", d.getPath(name))
	}
	if err != nil {
		return err
	}
	defer content.Close()
	if err = omitCancellationCause(ctx, consume(content)); err == nil || errors.Is(err, ErrDamaged) {
		return err
	}
	return fmt.Errorf("read %s: %w", d.getPath(name), err)
}

// confirmResponse returns nil if a listing shows the size of response, and a second download has its hash.
func (d Directory) confirmResponse(ctx context.Context, name string, response *digestingReader) error {
	switch listedSize, err := d.findListedSize(ctx, name); {
	case err != nil:
		return err
	case listedSize != response.size:
		return fmt.Errorf("read %s: %w: the response has %d bytes, expected %d",
			d.getPath(name), blob.ErrInterrupted, response.size, listedSize)
	}
	return d.downloadBlob(ctx, name, func(content io.Reader) error {
		hash := xxhash.New()
		if _, err := io.Copy(hash, content); err != nil || hash.Sum64() == response.hash.Sum64() {
			return err
		}
		return errDownloadsDiffer
	})
}

// findListedSize returns ErrDamaged if a listing lacks the blob.
func (d Directory) findListedSize(ctx context.Context, name string) (int64, error) {
	var firstPage Listing
	err := d.scanPages(ctx, name[:len(name)-1], func(page []blob.Entry) error {
		firstPage = page
		return kv.ErrStopScan
	})
	if err != nil {
		return 0, err
	}
	index, found := firstPage.findIndex(name)
	if !found {
		return 0, d.newDamageError(name, "it is absent")
	}
	return firstPage[index].Size, nil
}

// readBytes is readBlob for content that fits in memory. consume must have no effect if it returns ErrDamaged.
func (d Directory) readBytes(ctx context.Context, name string, consume func([]byte) error) error {
	return d.readBlob(ctx, name, func(content io.Reader) error {
		encoded, err := io.ReadAll(content)
		if err != nil {
			return err
		}
		return consume(encoded)
	})
}

func (d Directory) readMessage(ctx context.Context, name string, stored message) error {
	return d.readBytes(ctx, name, func(encoded []byte) error {
		err := decodeMessage(encoded, stored)
		if err == nil || errors.Is(err, errUnknownFormat) {
			return err
		}
		return d.newDamageError(name, "%v", err)
	})
}
