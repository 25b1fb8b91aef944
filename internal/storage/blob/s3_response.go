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
// The S3 client would take that page for an empty listing, for a stored upload, or for the bucket's region.
type checkedTransport struct {
	next http.RoundTripper
}

func (t checkedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := t.next.RoundTrip(request)
	isListing, isUpload := request.URL.Query().Has("list-type"), request.Method == http.MethodPut
	isLocation := request.URL.Query().Has("location")
	if err != nil || response.StatusCode != http.StatusOK || (!isListing && !isUpload && !isLocation) {
		return response, err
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
	case isUpload && len(bytes.TrimSpace(prefix)) > 0:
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
