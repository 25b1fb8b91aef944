package storage_test

import (
	"flag"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/base/routing/routingtest"
	"github.com/vokara/cellindex/internal/cell/index"
	"github.com/vokara/cellindex/internal/cell/index/indextest"
	"github.com/vokara/cellindex/internal/storage"
	"github.com/vokara/cellindex/internal/testing/bench/workload"
)

var (
	objectCount = flag.Int("objects", 500_000, "Objects that the benchmark preloads")
	cacheMiB    = flag.Int64("cache-mib", 2048, "Cache size of the benchmark's engine")
)

const callsPerBatch = 256

// BenchmarkWorkload runs checked calls on a leader's store, without Raft and
// network. CPU time includes flushes, compactions and the generator. File reads
// are counted above the page cache, so each would reach the disk without one.
func BenchmarkWorkload(b *testing.B) {
	spec, err := workload.LoadSpec(workload.StandardName)
	require.NoError(b, err)
	dataset, err := workload.NewDataset(spec, *objectCount)
	require.NoError(b, err)
	leader := newLeader(b)
	preloadCPU := measureCPU(func() { leader.preloadDataset(b, dataset) })
	diskUsage := leader.store.DiskUsage()
	b.Logf("preload: %v of CPU and %.1f bytes of disk per object",
		preloadCPU/time.Duration(*objectCount), float64(diskUsage)/float64(*objectCount))

	uniformGet := spec
	uniformGet.Mix, uniformGet.AbsentGetFraction = workload.Mix{Get: 1}, 0
	uniformGet.KeyPopularitySkew, uniformGet.BucketPopularitySkew = 0, spec.BucketSizeSkew
	absentGet, list := uniformGet, spec
	absentGet.AbsentGetFraction, list.Mix, list.DelimiterListFraction = 1, workload.Mix{List: 1}, 0
	delimiterList, longList := list, list
	delimiterList.DelimiterListFraction, longList.ListMaxKeys = 1, 1000
	for _, shape := range []struct {
		name string
		spec workload.Spec
	}{
		{"standard", spec}, {"uniform-get", uniformGet}, {"absent-get", absentGet},
		{"list", list}, {"list-delimiter", delimiterList}, {"list-directory", longList},
	} {
		b.Run(shape.name, func(b *testing.B) {
			dataset.Spec = shape.spec
			generator, startReadCount := workload.NewGenerator(dataset, rand.Uint64()), leader.fs.readCount.Load()
			startReadSize := leader.fs.readSize.Load()
			leader.readDuration = 0
			cpu := measureCPU(func() {
				for b.Loop() {
					leader.submitCall(b, generator.Next(0))
				}
				leader.executeBatch(b)
			})
			b.ReportMetric(float64(cpu)/float64(b.N), "cpu-ns/op")
			b.ReportMetric(float64(leader.readDuration)/float64(b.N), "read-ns/op")
			b.ReportMetric(float64(leader.fs.readCount.Load()-startReadCount)/float64(b.N), "file-reads/op")
			b.ReportMetric(float64(leader.fs.readSize.Load()-startReadSize)/1024/float64(b.N), "file-KiB/op")
		})
	}
}

func measureCPU(run func()) time.Duration {
	var before, after syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &before)
	run()
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &after)
	return time.Duration(after.Utime.Nano() + after.Stime.Nano() - before.Utime.Nano() - before.Stime.Nano())
}

// leader uses a store in the way of a cell's leader.
type leader struct {
	fs        *countingFS
	store     *storage.Store
	overlay   *storage.Overlay
	hasher    routing.Hasher
	reader    index.Reader
	evaluator index.Evaluator
	batch     []workload.Call
	// readDuration is the time spent on reads and on encoding their responses.
	readDuration time.Duration
	frame        []byte
}

func newLeader(b *testing.B) *leader {
	fs := &countingFS{FS: vfs.Default}
	engine := storage.NewEngine(storage.EngineConfig{FS: fs, CacheSize: *cacheMiB << 20})
	b.Cleanup(engine.Close)
	store, err := engine.Open(b.TempDir())
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, store.Close()) })
	hasher := routingtest.NewHasher(b, 1)
	return &leader{fs: fs, store: store, overlay: store.NewOverlay(), hasher: hasher}
}

