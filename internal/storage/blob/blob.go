// Package blob stores named byte strings in a directory or an S3-compatible bucket.
package blob

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
)

// Store is safe for concurrent use. Its paths are relative and separated by slashes.
type Store interface {
	// Put atomically and durably replaces a blob by the size bytes of content.
	Put(ctx context.Context, path string, content io.Reader, size int64) error
	// Get returns an error that wraps fs.ErrNotExist if there is no such blob.
	Get(ctx context.Context, path string) (io.ReadCloser, error)
	// List returns the sorted names of the blobs and subdirectories in directory that
	// sort after startAfter. An absent directory is empty.
	List(ctx context.Context, directory, startAfter string) ([]string, error)
	// Delete ignores an absent blob.
	Delete(ctx context.Context, path string) error
	// Prepare creates the root of a directory store, and checks that a bucket exists. Put
	// does not create the root, so that it fails while a file system is not mounted.
	Prepare(ctx context.Context) error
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
