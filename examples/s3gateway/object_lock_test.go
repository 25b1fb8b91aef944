package main

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"
)

func (h *harness) setLegalHold(key string, versionID *string, status types.ObjectLockLegalHoldStatus) string {
	return getErrorCode(h.s3.PutObjectLegalHold(h.t.Context(), &s3.PutObjectLegalHoldInput{
		Bucket: testBucket, Key: &key, VersionId: versionID, LegalHold: &types.ObjectLockLegalHold{Status: status},
	}))
}

func (h *harness) enableObjectLock(rule *types.ObjectLockRule) string {
	return getErrorCode(h.s3.PutObjectLockConfiguration(h.t.Context(), &s3.PutObjectLockConfigurationInput{
		Bucket: testBucket,
		ObjectLockConfiguration: &types.ObjectLockConfiguration{
			ObjectLockEnabled: types.ObjectLockEnabledEnabled, Rule: rule,
		},
	}))
}

const noError = "<nil>"

func TestObjectLock(t *testing.T) {
	h, ctx := startHarness(t), t.Context()
	const key = "a b/ü"
	end := time.Now().Add(time.Hour).Truncate(time.Millisecond).UTC()
	locked := s3.PutObjectInput{
		ObjectLockMode: "COMPLIANCE", ObjectLockRetainUntilDate: &end, ChecksumAlgorithm: types.ChecksumAlgorithmCrc32,
	}
	rule := &types.ObjectLockRule{DefaultRetention: &types.DefaultRetention{Mode: "GOVERNANCE", Days: new(int32(1))}}
	deleteVersion := func(key string, versionID *string, bypasses bool) string {
		return getErrorCode(h.s3.DeleteObject(ctx, &s3.DeleteObjectInput{
			Bucket: testBucket, Key: &key, VersionId: versionID, BypassGovernanceRetention: &bypasses,
		}))
	}
	require.Equal(t, "InvalidRequest", getErrorCode(h.putObject(key, "A", locked)))
	require.Equal(t, "InvalidRequest", h.setLegalHold(key, nil, "ON"))
	require.Equal(t, "InvalidBucketState", h.enableObjectLock(rule))
	h.enableVersioning()
	require.Equal(t, noError, h.enableObjectLock(rule))
	stored := requireResult(h.s3.GetObjectLockConfiguration(ctx,
		&s3.GetObjectLockConfigurationInput{Bucket: testBucket}))(t)
	require.Equal(t, rule, stored.ObjectLockConfiguration.Rule)

	t.Run("each kind of write takes a lock", func(t *testing.T) {
		requireResult(h.putObject("put", "A", locked))(t)
		requireResult(h.s3.CopyObject(ctx, &s3.CopyObjectInput{
			Bucket: testBucket, Key: new("copy"), CopySource: new("photos/put"),
			ObjectLockMode: locked.ObjectLockMode, ObjectLockRetainUntilDate: &end,
		}))(t)
		require.Equal(t, http.StatusNoContent, h.postForm("form", "A", map[string]string{
			"x-amz-object-lock-mode": "COMPLIANCE", "x-amz-object-lock-retain-until-date": end.Format(time.RFC3339Nano),
		}))
		upload := requireResult(h.s3.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{
			Bucket: testBucket, Key: new("parts"),
			ObjectLockMode: locked.ObjectLockMode, ObjectLockRetainUntilDate: &end,
		}))(t)
		h.completeUpload(upload, "A")
		for _, written := range strings.Fields("put copy form parts") {
			head := requireResult(h.s3.HeadObject(ctx, &s3.HeadObjectInput{Bucket: testBucket, Key: &written}))(t)
			require.Equal(t, locked.ObjectLockMode, head.ObjectLockMode, written)
			require.Equal(t, end, *head.ObjectLockRetainUntilDate, written)
			require.Equal(t, "AccessDenied", deleteVersion(written, head.VersionId, true))
		}
	})

	t.Run("governance and a hold", func(t *testing.T) {
		id := requireResult(h.putObject(key, "A", s3.PutObjectInput{}))(t).VersionId
		getRetention := &s3.GetObjectRetentionInput{Bucket: testBucket, Key: new(key)}
		retention := requireResult(h.s3.GetObjectRetention(ctx, getRetention))(t).Retention
		require.WithinDuration(t, time.Now().Add(24*time.Hour), *retention.RetainUntilDate, time.Minute)
		require.Equal(t, "AccessDenied", deleteVersion(key, id, false))

		removal := &s3.PutObjectRetentionInput{
			Bucket: testBucket, Key: new(key), Retention: &types.ObjectLockRetention{},
		}
		require.Equal(t, "AccessDenied", getErrorCode(h.s3.PutObjectRetention(ctx, removal)))
		removal.BypassGovernanceRetention = new(true)
		require.Equal(t, "SignatureDoesNotMatch",
			getErrorCode(h.newS3Client("ACME", "wrong-secret").PutObjectRetention(ctx, removal)))
		requireResult(h.s3.GetObjectRetention(ctx, getRetention))(t)
		requireResult(h.s3.PutObjectRetention(ctx, removal))(t)
		require.Equal(t, "NoSuchObjectLockConfiguration", getErrorCode(h.s3.GetObjectRetention(ctx, getRetention)))

		require.Equal(t, noError, h.setLegalHold(key, id, "ON"))
		hold := requireResult(h.s3.GetObjectLegalHold(ctx,
			&s3.GetObjectLegalHoldInput{Bucket: testBucket, Key: new(key)}))(t)
		require.EqualValues(t, "ON", hold.LegalHold.Status)
		require.Equal(t, "AccessDenied", deleteVersion(key, id, true))
		require.Equal(t, noError, h.setLegalHold(key, id, "OFF"))
		require.Equal(t, noError, deleteVersion(key, id, false))
	})
}
