package redact

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestEndpointWithoutASchemeRevealsNoPassword(t *testing.T) {
	for _, endpoint := range []string{"key:hunter2@host:9000", "key%3Ahunter2%40host", "//key:hunter2@host"} {
		assert.NotContains(t, URL("s3://bucket/prefix?endpoint="+endpoint), "hunter2")
	}
	const plain = "s3://bucket/prefix?endpoint=http://host:9000"
	assert.Equal(t, plain, URL(plain))
}
