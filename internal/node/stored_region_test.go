package node

import (
	"archive/zip"
	"bytes"
	"flag"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/testing/protocmp"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/atomicfile"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/cell/ownership"
	"github.com/vokara/cellindex/internal/control/bootstrap"
)

var storedRegionOutput = flag.String(
	"write-stored-region",
	"",
	"new `FILE` for a region in the current format; never replace an existing one",
)

// transcriptName is the zip member that holds read requests and their
// responses, alternating, as length-delimited messages. Every other member is
// NODE/PATH, a file of a node's disk.
const transcriptName = "transcript"

// TestStoredRegionsOpen fails if a change makes existing data unreadable. Each
// zip file is a region that an earlier build wrote and that then lost power.
func TestStoredRegionsOpen(t *testing.T) {
	runInStoredRegions(t, "region-*.zip", func(t *testing.T, r *testRegion, zipFile fs.FS) {
		r.startAll()
		r.adoptStoredMap()
		r.requireTranscript(zipFile)
		for _, cell := range r.routingMap.Cells() {
			require.True(t, r.scrubCell(cell.ID).Consistent, cell.ID)
		}
		time.Sleep(10 * time.Second)
		for _, machine := range r.listMachines() {
			for _, report := range machine.node.Report().Replicas {
				require.Zero(t, report.Status.Counters.SnapshotsInstalled, "a replica was rebuilt instead of opened")
				require.Equal(t, peerpb.CurrentProtocol, report.Status.Cell.ProtocolVersion)
			}
		}
		r.requireMigratedParts()
		r.requireTranscript(zipFile)
		require.NoError(t, r.putObject(testCell, "after-upgrade"))
	})
}

// requireMigratedParts waits until every cell has ordered its rows by object key, and reads the parts of fillBucket.
func (r *testRegion) requireMigratedParts() {
	r.waitUntil("every bucket is migrated", func() bool {
		migratedCellCount := 0
		for _, machine := range r.listMachines() {
			for _, report := range machine.node.Report().Replicas {
				if contents := report.Cell.GetContents(); contents != nil && contents.UnmigratedBucketCount == 0 {
					migratedCellCount++
				}
			}
		}
		return migratedCellCount == 3
	})
	buckets := r.sendRequest(&cellindexv1.ListBucketsRequest{Account: testAccount}).GetListBuckets().Buckets
	require.NotEmpty(r.t, buckets)
	for _, bucket := range buckets {
		request := &cellindexv1.GetObjectRequest{
			Account: testAccount, Bucket: bucket.Name, Key: "multipart", PartNumber: 1,
		}
		require.Equal(r.t, "multipart", string(r.sendRequest(request).GetGetObject().Parts[0].Location))
	}
}

// The cell has no leader before its recovery, so its source still has the version of the earlier build.
func TestStoredRegionsAreRecovered(t *testing.T) {
	t.Run("from a replica", func(t *testing.T) {
		runInStoredRegions(t, "region-*.zip", func(_ *testing.T, r *testRegion, zipFile fs.FS) {
			r.recoverFromOneReplica()
			r.requireNewHistory()
			r.requireTranscript(zipFile)
			r.requireMigratedParts()
		})
	})
	t.Run("from an archive", func(t *testing.T) {
		runInStoredRegions(t, "region-v4*.zip", func(t *testing.T, r *testRegion, _ fs.FS) {
			r.startAll()
			r.adoptStoredMap()
			bucket := r.findBucket(testCell)
			request := &cellindexv1.GetObjectRequest{Account: testAccount, Bucket: bucket, Key: "recovered"}
			r.sendRequest(request)
			r.recoverNewestArchive(testCell)
			r.requireNewHistory()
			_, err := r.client.GetObject(t.Context(), request)
			require.ErrorIs(t, err, cellindexv1.Error_NO_SUCH_KEY)
			request.Key = "multipart"
			r.sendRequest(request)
		})
	})
}