// preloadDataset returns once compactions have stopped changing the store.
func (l *leader) preloadDataset(b *testing.B, dataset *workload.Dataset) {
	submit := func(request *cellindexv1.Request) {
		l.submitCall(b, workload.Call{
			Request: request,
			Check:   func(_ *cellindexv1.Response, err error) error { return err },
		})
	}
	type chunk struct {
		bucketIndex int
		first, end  uint64
	}
	var chunks []chunk
	for bucketIndex, bucket := range dataset.Buckets {
		submit((&cellindexv1.CreateBucketRequest{Account: bucket.Account, Bucket: bucket.Name}).Envelope())
		if bucket.IsVersioned {
			submit(
				(&cellindexv1.PutBucketVersioningRequest{
					Account: bucket.Account,
					Bucket:  bucket.Name,
					Enabled: true,
				}).Envelope(),
			)
		}
		for first := uint64(0); first < bucket.ObjectCount; first += callsPerBatch {
			chunks = append(chunks, chunk{bucketIndex, first, min(first+callsPerBatch, bucket.ObjectCount)})
		}
	}
	for _, i := range rand.Perm(len(chunks)) {
		for objectIndex := chunks[i].first; objectIndex < chunks[i].end; objectIndex++ {
			submit(dataset.NewPreloadRequest(chunks[i].bucketIndex, objectIndex))
		}
	}
	l.executeBatch(b)
	require.NoError(b, l.store.Flush())
	for readCount := int64(-1); readCount != l.fs.readCount.Load(); time.Sleep(time.Second) {
		readCount = l.fs.readCount.Load()
	}
}

func (l *leader) submitCall(b *testing.B, call workload.Call) {
	l.batch = append(l.batch, call)
	if len(l.batch) == callsPerBatch {
		l.executeBatch(b)
	}
}

func (l *leader) executeBatch(b *testing.B) {
	view, transaction := l.store.NewView(), l.overlay.Begin()
	defer view.Close()
	scope := index.Scope{Time: time.Hour, WallTime: time.Now(), GarbageGracePeriod: time.Hour}
	for _, call := range l.batch {
		scope.Key = l.hasher.Key(call.Request.Account(), call.Request.Bucket())
		scope.Span = routing.SingleKeySpan(scope.Key)
		var err error
		if call.Request.IsMutation() {
			err = call.Check(l.evaluator.Evaluate(transaction, scope, call.Request))
		} else {
			err = call.Check(l.timeRead(view, scope, call.Request))
		}
		if err != nil {
			b.Fatal(err)
		}
	}
	l.batch = l.batch[:0]
	l.evaluator.Flush(transaction)
	if effects := transaction.Commit(); len(effects) > 0 {
		appliedIndex, _ := l.store.Applied()
		require.NoError(b, l.store.Apply(appliedIndex+1, 1, effects))
		l.overlay.ReleaseOldest()
	}
}

func (l *leader) timeRead(
	view *storage.View,
	scope index.Scope,
	request *cellindexv1.Request,
) (*cellindexv1.Response, error) {
	startTime := time.Now()
	response, err := l.reader.Read(view, scope, request)
	if err == nil {
		size := response.SizeVT()
		l.frame = slices.Grow(l.frame[:0], size)[:size]
		_, err = response.MarshalToSizedBufferVT(l.frame)
	}
	l.readDuration += time.Since(startTime)
	defer index.RecycleResponse(response)
	return indextest.ReceiveResponse(response), err
}

type countingFS struct {
	vfs.FS
	readCount, readSize atomic.Int64
}

func (fs *countingFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(path, options...)
	if err != nil {
		return nil, err
	}
	return countingFile{file, fs}, nil
}

type countingFile struct {
	vfs.File
	fs *countingFS
}

func (f countingFile) ReadAt(data []byte, offset int64) (int, error) {
	f.fs.readCount.Add(1)
	f.fs.readSize.Add(int64(len(data)))
	return f.File.ReadAt(data, offset)
}
