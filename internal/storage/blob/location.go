package blob

import (
	"fmt"
	"net/url"
	"path"
	"strings"

	"github.com/vokara/cellindex/internal/base/redact"
)

// ValidateURL checks a URL that an operator has entered. Settings, statuses and errors may then
// contain it. It performs no I/O, and its error has no credentials.
func ValidateURL(location string) error {
	if masked := redact.URL(location); masked != location {
		return fmt.Errorf("the URL is %q, expected only the parameters endpoint and region, "+
			"and credentials in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY", masked)
	}
	store, err := Open(location)
	if err == nil {
		store.Close()
	}
	return err
}

// IsSameURL ignores redundant slashes, escapes, the order of the parameters and the case of the endpoint.
func IsSameURL(a, b string) bool { return normalizeURL(a) == normalizeURL(b) }

func normalizeURL(location string) string {
	parsed, err := url.Parse(location)
	if err != nil {
		return location
	}
	parameters := parsed.Query()
	if parameters.Has("endpoint") {
		parameters.Set("endpoint", strings.ToLower(strings.TrimRight(parameters.Get("endpoint"), "/")))
	}
	normalized := url.URL{
		Scheme: parsed.Scheme, Host: parsed.Host, Path: path.Clean("/" + parsed.Path), RawQuery: parameters.Encode(),
	}
	return normalized.String()
}
