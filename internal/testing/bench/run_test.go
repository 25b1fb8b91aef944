package bench

import (
	"context"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv/kvtest"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/base/routing/routingtest"
	"github.com/vokara/cellindex/internal/cell/index"
	"github.com/vokara/cellindex/internal/cell/index/indextest"
	"github.com/vokara/cellindex/internal/testing/bench/workload"
)

type executeFunc func(*cellindexv1.Request) (*cellindexv1.Response, error)

// memoryTarget runs the real data model on an in-memory store, as two cells.
type memoryTarget struct {
	mutex  sync.Mutex
	hasher routing.Hasher
	store  *kvtest.Store
	// handle is execute unless a test injects a fault.
	handle executeFunc
}

func (m *memoryTarget) Locate(account, bucket string) routing.CellID {
	return 1 + routing.CellID(m.hasher.Key(account, bucket)[routing.KeySize-1]%2)
}

func (m *memoryTarget) Submit(request *cellindexv1.Request, _ time.Time, done Callback) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	done(m.handle(request))
}

func (m *memoryTarget) executeRequest(request *cellindexv1.Request) (*cellindexv1.Response, error) {
	if err := index.Validate(request); err != nil {
		return nil, err
	}
	key := m.hasher.Key(request.Account(), request.Bucket())
	scope := index.Scope{Key: key, Span: routing.FullSpan, WallTime: time.Now()}
	if !request.IsMutation() {
		response, err := new(index.Reader).Read(m.store, scope, request)
		return indextest.ReceiveResponse(response), err
	}
	var evaluator index.Evaluator
	defer evaluator.Flush(m.store)
	return evaluator.Evaluate(m.store, scope, request)
}

func ignoreProgress(uint64, uint64) {}

// preloadTarget loads a small data set from two generators.
func preloadTarget(t *testing.T, workloadName string) (*memoryTarget, RunConfig) {
	spec, err := workload.LoadSpec(workloadName)
	require.NoError(t, err)
	spec.ObjectsPerBucket, spec.BucketsPerAccount, spec.ObjectsPerDirectory, spec.ListMaxKeys = 40, 1, 8, 5
	dataset, err := workload.NewDataset(spec, 400)
	require.NoError(t, err)
	hasher := routingtest.NewHasher(t, 2)
	target := &memoryTarget{hasher: hasher, store: kvtest.NewStore()}
	target.handle = target.executeRequest
	for i := range 2 {
		require.NoError(t, Preload(t.Context(), target, dataset, Share{i, 2}, ignoreProgress))
	}
	return target, RunConfig{Dataset: dataset, Seed: 1, Rate: 500, Duration: 4 * time.Second, Timeout: time.Second}
}

func runSimulated(t *testing.T, target Target, config RunConfig) (result *Result) {
	synctest.Test(t, func(t *testing.T) {
		var err error
		result, err = Run(t.Context(), target, config)
		require.NoError(t, err)
	})
	return result
}

func TestRunFollowsRateAndMix(t *testing.T) {
	examples, err := filepath.Glob("../../../examples/workloads/*.yaml")
	require.NoError(t, err)
	require.NotEmpty(t, examples)
	for _, name := range append(examples, workload.StandardName) {
		t.Run(filepath.Base(name), func(t *testing.T) {
			target, config := preloadTarget(t, name)
			summary := runSimulated(t, target, config).Summarize(0)
			require.Empty(t, summary.ErrorSamples)

			spec := config.Dataset.Spec
			burst, mix, mixedFraction := spec.Burst, spec.Mix, 1-spec.HotBucketFraction*spec.AscendingPutFraction
			expectedRate := config.Rate * (1 + (burst.Multiplier-1)*burst.Duration.Seconds()/config.Duration.Seconds())
			require.InEpsilon(t, expectedRate, summary.AchievedRate, 0.1)
			getCount := summary.Operations[workload.Get].Region.CallCount
			getFraction := float64(getCount) / float64(summary.Total.Region.CallCount)
			require.InDelta(t, mixedFraction*mix.Get/(mix.Get+mix.Put+mix.Delete+mix.List), getFraction, 0.05)
			require.NoError(t, Audit(t.Context(), target, config.Dataset, Share{}, ignoreProgress))
			require.NoError(t, AuditByListing(t.Context(), target, config.Dataset, Share{}, ignoreProgress))
		})
	}
}

