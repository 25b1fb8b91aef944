package blob

import (
	"bytes"
	"context"
	"crypto/md5"
	"encoding/hex"
	"errors"
	"io"
	"strings"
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
	listed, err := s.findListedObject(ctx, path)
	switch listedETag := strings.Trim(listed.ETag, `"`); {
	case err != nil:
		return err
	case listed.Key == "" || listed.Size != size:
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
