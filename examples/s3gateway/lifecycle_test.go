package main

import (
	"cmp"
	"encoding/xml"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// formatRules takes the content of each rule after its status.
func formatRules(contents ...string) string {
	return "<LifecycleConfiguration><Rule><Status>Enabled</Status>" +
		strings.Join(contents, "</Rule><Rule><Status>Enabled</Status>") + "</Rule></LifecycleConfiguration>"
}

const (
	expireAfterThreeDays = "<Filter/><Expiration><Days>3</Days></Expiration>"
	removeMarkers        = "<Filter/><Expiration><ExpiredObjectDeleteMarker>true</ExpiredObjectDeleteMarker>" +
		"</Expiration>"
	keepOneVersion = "<Filter/><NoncurrentVersionExpiration><NoncurrentDays>1</NoncurrentDays>" +
		"<NewerNoncurrentVersions>1</NewerNoncurrentVersions></NoncurrentVersionExpiration>"
	expireNoncurrent = "<Filter/><NoncurrentVersionExpiration><NoncurrentDays>3</NoncurrentDays>" +
		"</NoncurrentVersionExpiration>"
)

func TestRulesSelectTheSameEntriesWithEveryPageSize(t *testing.T) {
	// Each element of a history is v for a version or d for a delete marker, and its day in January, newest first.
	for _, c := range []struct{ rule, history, expected string }{
		{expireAfterThreeDays, "v15 v1", "current"},
		{expireAfterThreeDays, "v16 v1", ""},
		{expireAfterThreeDays, "d15", "d15"},
		{expireAfterThreeDays, "d16", ""},
		{expireAfterThreeDays, "d2 v1", ""},
		{removeMarkers, "d18", "d18"},
		{removeMarkers, "d2 d1", ""},
		{expireNoncurrent, "v16 v15 d3 v2", "v2 d3"},
		{expireNoncurrent, "v1", ""},
		{keepOneVersion, "v5 d4 v3 v2 v1", "v1 v2"},
		{"<Filter><Tag><Key>a</Key><Value>b</Value></Tag></Filter><Expiration><Days>1</Days></Expiration>", "v1", ""},
		{"<Prefix>other</Prefix><Expiration><Date>2020-01-01T00:00:00Z</Date></Expiration>", "v1", ""},
		{"<Prefix></Prefix><Expiration><Date>2020-01-01T00:00:00Z</Date></Expiration>", "v18", "current"},
	} {
		var entries []*cellindexv1.ObjectSummary
		for _, key := range []string{"a", "b"} {
			for i, id := range strings.Fields(c.history) {
				var day int
				requireResult(fmt.Sscan(id[1:], &day))(t)
				entries = append(entries, &cellindexv1.ObjectSummary{
					Key: key, VersionId: id, IsLatest: i == 0, DeleteMarker: id[0] == 'd',
					LastModifiedMs: time.Date(2027, 1, day, 10, 30, 0, 0, time.UTC).UnixMilli(),
				})
			}
		}
		rules := requireResult(parseLifecycle([]byte(formatRules(c.rule))))(t).Rules
		for pageSize := 1; pageSize <= len(entries); pageSize++ {
			selector := versionSelector{
				schedule: lifecycleSchedule{rules, fullDay},
				now:      time.Date(2027, 1, 19, 0, 0, 0, 0, time.UTC),
			}
			actual := ""
			for start := 0; start < len(entries); start += pageSize {
				end := min(start+pageSize, len(entries))
				page := &cellindexv1.ListObjectVersionsResponse{
					Versions: entries[start:end], IsTruncated: end < len(entries),
				}
				for _, deletion := range selector.selectDeletions(page) {
					require.NotNil(t, deletion.IfMatchWriteId)
					actual += " " + cmp.Or(deletion.VersionId, "current")
				}
			}
			require.Equal(t, strings.Fields(c.expected+" "+c.expected), strings.Fields(actual), "%+v", c)
		}
	}
}

func (h *harness) listVersionKeys() (keys []string) {
	page := requireResult(h.s3.ListObjectVersions(h.t.Context(), &s3.ListObjectVersionsInput{Bucket: testBucket}))(h.t)
	for _, version := range page.Versions {
		keys = append(keys, *version.Key)
	}
	for _, marker := range page.DeleteMarkers {
		keys = append(keys, "marker:"+*marker.Key)
	}
	return keys
}

func TestBucketDocuments(t *testing.T) {
	h, ctx := startHarness(t), t.Context()
	putRules := func(document string, headers ...string) (status int) {
		status, _ = h.sendSignedRequest(http.MethodPut, "photos?lifecycle", document, headers...)
		return status
	}
	getRules := &s3.GetBucketLifecycleConfigurationInput{Bucket: testBucket}

	t.Run("tags", func(t *testing.T) {
		tags := []types.Tag{{Key: new("a"), Value: new("x y")}, {Key: new("b"), Value: new("")}}
		requireResult(h.s3.PutBucketTagging(ctx,
			&s3.PutBucketTaggingInput{Bucket: testBucket, Tagging: &types.Tagging{TagSet: tags}}))(t)
		getTags := &s3.GetBucketTaggingInput{Bucket: testBucket}
		require.Equal(t, tags, requireResult(h.s3.GetBucketTagging(ctx, getTags))(t).TagSet)
		requireResult(h.s3.DeleteBucketTagging(ctx, &s3.DeleteBucketTaggingInput{Bucket: testBucket}))(t)
		require.Equal(t, "NoSuchTagSet", getErrorCode(h.s3.GetBucketTagging(ctx, getTags)))
	})

	t.Run("refused rules change nothing", func(t *testing.T) {
		valid := formatRules(expireAfterThreeDays)
		require.Equal(t, 501, putRules(formatRules("<Filter/><Transition><Days>1</Days></Transition>")))
		require.Equal(t, 400, putRules(formatRules("<Expiration><Days>1</Days></Expiration>")))
		require.Equal(t, 400, putRules(formatRules("<Filter/><NoncurrentVersionExpiration/>")))
		for _, filter := range []string{
			"<Filter>logs/</Filter>", "<Filter><Prefix>logs/</Prefix><Prefix/></Filter>", `<Filter Prefix="logs/"/>`,
			"<Filter><Prefix>logs/</Prefix></Filter><Filter/>", "<Filter><And>logs/</And></Filter>",
			"<Filter><And/></Filter>", "<Filter><ObjectSizeGreaterThan/></Filter>", "logs/<Filter/>",
			"<Filter><ObjectSizeGreaterThan>-1</ObjectSizeGreaterThan></Filter>", "<Filter><Tag/></Filter>",
			"<Filter><Tag><Key>a</Key></Tag><Tag><Key>b</Key></Tag></Filter>",
		} {
			require.Equal(t, 400, putRules(strings.Replace(valid, "<Filter/>", filter, 1)), filter)
		}
		require.Equal(t, 400, putRules(valid+valid))
		require.Equal(t, 400, putRules(valid, "Content-MD5: 1B2M2Y8AsgTpgAmY7PhCfg=="))
		require.Equal(t, 403, putRules(valid, "X-Amz-Expected-Bucket-Owner: other"))
		status, _ := h.sendRequest(h.newRequest(http.MethodPut, "photos?lifecycle", valid))
		require.Equal(t, 403, status)
		require.Equal(t, "NoSuchLifecycleConfiguration",
			getErrorCode(h.s3.GetBucketLifecycleConfiguration(ctx, getRules)))
	})

	t.Run("replies follow a change of the rules", func(t *testing.T) {
		require.Equal(t, 200,
			putRules("\ufeff"+xml.Header+formatRules("\r\n <ID>a b</ID>"+expireAfterThreeDays)+"\r\n"))
		stored := requireResult(h.s3.GetBucketLifecycleConfiguration(ctx, getRules))(t)
		require.EqualValues(t, 3, *stored.Rules[0].Expiration.Days)
		expiration := requireResult(h.putObject("k", "A", s3.PutObjectInput{}))(t).Expiration
		require.Regexp(t, `^expiry-date=".* 00:00:00 GMT", rule-id="a%20b"$`, *expiration)
		head := &s3.HeadObjectInput{Bucket: testBucket, Key: new("k")}
		require.Equal(t, expiration, requireResult(h.s3.HeadObject(ctx, head))(t).Expiration)
		requireResult(h.s3.DeleteBucketLifecycle(ctx, &s3.DeleteBucketLifecycleInput{Bucket: testBucket}))(t)
		require.Nil(t, requireResult(h.s3.HeadObject(ctx, head))(t).Expiration)
	})

	t.Run("rules expire everything but a held version", func(t *testing.T) {
		h.enableVersioning()
		require.Equal(t, noError, h.enableObjectLock(nil))
		heldID := requireResult(h.putObject("held", "B", s3.PutObjectInput{}))(t).VersionId
		require.Equal(t, noError, h.setLegalHold("held", heldID, "ON"))
		requireResult(h.s3.CreateMultipartUpload(ctx,
			&s3.CreateMultipartUploadInput{Bucket: testBucket, Key: new("u")}))(t)
		rules := formatRules(expireAfterThreeDays, expireNoncurrent, removeMarkers,
			"<Filter/><AbortIncompleteMultipartUpload><DaysAfterInitiation>1</DaysAfterInitiation>"+
				"</AbortIncompleteMultipartUpload>")
		require.Equal(t, 200, putRules(strings.ReplaceAll(rules, ">3<", ">1<")))
		h.lifecycleDay = time.Second
		h.startGateway()
		h.waitUntil("only the held version and its marker remain", func() bool {
			uploads := requireResult(h.s3.ListMultipartUploads(ctx,
				&s3.ListMultipartUploadsInput{Bucket: testBucket}))(t)
			return strings.Join(h.listVersionKeys(), " ") == "held marker:held" && len(uploads.Uploads) == 0
		})
		h.waitUntilBlobCount(1)
		require.Equal(t, "B", requireResult(h.readObject("held", s3.GetObjectInput{VersionId: heldID}))(t))
		require.Equal(t, noError, h.setLegalHold("held", heldID, "OFF"))
		h.waitUntil("the bucket is empty", func() bool { return h.listVersionKeys() == nil })
	})
}