func TestAuditByListingDetectsEachMissingOrChangedObject(t *testing.T) {
	target, config := preloadTarget(t, workload.StandardName)
	requireAuditError := func(change *cellindexv1.Request, expected string) {
		_, err := target.executeRequest(change)
		require.NoError(t, err)
		require.ErrorContains(t, AuditByListing(t.Context(), target, config.Dataset, Share{}, ignoreProgress), expected)
	}
	target.handle = func(request *cellindexv1.Request) (*cellindexv1.Response, error) {
		if list := request.GetListObjects(); list != nil {
			list.MaxKeys = new(int32(7))
		}
		return target.executeRequest(request)
	}
	for objectIndex := range config.Dataset.Buckets[1].ObjectCount {
		original := config.Dataset.NewPreloadRequest(1, objectIndex)
		changed := original.GetPutObject().CloneVT()
		changed.Size++
		requireAuditError(changed.Envelope(), "has size")
		deletion := &cellindexv1.DeleteObjectRequest{Account: changed.Account, Bucket: changed.Bucket, Key: changed.Key}
		requireAuditError(deletion.Envelope(), "is missing")
		_, err := target.executeRequest(original)
		require.NoError(t, err)
	}
}

func TestRunDetectsWrongAnswers(t *testing.T) {
	type listPage = cellindexv1.ListObjectsResponse
	for expected, corrupt := range map[string]func(*cellindexv1.Object, *listPage){
		"has size":           func(object *cellindexv1.Object, _ *listPage) { object.Size++ },
		"no generator wrote": func(object *cellindexv1.Object, _ *listPage) { object.Location = nil },
		"has entry":          func(_ *cellindexv1.Object, page *listPage) { slices.Reverse(page.Objects) },
		"omits":              func(_ *cellindexv1.Object, page *listPage) { page.IsTruncated = false },
		`part=" omits "events`: func(_ *cellindexv1.Object, page *listPage) {
			page.CommonPrefixes = page.CommonPrefixes[min(1, len(page.CommonPrefixes)):]
		},
	} {
		target, config := preloadTarget(t, workload.StandardName)
		target.handle = func(request *cellindexv1.Request) (*cellindexv1.Response, error) {
			response, err := target.executeRequest(request)
			if object := response.GetGetObject().GetObject(); object != nil {
				corrupt(object, &listPage{})
			} else if page := response.GetListObjects(); page != nil {
				corrupt(&cellindexv1.Object{}, page)
			}
			return response, err
		}
		result := runSimulated(t, target, config)
		require.Positive(t, result.WrongAnswerCount, expected)
		require.Contains(t, result.ErrorSamples[0], expected)
	}
}

func TestRunDetectsLostWrites(t *testing.T) {
	for expected, isDropped := range map[string]func(*cellindexv1.Request) bool{
		"after the later write": func(request *cellindexv1.Request) bool { return request.GetPutObject() != nil },
		"was deleted":           func(request *cellindexv1.Request) bool { return request.GetDeleteObject() != nil },
	} {
		target, config := preloadTarget(t, workload.StandardName)
		target.handle = func(request *cellindexv1.Request) (*cellindexv1.Response, error) {
			if isDropped(request) {
				return &cellindexv1.Response{}, nil
			}
			return target.executeRequest(request)
		}
		result := runSimulated(t, target, config)
		require.Positive(t, result.WrongAnswerCount, expected)
		require.Contains(t, result.ErrorSamples[0], expected)
	}
}