// runInStoredRegions calls test for each zip file that matches pattern, with its disks on machines that are off.
func runInStoredRegions(t *testing.T, pattern string, test func(t *testing.T, r *testRegion, zipFile fs.FS)) {
	zipPaths, err := filepath.Glob(filepath.Join("testdata", pattern))
	require.NoError(t, err)
	require.NotEmpty(t, zipPaths)
	for _, zipPath := range zipPaths {
		t.Run(filepath.Base(zipPath), func(t *testing.T) {
			zipFile, err := zip.OpenReader(zipPath)
			require.NoError(t, err)
			defer zipFile.Close()
			synctest.Test(t, func(t *testing.T) {
				r := newTestRegion(t)
				for _, machine := range r.listMachines() {
					machine.extractDisk(zipFile)
				}
				test(t, r, zipFile)
			})
		})
	}
}

// recoverFromOneReplica starts all machines after it has deleted the other replicas of testCell.
func (r *testRegion) recoverFromOneReplica() {
	var discardedNodes []string
	hasSource := false
	for _, machine := range r.listMachines() {
		for _, name := range machine.listDirectory("/data/replicas") {
			switch {
			case !strings.HasPrefix(name, testCell.String()):
			case hasSource:
				require.NoError(r.t, machine.disk.RemoveAll(path.Join("/data/replicas", name)))
				discardedNodes = append(discardedNodes, machine.name)
			default:
				hasSource = true
			}
		}
	}
	r.startAll()
	time.Sleep(5 * time.Second)
	_, err := r.recoverCell(discardedNodes...)
	require.NoError(r.t, err)
	r.adoptStoredMap()
}

// requireNewHistory checks that testCell has made the full time jump of the current protocol version.
func (r *testRegion) requireNewHistory() {
	request := &cellindexv1.GetBucketRequest{Account: testAccount, Bucket: r.findBucket(testCell)}
	response := r.sendRequest(request).GetGetBucket()
	require.GreaterOrEqual(r.t, time.Duration(response.SpanTime), ownership.MinResumeTime)
	require.NotZero(r.t, response.HistoryId)
}

