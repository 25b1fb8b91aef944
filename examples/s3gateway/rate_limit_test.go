package main

import (
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"
)

// The limit has a burst of two calls, and a copy makes three.
func TestRateLimitRefusesARequestOnlyAtItsFirstCall(t *testing.T) {
	h := startHarness(t)
	h.s3 = s3.New(h.s3.Options(), func(o *s3.Options) { o.Retryer = aws.NopRetryer{} })
	h.runCLI("limit", "set", testAccount+"/"+*testBucket, "2")
	h.waitUntil("the limit refuses a first call", func() bool {
		_, err := h.s3.HeadBucket(t.Context(), &s3.HeadBucketInput{Bucket: testBucket})
		return err != nil
	})
	h.waitUntil("a PUT succeeds", func() bool {
		_, err := h.putObject("k", "abc", s3.PutObjectInput{})
		return err == nil
	})
	h.waitUntil("a GET succeeds", func() bool {
		content, _ := h.readObject("k", s3.GetObjectInput{})
		return content == "abc"
	})
	h.waitUntil("a copy succeeds", func() bool {
		_, err := h.s3.CopyObject(t.Context(),
			&s3.CopyObjectInput{Bucket: testBucket, Key: new("copy"), CopySource: new(*testBucket + "/k")})
		return err == nil
	})
	require.Equal(t, 2, h.countFiles(blobsDirectory))
}
