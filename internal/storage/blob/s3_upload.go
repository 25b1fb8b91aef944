package blob

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/minio/minio-go/v7"
)

var errNotStored = errors.New("the response has status 200, but the store lacks the content")

func computeMD5(content io.Reader, size int64) ([]byte, error) {
	hash := md5.New()
	_, err := io.CopyN(hash, content, size)
	return hash.Sum(nil), err
}

func isETagOfMD5(etag string, checksum []byte) bool {
	return strings.EqualFold(etag, hex.EncodeToString(checksum))
}

// confirmUpload follows a response whose etag is not the MD5 checksum of the content. That comes from a bucket
// with SSE-KMS, through a proxy that removes ETags, or from a proxy that has answered in place of the store.
func (s bucketStore) confirmUpload(ctx context.Context, path string, size int64, checksum []byte, etag string) error {
	var listed minio.ObjectInfo
	options := minio.ListObjectsOptions{Prefix: s.prefix + path, Recursive: true, MaxKeys: 1}
	for listed = range s.client.ListObjectsIter(ctx, s.bucket, options) {
		break
	}
	switch listedETag := strings.Trim(listed.ETag, `"`); {
	case listed.Err != nil || ctx.Err() != nil:
		return fmt.Errorf("confirm by a listing: %w", cmp.Or(listed.Err, ctx.Err()))
	case listed.Key != options.Prefix || listed.Size != size:
		return errNotStored
	case size == 0 || isETagOfMD5(listedETag, checksum) || (etag != "" && listedETag == etag):
		return nil
	}
	// The listed blob can be an earlier one of the same size.
	content, err := s.Get(ctx, path)
	if err != nil {
		return err
	}
	defer content.Close()
	if storedChecksum, err := computeMD5(content, size); err != nil || bytes.Equal(storedChecksum, checksum) {
		return err
	}
	return errNotStored
}
