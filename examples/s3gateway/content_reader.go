package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// openContent opens the first file at once, because a failure after the response's
// headers can only close the connection.
func (g *gateway) openContent(ctx context.Context, version objectVersion, offset, length int64) (io.ReadCloser, error) {
	if length == 0 {
		return http.NoBody, nil
	}
	parts, err := g.fetchParts(ctx, version, offset, offset+length)
	if err != nil {
		return nil, err
	}
	reader := owner{g.getAccount(ctx), version.bucket, version.Key}
	file, err := g.blobs.openBlob(string(parts[0].Location), reader)
	switch {
	case errors.Is(err, errForeignLocation) || errors.Is(err, fs.ErrNotExist):
		return nil, newInvalidObjectState(version.Key, parts[0].Location, "is not in this gateway's data directory")
	case errors.Is(err, errOtherOwner):
		return nil, newInvalidObjectState(version.Key, parts[0].Location,
			"belongs to another key; after an import, start the gateway with --relabel")
	case err != nil:
		return nil, err
	}
	return &contentReader{
		blobs: g.blobs, reader: reader, parts: parts, offset: offset, end: offset + length, file: file,
	}, nil
}

func newInvalidObjectState(key string, location []byte, cause string) error {
	return newS3Error("InvalidObjectState", http.StatusForbidden,
		"key %q has location %q, which %s", key, location, cause)
}

// fetchParts returns the parts that hold the bytes [offset, end) of version.
func (g *gateway) fetchParts(
	ctx context.Context,
	version objectVersion,
	offset, end int64,
) (parts []*cellindexv1.Part, _ error) {
	if version.PartCount == 0 {
		return []*cellindexv1.Part{{Location: version.Location, Size: version.Size}}, nil
	}
	for offset < end {
		response, err := callIndex(ctx, g.index.GetObject, &cellindexv1.GetObjectRequest{
			Account: g.getAccount(ctx), Bucket: version.bucket, Key: version.Key, VersionId: version.VersionId,
			IfMatch: version.Etag, Range: &cellindexv1.ByteRange{Offset: offset, Length: end - offset},
		})
		if len(response.GetParts()) == 0 {
			// The version may have been replaced since it was read, which a retry resolves.
			return nil, convertError(cellindexv1.Errorf(
				cellindexv1.Error_UNAVAILABLE,
				"read parts at offset %d: %v",
				offset,
				err,
			))
		}
		parts = append(parts, response.Parts...)
		last := parts[len(parts)-1]
		offset = last.Offset + last.Size
	}
	return parts, nil
}

// contentReader reads the bytes [offset, end) of an object, with one file open
// at a time. Locations are never reused, so a download that outlasts the garbage
// grace period can fail but cannot return another object's bytes.
type contentReader struct {
	blobs       blobStore
	reader      owner
	parts       []*cellindexv1.Part
	offset, end int64
	// file belongs to parts[0], or is nil.
	file *os.File
}

func (r *contentReader) Read(buffer []byte) (count int, err error) {
	if r.offset == r.end {
		return 0, io.EOF
	}
	part := r.parts[0]
	if r.file == nil {
		if r.file, err = r.blobs.openBlob(string(part.Location), r.reader); err != nil {
			return 0, err
		}
	}
	partEnd := min(part.Offset+part.Size, r.end)
	count, err = r.file.ReadAt(buffer[:min(int64(len(buffer)), partEnd-r.offset)], r.offset-part.Offset)
	r.offset += int64(count)
	if r.offset == partEnd {
		r.parts = r.parts[1:]
		return count, r.Close()
	}
	if errors.Is(err, io.EOF) {
		err = fmt.Errorf("blob %s has fewer than %d bytes", part.Location, part.Size)
	}
	return count, err
}

func (r *contentReader) Close() (err error) {
	if r.file != nil {
		r.file, err = nil, r.file.Close()
	}
	return err
}
