package backup

import (
	"context"
	"fmt"
	"io"
	"path"
	"time"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/storage/blob"
)

const (
	// A write may take writeTimeout plus the time of its content at minWriteBytesPerSecond.
	writeTimeout           = 10 * time.Second
	minWriteBytesPerSecond = 256 << 10
	// readTimeout applies to one blob or listing.
	readTimeout = 2 * time.Minute

	maxConcurrentRequests = 8
)

// directory is the blobs of one kind. Its calls have timeouts.
type directory struct {
	store blob.Store
	path  string
}

func (d directory) openSubdirectory(name string) directory {
	return directory{d.store, path.Join(d.path, name)}
}

func (d directory) writeBlob(ctx context.Context, name string, content blob.Content) error {
	ctx, cancel := context.WithTimeout(ctx, writeTimeout+time.Duration(content.Size/minWriteBytesPerSecond)*time.Second)
	defer cancel()
	return d.store.Put(ctx, path.Join(d.path, name), content)
}

func (d directory) writeMessage(ctx context.Context, name string, stored message) error {
	encoded, err := encodeMessage(stored)
	if err != nil {
		return err
	}
	return d.writeBlob(ctx, name, blob.NewContent(encoded))
}

func (d directory) readBlob(ctx context.Context, name string, consume func(io.Reader) error) error {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	content, err := d.store.Get(ctx, path.Join(d.path, name))
	if err != nil {
		return err
	}
	defer content.Close()
	if err := consume(content); err != nil {
		return fmt.Errorf("read %s: %w", path.Join(d.path, name), err)
	}
	return nil
}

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
	return d.readBytes(ctx, name, func(encoded []byte) error { return decodeMessage(encoded, stored) })
}

func (d directory) listNames(ctx context.Context, startAfter string) (names []string, _ error) {
	for {
		pageContext, cancel := context.WithTimeout(ctx, readTimeout)
		page, err := d.store.List(pageContext, d.path, startAfter)
		cancel()
		for _, entry := range page {
			names, startAfter = append(names, entry.Name), entry.Name
		}
		if err != nil || len(page) < blob.PageSize {
			return names, err
		}
	}
}

// listParsedNames omits the files of other programs, whose names do not parse.
func listParsedNames[Name fmt.Stringer](
	ctx context.Context, d directory, startAfter string, parse func(string) (Name, error),
) (names []Name, err error) {
	texts, err := d.listNames(ctx, startAfter)
	for _, text := range texts {
		if name, err := parse(text); err == nil && name.String() == text {
			names = append(names, name)
		}
	}
	return names, err
}

func (d directory) deleteBlobs(ctx context.Context, isExpired func(name string) bool) error {
	names, err := d.listNames(ctx, "")
	if err != nil {
		return err
	}
	return concurrent.ForEach(ctx, maxConcurrentRequests, names, func(ctx context.Context, _ int, name string) error {
		if !isExpired(name) {
			return nil
		}
		ctx, cancel := context.WithTimeout(ctx, writeTimeout)
		defer cancel()
		return d.store.Delete(ctx, path.Join(d.path, name))
	})
}

func (d directory) deleteBlobsBefore(ctx context.Context, firstKeptName string) error {
	return d.deleteBlobs(ctx, func(name string) bool { return name < firstKeptName })
}
