package main

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
)

// s3cmd sends these headers, which have no effect in S3 either.
func TestHeadersOfS3cmdAreAccepted(t *testing.T) {
	for name, header := range map[string][2]string{
		"CreateMultipartUpload": {"x-amz-metadata-directive", "COPY"},
		"CopyObject":            {"x-amz-tagging-count", "1"},
	} {
		index := slices.IndexFunc(operations, func(o operation) bool { return o.name == name })
		assert.NoError(t, operations[index].checkHeader(header[0], header[1]))
	}
}