func TestRunAttributesOutageToItsCellAndAccounts(t *testing.T) {
	const failedCell routing.CellID = 2
	target, config := preloadTarget(t, workload.StandardName)
	config.Rate = 2 * minCallsPerProbe / minProbeInterval.Seconds()
	config.ProbeCells, config.WatchedCells = true, []routing.CellID{failedCell}
	target.handle = func(request *cellindexv1.Request) (*cellindexv1.Response, error) {
		// The simulated clock starts at second 0.
		if time.Now().Second() == 1 && target.Locate(request.Account(), request.Bucket()) == failedCell {
			return nil, cellindexv1.Errorf(cellindexv1.Error_UNAVAILABLE, "cell is down")
		}
		return target.executeRequest(request)
	}
	expectedAccountCount := 0
	for _, bucket := range config.Dataset.Buckets {
		if target.Locate(bucket.Account, bucket.Name) == failedCell {
			expectedAccountCount++
		}
	}

	summary := runSimulated(t, target, config).Summarize(1)
	require.Zero(t, summary.WrongAnswerCount)
	require.Equal(t, []routing.CellID{failedCell}, summary.FailedCells)
	require.Equal(t, failedCell, summary.Total.WorstCellID)
	require.Equal(t, expectedAccountCount, summary.Impairment.AccountSeconds)
	require.Equal(t, summary.ErrorCount, summary.Windows[1].Watched.ErrorCount)
	require.Equal(t, failedCell, summary.LongestOutage.Cell)
	require.InDelta(t, 1, summary.LongestOutage.Seconds, minProbeInterval.Seconds())
}

func TestWaitForWriteProbesLastsWhileACellServesOnlyReads(t *testing.T) {
	const outageDuration = 40 * time.Second
	target, config := preloadTarget(t, workload.StandardName)
	config.ProbeCells, config.Rate, config.Duration = true, 400, time.Minute
	synctest.Test(t, func(t *testing.T) {
		prepared, err := Prepare(t.Context(), target, config)
		require.NoError(t, err)
		outageStart := time.Now().Add(2 * time.Second)
		target.handle = func(request *cellindexv1.Request) (*cellindexv1.Response, error) {
			isInOutage := time.Now().After(outageStart) && time.Since(outageStart) < outageDuration
			if isInOutage && request.IsMutation() && target.Locate(request.Account(), request.Bucket()) == 2 {
				return nil, cellindexv1.Errorf(cellindexv1.Error_UNAVAILABLE, "the leader cannot write yet")
			}
			return target.executeRequest(request)
		}
		var run sync.WaitGroup
		defer run.Wait()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		run.Go(func() { _, _ = prepared.RunAt(ctx, time.Time{}) })
		time.Sleep(time.Until(outageStart) + time.Second)
		require.NoError(t, prepared.WaitForWriteProbes(ctx))
		outageEnd := outageStart.Add(outageDuration)
		require.WithinRange(t, time.Now(), outageEnd, outageEnd.Add(2*time.Second))
	})
}

func TestResultsMergeThroughFiles(t *testing.T) {
	target, config := preloadTarget(t, workload.StandardName)
	first := runSimulated(t, target, config)
	config.Seed++
	second := runSimulated(t, target, config)
	expectedCallCount := first.SendLag.CallCount() + second.SendLag.CallCount()
	path := filepath.Join(t.TempDir(), "second.result")
	require.NoError(t, second.WriteFile(path))
	decoded, err := MergeResultFiles(path)
	require.NoError(t, err)

	require.NoError(t, first.Merge(decoded))
	require.Equal(t, expectedCallCount, first.Summarize(0).Total.Region.CallCount)
	require.ErrorContains(t, first.Merge(decoded), "already merged")
	decoded.StartTime = decoded.StartTime.Add(time.Minute)
	require.ErrorContains(t, first.Merge(decoded), "result covers")
}
