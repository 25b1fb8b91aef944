package main

import (
	"context"
	"regexp"
	"strings"

	"github.com/versity/versitygw/backend"
)

var (
	// singleETagPattern matches the conditions that the index evaluates: one strong ETag, or the wildcard.
	singleETagPattern = regexp.MustCompile(`^("[^"]*"|[^",\s]+)$`)
	listedETagPattern = regexp.MustCompile(`(W/)?"[^"]*"|[^",\s]+`)
)

// unquoteWildcard handles the clients that quote every ETag condition.
func unquoteWildcard(condition string) string {
	if condition == `"*"` {
		return "*"
	}
	return condition
}

// addETagConditions completes dateConditions with the ETag lists of a read or of a copy's source. versitygw
// compares one ETag, so each list becomes the wildcard if it has etag, and otherwise a different ETag.
func addETagConditions(
	ctx context.Context, headerPrefix, etag string, dateConditions backend.PreConditions,
) backend.PreConditions {
	etag = strings.Trim(etag, `"`)
	reduceList := func(name string, acceptsWeakETag bool) *string {
		list := getHeader(ctx, headerPrefix+name)
		if list == "" {
			return nil
		}
		for _, element := range listedETagPattern.FindAllString(list, -1) {
			element, isWeak := strings.CutPrefix(element, "W/")
			element = strings.Trim(element, `"`)
			if (element == "*" || element == etag) && (acceptsWeakETag || !isWeak) {
				return new("*")
			}
		}
		return new("not " + etag)
	}
	dateConditions.IfMatch = reduceList("If-Match", false)
	dateConditions.IfNoneMatch = reduceList("If-None-Match", true)
	return dateConditions
}

// getEffectiveRange returns the Range header, or "" unless If-Range is absent or is etag. A date never
// matches, because two versions can have the same second (RFC 9110, 13.1.5).
func getEffectiveRange(ctx context.Context, etag string) string {
	if validator := getHeader(ctx, "If-Range"); validator != "" && validator != etag && validator != *quoteETag(etag) {
		return ""
	}
	return getHeader(ctx, "Range")
}
