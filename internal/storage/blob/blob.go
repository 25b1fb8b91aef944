// Package blob stores named byte strings in a directory or an S3-compatible bucket.
package blob

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
)

// PageSize is the length of each page of a listing but the last, and of a response of S3.
const PageSize = 1000

// ErrInterrupted is wrapped by the error for a response that ended early. Repeating the call can succeed.
var ErrInterrupted = errors.New("the transfer was interrupted")

// Entry is a blob or a subdirectory. A subdirectory has the Size 0, and its Name ends with a slash, so that
// the order of names is that of S3.
type Entry struct {
	Name string
	Size int64
}

// Store is safe for concurrent use. Its paths are relative and separated by slashes.
type Store interface {
	// Put atomically and durably replaces a blob. It fails if content is damaged in transit.
	Put(ctx context.Context, path string, content Content) error
	// Get returns an error that wraps fs.ErrNotExist if there is no such blob. Reads fail once ctx ends.
	Get(ctx context.Context, path string) (io.ReadCloser, error)
	// List returns the first PageSize entries of directory whose names sort after startAfter.
	// An absent directory is empty.
	List(ctx context.Context, directory, startAfter string) ([]Entry, error)
	// ListTree is like List for all blobs below directory. Their names are paths relative to it.
	ListTree(ctx context.Context, directory, startAfter string) ([]Entry, error)
	// Delete removes a blob or an empty directory, and ignores an absent one.
	Delete(ctx context.Context, path string) error
	// Prepare creates the root of a directory store, and checks that a bucket exists. Put and
	// List require the root, so that they fail while its file system is not mounted.
	Prepare(ctx context.Context) error
	// OpenSubdirectory returns the store whose root is name. It shares this store's connections.
	OpenSubdirectory(name string) Store
	// Close releases idle connections.
	Close()
}

// Open returns the store at file:///DIRECTORY or s3://BUCKET/PREFIX. It performs no I/O.
func Open(location string) (Store, error) {
	parsed, err := url.Parse(location)
	switch {
	case err != nil:
		return nil, fmt.Errorf("invalid URL: %w", errors.Unwrap(err))
	case parsed.User != nil:
		return nil, errors.New("the URL has credentials, expected them in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	case parsed.Fragment != "":
		return nil, fmt.Errorf("the URL is %q, expected %%23 for each #", location)
	case parsed.Scheme == "file":
		return openDirectory(parsed)
	case parsed.Scheme == "s3":
		return openBucket(parsed)
	default:
		return nil, fmt.Errorf("the URL is %q, expected file:///DIRECTORY or s3://BUCKET/PREFIX", location)
	}
}
