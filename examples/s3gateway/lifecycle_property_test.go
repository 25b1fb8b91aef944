package main

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
)

var trialCount = flag.Int("lifecycle-trials", 200, "number of random lifecycle passes for each kind of bucket")

var (
	trialKeys = []string{"a1", "a2", "b1", "b2"}
	trialTags = [][]*cellindexv1.Tag{nil, {{Key: "t", Value: "1"}}}
)

// lifecycleTrial is the lifecycleIndex of one pass over a real bucket. It shortens the pages, writes between
// any two calls, and checks each DeleteObjects against the model's rules.
type lifecycleTrial struct {
	*client.Client
	t           *testing.T
	random      *rand.Rand
	bucket      *cellindexv1.Bucket
	isVersioned bool

	rules      []modelRule
	pageSize   int32
	hasWriters bool
	// rejectedCount and expiredCount show that the trials were not vacuous.
	rejectedCount, expiredCount int
}

func (r *lifecycleTrial) readHistories() map[string]keyHistory {
	histories := map[string]keyHistory{}
	request := &cellindexv1.ListObjectVersionsRequest{Account: testAccount, Bucket: r.bucket.Name, IncludeDetails: true}
	for {
		page := requireResult(r.Client.ListObjectVersions(r.t.Context(), request))(r.t)
		for _, entry := range page.Versions {
			histories[entry.Key] = append(histories[entry.Key], entry)
		}
		if !page.IsTruncated {
			return histories
		}
		request.KeyMarker, request.VersionIdMarker = page.NextKeyMarker, page.NextVersionIdMarker
	}
}

func (r *lifecycleTrial) deleteEntry(key, versionID string) {
	requireResult(r.DeleteObject(r.t.Context(), &cellindexv1.DeleteObjectRequest{
		Account: testAccount, Bucket: r.bucket.Name, Key: key, VersionId: versionID,
	}))(r.t)
}

func (r *lifecycleTrial) putRandomVersioning() {
	if r.isVersioned {
		requireResult(r.PutBucketVersioning(r.t.Context(), &cellindexv1.PutBucketVersioningRequest{
			Account: testAccount, Bucket: r.bucket.Name, Enabled: r.random.IntN(2) == 0,
		}))(r.t)
	}
}

func (r *lifecycleTrial) putRandomRules() (revision uint64) {
	r.rules = generateRules(r.random)
	return requireResult(r.PutBucketConfiguration(r.t.Context(), &cellindexv1.PutBucketConfigurationRequest{
		Account: testAccount, Bucket: r.bucket.Name, Name: lifecycleDocument, Value: []byte(formatModelRules(r.rules)),
	}))(r.t).Revision
}

// replaceHistories gives each key random entries of the last 40 days.
func (r *lifecycleTrial) replaceHistories() {
	for key, history := range r.readHistories() {
		for _, entry := range history {
			r.deleteEntry(key, entry.VersionId)
		}
	}
	r.putRandomVersioning()
	for _, key := range trialKeys {
		entryCount, nullIndex := 1, 0
		if r.isVersioned {
			entryCount, nullIndex = 1+r.random.IntN(5), r.random.IntN(5)
		}
		timeMs := time.Now().UnixMilli() - 40*dayMs
		for index := range entryCount {
			timeMs += 1 + r.random.Int64N(8*dayMs-1)
			version := &cellindexv1.ObjectVersion{
				Key: key, LastModifiedMs: timeMs, DeleteMarker: r.isVersioned && r.random.IntN(4) == 0,
			}
			if index != nullIndex {
				version.VersionId = fmt.Sprintf("%016x", timeMs*1000)
			}
			if !version.DeleteMarker {
				version.Size, version.Etag, version.Tags = r.random.Int64N(4), "e", trialTags[r.random.IntN(2)]
			}
			requireResult(r.PutVersion(r.t.Context(), &cellindexv1.PutVersionRequest{
				Account: testAccount, Bucket: r.bucket.Name, Version: version, AllowMissingLocations: true,
				AllowDeleted: true, // An earlier trial has deleted a later null version.
			}))(r.t)
		}
	}
}

