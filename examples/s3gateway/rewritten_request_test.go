package main

import (
	"crypto/md5"
	"encoding/base64"
	"net/http"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"
)

// The gateway or versitygw rewrites the path, the query or the body of each of these requests.
func TestRewrittenRequestsKeepTheirMeaning(t *testing.T) {
	h, ctx := startHarness(t), t.Context()
	h.enableVersioning()
	require.Equal(t, noError, h.enableObjectLock(nil))
	putRetained := func(key string) (versionID string) {
		return *requireResult(h.putObject(key, "A", s3.PutObjectInput{
			ObjectLockMode: "GOVERNANCE", ObjectLockRetainUntilDate: new(time.Now().Add(time.Hour)),
			ChecksumAlgorithm: types.ChecksumAlgorithmCrc32,
		}))(t).VersionId
	}
	removeRetention := func(key string, versionID *string) string {
		return getErrorCode(h.s3.PutObjectRetention(ctx, &s3.PutObjectRetentionInput{
			Bucket: testBucket, Key: &key, VersionId: versionID,
			Retention: &types.ObjectLockRetention{}, BypassGovernanceRetention: new(true),
		}))
	}
	hasRetention := func(key string) bool {
		head := requireResult(h.s3.HeadObject(ctx, &s3.HeadObjectInput{Bucket: testBucket, Key: &key}))(t)
		return head.ObjectLockMode != ""
	}
	deleteBatch := func(objects string) (result string) {
		body := "<Delete><Quiet>true</Quiet>" + objects + "</Delete>"
		digest := md5.Sum([]byte(body))
		status, result := h.sendSignedRequest(http.MethodPost, "photos?delete", body,
			"Content-MD5: "+base64.StdEncoding.EncodeToString(digest[:]))
		require.Equal(t, http.StatusOK, status, result)
		return result
	}

	t.Run("a path is decoded once", func(t *testing.T) {
		putRetained("a b")
		for _, key := range []string{"a%20b", "%", "a+b", "a%2Fb", "c/../a b"} {
			putRetained(key)
			require.Equal(t, noError, removeRetention(key, nil), key)
			require.False(t, hasRetention(key), key)
			require.True(t, hasRetention("a b"), key)
		}
	})

	t.Run("an empty version ID is refused", func(t *testing.T) {
		putRetained("k")
		require.Equal(t, "InvalidArgument", removeRetention("k", new("")))
		require.True(t, hasRetention("k"))
	})

	t.Run("a batch reports the result of its own keys", func(t *testing.T) {
		versionID := putRetained("<ETag>")
		require.Contains(t, deleteBatch("<Object><Key>&lt;ETag></Key><VersionId>"+versionID+"</VersionId></Object>"),
			"<Code>AccessDenied</Code>")

		plain := requireResult(h.putObject("plain", "B", s3.PutObjectInput{}))(t)
		require.NotContains(t, deleteBatch("<Object><Key>plain</Key><VersionId>"+*plain.VersionId+"</VersionId>"+
			"<ETag >"+*plain.ETag+"</ETag ></Object>"), "<Error>")
		require.Equal(t, "NoSuchKey", getErrorCode(h.readObject("plain", s3.GetObjectInput{})))
	})

	t.Run("a query enables Object Lock", func(t *testing.T) {
		require.Equal(t, http.StatusOK, h.sendPresignedRequest(http.MethodPut, "locked?"+lockEnabledHeader+"=true", ""))
		requireResult(h.s3.GetObjectLockConfiguration(ctx,
			&s3.GetObjectLockConfigurationInput{Bucket: new("locked")}))(t)
	})
}

func TestVersionListingContinuesAfterAReplacedNullVersion(t *testing.T) {
	h, ctx := startHarness(t), t.Context()
	requireResult(h.putObject("a", "A", s3.PutObjectInput{}))(t)
	requireResult(h.putObject("b", "B", s3.PutObjectInput{}))(t)
	h.enableVersioning()
	requireResult(h.putObject("a", "C", s3.PutObjectInput{}))(t)
	requireResult(h.s3.PutBucketVersioning(ctx, &s3.PutBucketVersioningInput{
		Bucket: testBucket, VersioningConfiguration: &types.VersioningConfiguration{Status: "Suspended"},
	}))(t)
	input := &s3.ListObjectVersionsInput{Bucket: testBucket, MaxKeys: new(int32(2))}
	page := requireResult(h.s3.ListObjectVersions(ctx, input))(t)
	require.NotEmpty(t, page.NextVersionIdMarker)
	requireResult(h.putObject("a", "D", s3.PutObjectInput{}))(t)
	input.KeyMarker, input.VersionIdMarker = page.NextKeyMarker, page.NextVersionIdMarker
	page = requireResult(h.s3.ListObjectVersions(ctx, input))(t)
	require.Len(t, page.Versions, 1)
	require.Equal(t, "b", *page.Versions[0].Key)
}
