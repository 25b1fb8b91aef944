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
// The S3 client would take that page for an empty listing, or for a stored upload.
type checkedTransport struct {
	next http.RoundTripper
}

func (t checkedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := t.next.RoundTrip(request)
	isListing, isUpload := request.URL.Query().Has("list-type"), request.Method == http.MethodPut
	if err != nil || response.StatusCode != http.StatusOK || (!isListing && !isUpload) {
		return response, err
	}
	body := bufio.NewReaderSize(response.Body, checkedPrefixSize)
	prefix, err := body.Peek(checkedPrefixSize)
	switch {
	case err != nil && !errors.Is(err, io.EOF):
	case isListing && !bytes.Contains(prefix, []byte("ListBucketResult")):
		err = fmt.Errorf("the response starts with %.40q, expected a ListBucketResult", prefix)
	case isUpload && (len(bytes.TrimSpace(prefix)) > 0 || response.Header.Get("ETag") == ""):
		err = fmt.Errorf("the response has the ETag %.80q and starts with %.40q, expected an ETag and no body",
			response.Header.Get("ETag"), prefix)
	default:
		response.Body = struct {
			io.Reader
			io.Closer
		}{body, response.Body}
		return response, nil
	}
	return nil, errors.Join(err, response.Body.Close())
}