func TestWriteStoredRegion(t *testing.T) {
	if *storedRegionOutput == "" {
		t.Skip("requires -write-stored-region")
	}
	output, err := os.OpenFile(*storedRegionOutput, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	require.NoError(t, err)
	zipFile := zip.NewWriter(output)
	synctest.Test(t, func(t *testing.T) {
		r := newTestRegion(t)
		r.startAll()
		_, err := (&bootstrap.Service{Pool: r.w.node.pool}).InitializeRegion(
			t.Context(),
			&cellindexv1.InitializeRegionRequest{
				Addresses: []string{r.a.address, r.b.address, r.c.address, r.w.address},
				CellCount: 3, ReplicaCount: 3, ShardsPerAccount: 64, GarbageGracePeriodNanoseconds: int64(time.Hour),
			},
		)
		require.NoError(t, err)
		r.adoptStoredMap()
		r.writeTranscript(zipFile, r.writeEveryRecordKind())
		r.waitUntilProblemFree()
		for _, machine := range r.listMachines() {
			machine.powerOff()
			machine.zipDisk(zipFile)
		}
	})
	require.NoError(t, zipFile.Close())
	require.NoError(t, output.Close())
}

func (r *testRegion) adoptStoredMap() {
	r.routingMap = r.w.node.maps.Current()
	r.waitUntilProblemFree()
	r.connectClient()
}

func (r *testRegion) waitUntilProblemFree() {
	r.waitUntil("the region has no problem", func() bool { return len(r.getStatus().Problems) == 0 })
}

func (r *testRegion) sendRequest(request interface{ Envelope() *cellindexv1.Request }) *cellindexv1.Response {
	response, err := r.client.Do(r.t.Context(), request.Envelope())
	require.NoError(r.t, err)
	return response
}

// writeEveryRecordKind leaves one bucket in a recovered cell, one moved, and one
// only in the logs. It returns the requests that read them back.
func (r *testRegion) writeEveryRecordKind() []*cellindexv1.Request {
	reads := r.fillBucket(r.findBucket(1))
	// A rebuilt replica holds its data in tables.
	rebuilt := r.findMachine(r.getStatus().Cells[0].Leader)
	rebuilt.powerOff()
	rebuilt.wipeDisk()
	rebuilt.start()
	r.waitUntilProblemFree()
	time.Sleep(10 * time.Second) // The control cell must observe that too.

	movedBucket, lastBucket := r.findBucket(2), r.findBucket(3)
	reads = append(reads, r.fillBucket(movedBucket)...)
	connection, err := r.w.node.pool.Get(r.findMachine(r.getStatus().Control.Leader).address)
	require.NoError(r.t, err)
	_, err = cellindexv1.NewMoveServiceClient(connection).MoveBucket(r.t.Context(), &cellindexv1.MoveBucketRequest{
		Account:     testAccount,
		Bucket:      movedBucket,
		Destination: "cell-003",
	})
	require.NoError(r.t, err)
	key := r.routingMap.Hasher().Key(testAccount, movedBucket)
	r.waitUntil("the bucket has moved", func() bool { return r.w.node.maps.Current().Lookup(key.Start()).Cell == 3 })

	r.waitUntilProblemFree()
	for _, machine := range r.listMachines() {
		machine.powerOff()
	}
	r.recoverFromOneReplica()

	reads = append(reads, r.fillBucket(lastBucket)...)
	return append(reads, (&cellindexv1.ListBucketsRequest{Account: testAccount}).Envelope())
}

// fillBucket writes versions, a delete marker, garbage, and a completed and an open upload.
func (r *testRegion) fillBucket(bucket string) []*cellindexv1.Request {
	const etag = "9e107d9d372bb6826bd81d3542a419d6"
	putObject := func(key, location string) {
		r.sendRequest(&cellindexv1.PutObjectRequest{
			Account:      testAccount,
			Bucket:       bucket,
			Key:          key,
			Size:         7,
			Etag:         etag,
			Location:     []byte(location),
			ContentType:  "image/jpeg",
			UserMetadata: map[string]string{"camera": "front"},
			Tags:         []*cellindexv1.Tag{{Key: "class", Value: "hot"}},
		})
	}
	startUpload := func(key string) string {
		id := r.sendRequest(&cellindexv1.CreateMultipartUploadRequest{
			Account: testAccount,
			Bucket:  bucket,
			Key:     key,
		}).GetCreateMultipartUpload().UploadId
		r.sendRequest(&cellindexv1.UploadPartRequest{
			Account:    testAccount,
			Bucket:     bucket,
			Key:        key,
			UploadId:   id,
			PartNumber: 1,
			Size:       9,
			Etag:       etag,
			Location:   []byte(key),
		})
		return id
	}
	r.sendRequest(&cellindexv1.CreateBucketRequest{Account: testAccount, Bucket: bucket})
	putObject("versioned", "garbage")
	putObject("versioned", "null-version")
	putObject("deleted", "behind-marker")
	r.sendRequest(&cellindexv1.PutBucketVersioningRequest{Account: testAccount, Bucket: bucket, Enabled: true})
	putObject("versioned", "current-version")
	r.sendRequest(&cellindexv1.DeleteObjectRequest{Account: testAccount, Bucket: bucket, Key: "deleted"})
	r.sendRequest(&cellindexv1.CompleteMultipartUploadRequest{
		Account:  testAccount,
		Bucket:   bucket,
		Key:      "multipart",
		UploadId: startUpload("multipart"),
		Parts:    []*cellindexv1.CompletedPart{{PartNumber: 1, Etag: etag}},
	})
	return []*cellindexv1.Request{
		(&cellindexv1.ListPartsRequest{
			Account:  testAccount,
			Bucket:   bucket,
			Key:      "open",
			UploadId: startUpload("open"),
		}).Envelope(),
		(&cellindexv1.ListMultipartUploadsRequest{Account: testAccount, Bucket: bucket}).Envelope(),
		(&cellindexv1.ListObjectVersionsRequest{Account: testAccount, Bucket: bucket}).Envelope(),
		(&cellindexv1.GetObjectRequest{Account: testAccount, Bucket: bucket, Key: "versioned"}).Envelope(),
		(&cellindexv1.GetObjectRequest{
			Account:   testAccount,
			Bucket:    bucket,
			Key:       "versioned",
			VersionId: "null",
		}).Envelope(),
		(&cellindexv1.GetObjectRequest{Account: testAccount, Bucket: bucket, Key: "multipart"}).Envelope(),
		(&cellindexv1.GetBucketUsageRequest{Account: testAccount, Bucket: bucket}).Envelope(),
	}
}

func (r *testRegion) writeTranscript(zipFile *zip.Writer, requests []*cellindexv1.Request) {
	transcript, err := zipFile.Create(transcriptName)
	require.NoError(r.t, err)
	for _, request := range requests {
		response, err := r.client.Do(r.t.Context(), request)
		require.NoError(r.t, err)
		for _, message := range []proto.Message{request, response} {
			_, err := protodelim.MarshalTo(transcript, message)
			require.NoError(r.t, err)
		}
	}
}

func (r *testRegion) requireTranscript(zipFile fs.FS) {
	content, err := fs.ReadFile(zipFile, transcriptName)
	require.NoError(r.t, err)
	require.NotEmpty(r.t, content)
	for transcript := bytes.NewReader(content); transcript.Len() > 0; {
		request, expected := &cellindexv1.Request{}, &cellindexv1.Response{}
		require.NoError(r.t, protodelim.UnmarshalFrom(transcript, request))
		require.NoError(r.t, protodelim.UnmarshalFrom(transcript, expected))
		actual, err := r.client.Do(r.t.Context(), request)
		require.NoError(r.t, err, "%v", request)
		difference := cmp.Diff(expected, actual, protocmp.Transform(),
			// The transcripts predate these fields.
			protocmp.IgnoreFields(&cellindexv1.Object{}, "write_id"),
			protocmp.IgnoreFields(&cellindexv1.GetBucketUsageResponse{}, "storage_classes"),
			protocmp.IgnoreFields(&cellindexv1.ObjectSummary{}, "write_id"))
		require.Empty(r.t, difference, "%v", request)
	}
}

// listFiles returns the paths of all files below directory.
func (m *testMachine) listFiles(directory string) (filePaths []string) {
	for _, name := range m.listDirectory(directory) {
		entryPath := path.Join(directory, name)
		info, err := m.disk.Stat(entryPath)
		require.NoError(m.region.t, err)
		if info.IsDir() {
			filePaths = append(filePaths, m.listFiles(entryPath)...)
		} else {
			filePaths = append(filePaths, entryPath)
		}
	}
	return filePaths
}

func (m *testMachine) zipDisk(zipFile *zip.Writer) {
	for _, filePath := range m.listFiles("/data") {
		member, err := zipFile.Create(m.name + filePath)
		require.NoError(m.region.t, err)
		_, err = member.Write(m.readFile(filePath))
		require.NoError(m.region.t, err)
	}
}

func (m *testMachine) extractDisk(zipFile *zip.ReadCloser) {
	t := m.region.t
	for _, member := range zipFile.File {
		if filePath, found := strings.CutPrefix(member.Name, m.name+"/"); found {
			content, err := fs.ReadFile(zipFile, member.Name)
			require.NoError(t, err)
			require.NoError(t, m.disk.MkdirAll("/"+path.Dir(filePath), 0o750))
			require.NoError(t, atomicfile.Write(m.disk, "/"+filePath, content))
			for directory := "/" + path.Dir(filePath); directory != "/"; directory = path.Dir(directory) {
				require.NoError(t, atomicfile.SyncDirectory(m.disk, path.Dir(directory)))
			}
		}
	}
}
