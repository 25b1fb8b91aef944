package blob

import (
	"cmp"
	"context"
	"encoding/base64"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"path"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"

	"github.com/vokara/cellindex/internal/base/redact"
)

const (
	defaultEndpoint = "https://s3.amazonaws.com"
	maxAttemptCount = 3
)

type bucketStore struct {
	client      *minio.Client
	transport   *http.Transport
	credentials *credentialSource
	bucket      string
	// prefix is empty or ends with a slash.
	prefix string
}

func openBucket(location *url.URL) (Store, error) {
	if err := s3utils.CheckValidBucketNameStrict(location.Host); err != nil {
		return nil, fmt.Errorf("bucket %q of the URL: %w", location.Host, err)
	}
	parameters, err := url.ParseQuery(location.RawQuery)
	if err != nil {
		return nil, fmt.Errorf("invalid URL: %w", err)
	}
	for name := range parameters {
		if name != "endpoint" && name != "region" {
			return nil, fmt.Errorf("the URL has the parameter %q, expected only endpoint and region", name)
		}
	}
	address := cmp.Or(
		parameters.Get("endpoint"), os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"), defaultEndpoint)
	address = redact.URL(address) // The client uses no credentials of an endpoint, but its errors repeat them.
	scheme, host, _ := strings.Cut(strings.TrimSuffix(address, "/"), "://")
	if scheme != "http" && scheme != "https" {
		return nil, fmt.Errorf("the endpoint is %q, expected http://HOST:PORT or https://HOST:PORT", address)
	}
	transport, err := minio.DefaultTransport(scheme == "https")
	if err != nil {
		return nil, err
	}
	source := &credentialSource{}
	client, err := minio.New(host, &minio.Options{
		Creds:      credentials.New(source),
		Secure:     scheme == "https",
		Transport:  checkedTransport{transport},
		Region:     cmp.Or(parameters.Get("region"), os.Getenv("AWS_REGION")),
		MaxRetries: maxAttemptCount,
	})
	if err != nil {
		return nil, fmt.Errorf("endpoint %q: %w", address, err)
	}
	return bucketStore{client, transport, source, location.Host, formatPrefix(location.Path)}, nil
}

func formatPrefix(directory string) string {
	return strings.TrimLeft(path.Clean("/"+directory)+"/", "/")
}

func (s bucketStore) describeError(operation, path string, err error) error {
	if err == nil {
		return nil
	}
	response, _ := errors.AsType[minio.ErrorResponse](err)
	switch _, isIncompleteXML := errors.AsType[*xml.SyntaxError](err); {
	case response.Code == minio.NoSuchKey:
		err = fs.ErrNotExist
	case response.StatusCode >= http.StatusBadRequest && response.StatusCode <= http.StatusForbidden:
		err = s.credentials.explainRefusal(err)
	case isIncompleteXML:
		err = fmt.Errorf("%w: %w", ErrInterrupted, err)
	}
	return fmt.Errorf("%s s3://%s/%s%s: %w", operation, s.bucket, s.prefix, path, err)
}

func (s bucketStore) Prepare(ctx context.Context) error {
	_, err := s.List(ctx, "", "")
	return err
}

func (s bucketStore) Close() { s.transport.CloseIdleConnections() }

func (s bucketStore) OpenSubdirectory(name string) Store {
	s.prefix += formatPrefix(name)
	return s
}

// Put sends Content-MD5, the one checksum that every S3 server verifies. Object Lock requires a checksum.
func (s bucketStore) Put(ctx context.Context, path string, content Content) error {
	checksum, err := computeMD5(content.newReader(), content.Size)
	if err != nil {
		return s.describeError("write", path, err)
	}
	upload, err := minio.Core{Client: s.client}.PutObject(ctx, s.bucket, s.prefix+path, content.newLimitedReader(ctx),
		content.Size, base64.StdEncoding.EncodeToString(checksum), "",
		minio.PutObjectOptions{DisableContentSha256: true})
	if err == nil && !isETagOfMD5(upload.ETag, checksum) {
		err = s.confirmUpload(ctx, path, content.Size, checksum, upload.ETag)
	}
	return s.describeError("write", path, err)
}

func (s bucketStore) Get(ctx context.Context, path string) (io.ReadCloser, error) {
	content, _, _, err := minio.Core{Client: s.client}.GetObject(ctx, s.bucket, s.prefix+path, minio.GetObjectOptions{})
	return content, s.describeError("read", path, err)
}

func (s bucketStore) List(ctx context.Context, directory, startAfter string) ([]Entry, error) {
	return s.listObjects(ctx, directory, startAfter, minio.ListObjectsOptions{})
}

func (s bucketStore) ListTree(ctx context.Context, directory, startAfter string) ([]Entry, error) {
	return s.listObjects(ctx, directory, startAfter, minio.ListObjectsOptions{Recursive: true})
}

func (s bucketStore) listObjects(
	ctx context.Context, directory, startAfter string, options minio.ListObjectsOptions,
) (page []Entry, _ error) {
	options.Prefix = s.prefix + formatPrefix(directory)
	if startAfter != "" {
		options.StartAfter = options.Prefix + startAfter
	}
	requestContext, stopRequests := context.WithCancel(ctx)
	defer stopRequests()
	for object := range s.client.ListObjectsIter(requestContext, s.bucket, options) {
		if object.Err != nil {
			return nil, s.describeError("list", directory, object.Err)
		}
		if name := strings.TrimPrefix(object.Key, options.Prefix); name > startAfter {
			page = append(page, Entry{name, object.Size})
		}
		if len(page) == PageSize {
			// The iterator yields a response's subdirectories after its blobs, so the rest of this response can
			// sort earlier. It yields that rest, and then ends without an error.
			stopRequests()
		}
	}
	sortEntries(page)
	return page[:min(len(page), PageSize)], s.describeError("list", directory, ctx.Err())
}

// findListedObject returns the zero value if a listing lacks the blob.
func (s bucketStore) findListedObject(ctx context.Context, path string) (listed minio.ObjectInfo, _ error) {
	options := minio.ListObjectsOptions{Prefix: s.prefix + path, Recursive: true, MaxKeys: 1}
	for listed = range s.client.ListObjectsIter(ctx, s.bucket, options) {
		break
	}
	if err := cmp.Or(listed.Err, ctx.Err()); err != nil {
		return minio.ObjectInfo{}, fmt.Errorf("confirm by a listing: %w", err)
	}
	if listed.Key != options.Prefix {
		return minio.ObjectInfo{}, nil
	}
	return listed, nil
}

func (s bucketStore) Delete(ctx context.Context, path string) error {
	err := s.client.RemoveObject(ctx, s.bucket, s.prefix+path, minio.RemoveObjectOptions{})
	// S3 answers 204. Other stores answer 404 for an absent blob, or 200, but so can a proxy in their place.
	if status := minio.ToErrorResponse(err).StatusCode; status == http.StatusNotFound || status == http.StatusOK {
		var listed minio.ObjectInfo
		if listed, err = s.findListedObject(ctx, path); listed.Key != "" {
			err = fmt.Errorf("the response has status %d, but the store still lists the blob", status)
		}
	}
	return s.describeError("delete", path, err)
}
