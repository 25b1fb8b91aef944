package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/storage/blob"
)

// countingReader counts the bytes that it has returned.
type countingReader struct {
	source io.Reader
	size   int64
}

func (r *countingReader) Read(buffer []byte) (int, error) {
	size, err := r.source.Read(buffer)
	r.size += int64(size)
	return size, err
}

// readBlob reports an absent blob as damaged, because callers have its name from a listing or a reference.
// consume may return ErrDamaged once it has read all of the content.
//
// Invariant: the result wraps ErrDamaged only if a listing agrees with the response. The page of a proxy,
// with any status, is a failure of the store.
func (d directory) readBlob(ctx context.Context, name string, consume func(io.Reader) error) error {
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
	counted := &countingReader{source: content}
	switch err := omitCancellationCause(ctx, consume(counted)); {
	case errors.Is(err, ErrDamaged):
		return d.confirmDamage(ctx, name, counted.size, err)
	case err != nil:
		return fmt.Errorf("read %s: %w", d.getPath(name), err)
	default:
		return nil
	}
}

// confirmDamage returns damage if the blob has the size of the response in which it was found.
func (d directory) confirmDamage(ctx context.Context, name string, responseSize int64, damage error) error {
	switch listedSize, err := d.findListedSize(ctx, name); {
	case err != nil:
		return err
	case listedSize != responseSize:
		return fmt.Errorf("read %s: the response has %d bytes, expected %d", d.getPath(name), responseSize, listedSize)
	default:
		return damage
	}
}

// findListedSize returns ErrDamaged if a listing lacks the blob.
func (d directory) findListedSize(ctx context.Context, name string) (int64, error) {
	var firstPage listing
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

// readBytes is readBlob for content that fits in memory.
func (d directory) readBytes(ctx context.Context, name string, consume func([]byte) error) error {
	return d.readBlob(ctx, name, func(content io.Reader) error {
		encoded, err := io.ReadAll(content)
		if err != nil {
			return err
		}
		return consume(encoded)
	})
}

func (d directory) readMessage(ctx context.Context, name string, stored message) error {
	return d.readBytes(ctx, name, func(encoded []byte) error {
		err := decodeMessage(encoded, stored)
		if err == nil || errors.Is(err, errUnknownFormat) {
			return err
		}
		return d.newDamageError(name, "%v", err)
	})
}