func (r *lifecycleTrial) writeRandomly(key string) {
	for r.hasWriters && r.random.IntN(3) > 0 {
		history, chosen := r.readHistories()[key], &cellindexv1.ObjectSummary{DeleteMarker: true}
		if len(history) > 0 {
			chosen = history[min(r.random.IntN(len(history)), r.random.IntN(len(history)))]
		}
		switch choice := r.random.IntN(40); {
		case choice == 0:
			r.putRandomRules()
		case choice == 1:
			r.putRandomVersioning()
		case choice < 6:
			r.deleteEntry(key, "")
		case choice < 19:
			r.deleteEntry(key, chosen.VersionId)
		case choice < 32 && !chosen.DeleteMarker:
			requireResult(r.PutObjectTagging(r.t.Context(), &cellindexv1.PutObjectTaggingRequest{
				Account: testAccount, Bucket: r.bucket.Name, Key: key, VersionId: chosen.VersionId,
				Tags: trialTags[1-len(chosen.Details.GetTags())],
			}))(r.t)
		default:
			requireResult(r.PutObject(r.t.Context(), &cellindexv1.PutObjectRequest{
				Account: testAccount, Bucket: r.bucket.Name, Key: key, Etag: "e",
			}))(r.t)
		}
	}
}

func (r *lifecycleTrial) ListObjectVersions(
	ctx context.Context, request *cellindexv1.ListObjectVersionsRequest,
) (*cellindexv1.ListObjectVersionsResponse, error) {
	if request.KeyMarker != "" && r.random.IntN(3) == 0 {
		r.writeRandomly(request.KeyMarker)
	}
	if r.random.IntN(30) == 0 {
		return nil, cellindexv1.NewError(cellindexv1.Error_RATE_LIMITED, "injected")
	}
	request.MaxKeys = &r.pageSize
	return r.Client.ListObjectVersions(ctx, request)
}

func (r *lifecycleTrial) DeleteObjects(
	ctx context.Context, request *cellindexv1.DeleteObjectsRequest,
) (*cellindexv1.DeleteObjectsResponse, error) {
	for _, object := range request.Objects {
		r.writeRandomly(object.Key)
	}
	before := r.readHistories()
	response := requireResult(r.Client.DeleteObjects(ctx, request))(r.t)
	after := r.readHistories()
	for key, history := range before {
		for _, index := range history.listExpiredIndexes(after[key]) {
			require.True(r.t, isDueByAnyRule(r.rules, history, index, time.Now()),
				"entry %d of %v expired under %+v, by %v", index, history, r.rules, request)
			r.expiredCount++
		}
	}
	r.rejectedCount += len(response.Results)
	return response, nil
}

func (r *lifecycleTrial) runPass() {
	r.replaceHistories()
	r.pageSize, r.hasWriters = []int32{1, 1, 2, 3, 5, 1000}[r.random.IntN(6)], r.random.IntN(3) > 0
	scanned := &cellindexv1.ScannedBucket{
		Account: testAccount, Name: r.bucket.Name, BucketId: r.bucket.BucketId,
		ConfigurationRevision: r.putRandomRules(),
	}
	rules := requireResult(parseLifecycle([]byte(formatModelRules(r.rules))))(r.t).Rules
	before, startTime := r.readHistories(), time.Now()
	gatewayTime := startTime.Add(time.Duration(r.random.IntN(2)) * 100 * fullDay)
	pass := lifecyclePass{r, scanned, lifecycleSchedule{rules, fullDay}, gatewayTime}
	require.NoError(r.t, pass.expireVersions(r.t.Context()))
	if r.hasWriters {
		return
	}
	after := r.readHistories()
	for key, history := range before {
		expiredIndexes := history.listExpiredIndexes(after[key])
		for index, entry := range history {
			isExpired := slices.Contains(expiredIndexes, index) || !after[key].containsWrite(entry)
			require.True(r.t, isExpired || !isDueByAnyRule(r.rules, history, index, startTime),
				"entry %d of %v remains under %+v", index, history, r.rules)
		}
	}
}

