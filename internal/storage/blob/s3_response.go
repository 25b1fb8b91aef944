package blob

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
)

// checkedPrefixSize covers the XML declaration and the root element of a listing.
const checkedPrefixSize = 512

// checkedTransport fails a request that a proxy has answered with status 200 and its own page.
// The S3 client would take that page for an empty listing, for a stored upload, for a deletion, or
// for the bucket's region.
type checkedTransport struct {
	next http.RoundTripper
}

func (t checkedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := t.next.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	response.Body = interruptibleBody{response.Body}
	isListing, isLocation := request.URL.Query().Has("list-type"), request.URL.Query().Has("location")
	isUpload := request.Method == http.MethodPut
	isWrite := isUpload || request.Method == http.MethodDelete
	if response.StatusCode != http.StatusOK || (!isListing && !isWrite && !isLocation) {
		return response, nil
	}
	if isUpload && request.ContentLength == 0 && response.Header.Get("Last-Modified") != "" {
		// The ETag of an empty static page can be the MD5 of an empty blob. Without it, Put confirms the upload.
		response.Header.Del("ETag")
	}
	body := bufio.NewReaderSize(response.Body, checkedPrefixSize)
	prefix, err := body.Peek(checkedPrefixSize)
	hasListing := bytes.Contains(prefix, []byte("ListBucketResult"))
	switch {
	case err != nil && !errors.Is(err, io.EOF):
	case isListing && !hasListing:
		err = fmt.Errorf("the response starts with %.40q, expected a ListBucketResult", prefix)
	// A server without GetBucketLocation answers with a listing, which gives the default region.
	case isLocation && !hasListing && !bytes.Contains(prefix, []byte("LocationConstraint")):
		err = fmt.Errorf("the response starts with %.40q, expected a LocationConstraint", prefix)
	case isWrite && len(bytes.TrimSpace(prefix)) > 0:
		err = fmt.Errorf("the response starts with %.40q, expected no body", prefix)
	default:
		response.Body = struct {
			io.Reader
			io.Closer
		}{body, response.Body}
		return response, nil
	}
	return nil, errors.Join(err, response.Body.Close())
}

// interruptibleBody marks the errors of a response that has started. The S3 client repeats no such request.
type interruptibleBody struct {
	io.ReadCloser
}

func (b interruptibleBody) Read(buffer []byte) (int, error) {
	size, err := b.ReadCloser.Read(buffer)
	switch {
	case errors.Is(err, io.ErrUnexpectedEOF):
		err = ErrInterrupted // The S3 client replaces a request's error whose text has "EOF".
	case err != nil && !errors.Is(err, io.EOF):
		err = fmt.Errorf("%w: %w", ErrInterrupted, err)
	}
	return size, err
}