func TestLifecycleExpiresExactlyWhatTheModelFindsDueAtCommit(t *testing.T) {
	h := newHarness(t)
	h.startRegion()
	index := requireResult(client.New(t.Context(),
		client.Config{Endpoints: h.region.Endpoints, CallTimeout: time.Minute}))(t)
	t.Cleanup(func() { index.Close() })
	for i, name := range []string{"unversioned-whole", "unversioned-split", "versioned-whole", "versioned-split"} {
		created := requireResult(index.CreateBucket(t.Context(),
			&cellindexv1.CreateBucketRequest{Account: testAccount, Bucket: name}))(t)
		if isSplit := i%2 == 1; isSplit {
			h.runCLI("bucket", "split", testAccount+"/"+name, "--at", "b")
		}
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			trial := &lifecycleTrial{
				Client: index, t: t, random: rand.New(rand.NewPCG(uint64(i), 0)), isVersioned: i >= 2,
				bucket: &cellindexv1.Bucket{Name: name, BucketId: created.BucketId},
			}
			for range *trialCount {
				trial.runPass()
			}
			t.Logf("%d entries expired, and %d deletions were rejected", trial.expiredCount, trial.rejectedCount)
			require.Positive(t, min(trial.expiredCount, trial.rejectedCount))
		})
	}
}

// changingIndex calls change before each abort.
type changingIndex struct {
	*client.Client
	change func()
}

func (c changingIndex) AbortMultipartUpload(
	ctx context.Context, request *cellindexv1.AbortMultipartUploadRequest,
) (*cellindexv1.AbortMultipartUploadResponse, error) {
	c.change()
	return c.Client.AbortMultipartUpload(ctx, request)
}

func TestUploadSurvivesAChangedRuleAndAGatewayClockThatIsAhead(t *testing.T) {
	h, ctx := startHarness(t), t.Context()
	index := requireResult(client.New(ctx, client.Config{Endpoints: h.region.Endpoints}))(t)
	defer index.Close()
	requireResult(index.CreateMultipartUpload(ctx,
		&cellindexv1.CreateMultipartUploadRequest{Account: testAccount, Bucket: *testBucket, Key: "k"}))(t)
	rules := requireResult(parseLifecycle([]byte(formatRules("<Filter/><AbortIncompleteMultipartUpload>" +
		"<DaysAfterInitiation>1</DaysAfterInitiation></AbortIncompleteMultipartUpload>"))))(t).Rules
	bucket := &cellindexv1.ScannedBucket{Account: testAccount, Name: *testBucket}
	countRemainingUploads := func(day time.Duration, change func()) int {
		pass := lifecyclePass{
			changingIndex{index, change}, bucket, lifecycleSchedule{rules, day}, time.Now().Add(100 * fullDay),
		}
		require.NoError(t, pass.abortUploads(ctx))
		return len(requireResult(index.ListMultipartUploads(ctx,
			&cellindexv1.ListMultipartUploadsRequest{Account: testAccount, Bucket: *testBucket}))(t).Uploads)
	}
	require.Equal(t, 1, countRemainingUploads(fullDay, func() {}))

	var revision uint64
	require.Equal(t, 1, countRemainingUploads(time.Nanosecond, func() {
		revision = requireResult(index.PutBucketConfiguration(ctx, &cellindexv1.PutBucketConfigurationRequest{
			Account: testAccount, Bucket: *testBucket, Name: tagsDocument, Value: []byte("<Tagging/>"),
		}))(t).Revision
	}))
	bucket.ConfigurationRevision = revision
	require.Zero(t, countRemainingUploads(time.Nanosecond, func() {}))
}

func TestLongHistoryIsDividedIntoValidBatches(t *testing.T) {
	rules := requireResult(parseLifecycle([]byte(formatRules("<Filter/><NoncurrentVersionExpiration>" +
		"<NoncurrentDays>1</NoncurrentDays><NewerNoncurrentVersions>100</NewerNoncurrentVersions>" +
		"</NoncurrentVersionExpiration>"))))(t).Rules
	page := &cellindexv1.ListObjectVersionsResponse{IsTruncated: true}
	for index := range 1200 {
		page.Versions = append(page.Versions,
			&cellindexv1.ObjectSummary{Key: "k", IsLatest: index == 0, WriteId: int64(2000 - index)})
	}
	selector := versionSelector{schedule: lifecycleSchedule{rules, fullDay}, now: time.Now()}
	objects := selector.selectDeletions(page)
	require.Len(t, objects, 1200-101)
	require.Equal(t, maxNewerWriteIDCount/100, measureBatch(objects))
	require.Equal(t, maxDeletionCount, measureBatch(slices.Repeat([]*cellindexv1.ObjectIdentifier{{}}, 1001)))
}
