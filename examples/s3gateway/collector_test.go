package main

import (
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
)

const lostBucket = "lost"

var lostSpan, healthySpan = &cellindexv1.Span{Last: []byte{1}}, &cellindexv1.Span{First: []byte{1}}

// fakeIndex has a cell that never answers, with lostSpan and lostBucket, and a healthy cell.
type fakeIndex struct {
	garbageLocations []string
	releaser         owner
}

var testOwner = owner{testAccount, *testBucket, "k"}

func waitForCallTimeout(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	<-ctx.Done()
	return ctx.Err()
}

func (*fakeIndex) ListSpans() []*cellindexv1.Span { return []*cellindexv1.Span{lostSpan, healthySpan} }

func (*fakeIndex) ScanBuckets(
	context.Context, *cellindexv1.ScanBucketsRequest,
) (*cellindexv1.ScanBucketsResponse, error) {
	bucket := &cellindexv1.ScannedBucket{Account: testAccount, Name: *testBucket}
	return &cellindexv1.ScanBucketsResponse{Buckets: []*cellindexv1.ScannedBucket{bucket}}, nil
}

func (*fakeIndex) LocateKey(_, bucket, _ string) client.CellID {
	if bucket == lostBucket {
		return 1
	}
	return 2
}

func (*fakeIndex) GetBucket(
	ctx context.Context, request *cellindexv1.GetBucketRequest,
) (*cellindexv1.GetBucketResponse, error) {
	if request.Bucket == lostBucket {
		return nil, waitForCallTimeout(ctx)
	}
	return &cellindexv1.GetBucketResponse{}, nil
}

func (f *fakeIndex) FetchGarbage(
	ctx context.Context, request *cellindexv1.FetchGarbageRequest,
) (*cellindexv1.FetchGarbageResponse, error) {
	if request.Span == lostSpan {
		return nil, waitForCallTimeout(ctx)
	}
	page := &cellindexv1.FetchGarbageResponse{}
	for _, location := range f.garbageLocations {
		record := &cellindexv1.GarbageRecord{
			RecordId: []byte(location), Location: []byte(location),
			Account: f.releaser.Account, Bucket: f.releaser.Bucket, Key: f.releaser.Key,
		}
		page.Records = append(page.Records, record)
	}
	return page, nil
}

func (f *fakeIndex) AcknowledgeGarbage(
	_ context.Context, request *cellindexv1.AcknowledgeGarbageRequest,
) (*cellindexv1.AcknowledgeGarbageResponse, error) {
	f.garbageLocations = slices.DeleteFunc(f.garbageLocations, func(location string) bool {
		return location == string(request.RecordIds[0])
	})
	return &cellindexv1.AcknowledgeGarbageResponse{ProcessedCount: 1}, nil
}

func (*fakeIndex) ResolveLocation(
	ctx context.Context, request *cellindexv1.ResolveLocationRequest,
) (*cellindexv1.ResolveLocationResponse, error) {
	if request.Bucket == lostBucket {
		return nil, waitForCallTimeout(ctx)
	}
	return &cellindexv1.ResolveLocationResponse{State: cellindexv1.ResolveLocationResponse_UNREFERENCED}, nil
}

func writeLabelledBlob(t *testing.T, store blobStore, bucket string) (location string) {
	location = requireResult(store.receiveBlob(strings.NewReader("content")))(t).location
	require.NoError(t, store.publishBlob(location, label{owner: owner{testAccount, bucket, "k"}}))
	return location
}

func writeCommittedBlob(t *testing.T, store blobStore) (location string) {
	location = writeLabelledBlob(t, store, *testBucket)
	require.NoError(t, store.removeFile(unresolvedDirectory, location))
	return location
}

func TestLostCellDoesNotDelayCollection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := requireResult(openBlobStore(t.TempDir()))(t)
		unresolved, unreferenced := writeLabelledBlob(t, store, lostBucket), writeLabelledBlob(t, store, *testBucket)
		garbage := writeCommittedBlob(t, store)
		go collector{&fakeIndex{[]string{garbage}, testOwner}, store}.run(t.Context(), time.Second)
		time.Sleep(1500 * time.Millisecond)
		require.NoFileExists(t, store.getPath(blobsDirectory, garbage))
		require.NoFileExists(t, store.getPath(blobsDirectory, unreferenced))

		unreferenced = writeLabelledBlob(t, store, *testBucket)
		time.Sleep(time.Second)
		require.NoFileExists(t, store.getPath(blobsDirectory, unreferenced))
		require.FileExists(t, store.getPath(blobsDirectory, unresolved))
	})
}

func TestLongForeignLocationDoesNotStopCollection(t *testing.T) {
	store, foreign := requireResult(openBlobStore(t.TempDir()))(t), strings.Repeat("A", 256)
	index := &fakeIndex{[]string{foreign, writeCommittedBlob(t, store)}, testOwner}
	require.NoError(t, collector{index, store}.collectSpan(t.Context(), healthySpan))
	require.Equal(t, []string{foreign}, index.garbageLocations)
}

func TestCollectorAcknowledgesOnlyGarbageOfItsDirectory(t *testing.T) {
	for _, hasPrefix := range []bool{true, false} {
		directory := t.TempDir()
		if !hasPrefix {
			require.NoError(t, os.Mkdir(filepath.Join(directory, blobsDirectory), 0o700))
		}
		store := requireResult(openBlobStore(directory))(t)
		present, removedBeforeCrash := writeCommittedBlob(t, store), writeCommittedBlob(t, store)
		require.NoError(t, store.removeFile(blobsDirectory, removedBeforeCrash))
		index := &fakeIndex{[]string{present, removedBeforeCrash}, testOwner}
		collectInDirectory := func(directory string) {
			reopened := requireResult(openBlobStore(directory))(t)
			require.NoError(t, collector{index, reopened}.collectSpan(t.Context(), healthySpan))
		}

		emptyDirectory := t.TempDir()
		for range 2 {
			collectInDirectory(emptyDirectory)
			require.Len(t, index.garbageLocations, 2)
		}
		collectInDirectory(directory)
		require.Empty(t, index.garbageLocations)
		require.NoFileExists(t, store.getPath(blobsDirectory, present))
	}
}

func TestGarbageRecordFreesOnlyABlobOfItsOwner(t *testing.T) {
	for name, test := range map[string]struct {
		releaser                          owner
		isUnlabelled                      bool
		expectsFreed, expectsAcknowledged bool
	}{
		"owner":                     {testOwner, false, true, true},
		"another key":               {owner{testAccount, *testBucket, "other"}, false, false, true},
		"another bucket":            {owner{testAccount, "other", "k"}, false, false, true},
		"another account":           {owner{"other", *testBucket, "k"}, false, false, true},
		"bucket that never existed": {owner{Key: "k"}, false, false, true},
		"no key":                    {owner{testAccount, *testBucket, ""}, false, true, true},
		"no owner":                  {owner{}, false, false, false},
		"no owner and no label":     {owner{}, true, true, true},
	} {
		t.Run(name, func(t *testing.T) {
			store := requireResult(openBlobStore(t.TempDir()))(t)
			location := writeCommittedBlob(t, store)
			if test.isUnlabelled {
				require.NoError(t, store.removeFile(ownersDirectory, location))
			}
			index := &fakeIndex{[]string{location}, test.releaser}
			require.NoError(t, collector{index, store}.collectSpan(t.Context(), healthySpan))
			require.Equal(t, test.expectsFreed, store.statBlob(location) != nil)
			require.Equal(t, test.expectsAcknowledged, len(index.garbageLocations) == 0)
		})
	}
}

func TestUnresolvedLabelOfAFormerOwnerFreesNothing(t *testing.T) {
	store := requireResult(openBlobStore(t.TempDir()))(t)
	location := writeLabelledBlob(t, store, "former")
	require.NoError(t, store.replaceLabel(ownersDirectory, location, label{owner: testOwner}))
	c := collector{&fakeIndex{}, store}
	require.NoError(t, c.resolveLabels(t.Context(), c.readLabels(unresolvedDirectory)[2]))
	require.NoError(t, store.statBlob(location))
	require.Empty(t, c.readLabels(unresolvedDirectory))
}

// splitIndex has testBucket, split at the key "m". Its later partition has been recovered, and has lost every write.
type splitIndex struct{ fakeIndex }

func (*splitIndex) ListSpans() []*cellindexv1.Span {
	return []*cellindexv1.Span{{EndKey: "m"}, {StartKey: "m"}}
}

func (*splitIndex) GetBucket(
	_ context.Context, request *cellindexv1.GetBucketRequest,
) (*cellindexv1.GetBucketResponse, error) {
	response := &cellindexv1.GetBucketResponse{Bucket: &cellindexv1.Bucket{}}
	if request.Key >= "m" {
		response.HistoryId = 7
	}
	return response, nil
}

func (*splitIndex) ResolveLocation(
	_ context.Context, request *cellindexv1.ResolveLocationRequest,
) (*cellindexv1.ResolveLocationResponse, error) {
	if request.Key >= "m" {
		return &cellindexv1.ResolveLocationResponse{State: cellindexv1.ResolveLocationResponse_UNREFERENCED}, nil
	}
	return &cellindexv1.ResolveLocationResponse{State: cellindexv1.ResolveLocationResponse_REFERENCED}, nil
}

func TestRecoveryOfALaterPartitionFreesItsLostWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := requireResult(openBlobStore(t.TempDir()))(t)
		kept := writeCommittedBlob(t, store)
		lost := requireResult(store.receiveBlob(strings.NewReader("content")))(t).location
		require.NoError(t, store.publishBlob(lost, label{owner: owner{testAccount, *testBucket, "z"}}))
		require.NoError(t, store.removeFile(unresolvedDirectory, lost))
		go collector{&splitIndex{}, store}.run(t.Context(), time.Second)
		time.Sleep(5500 * time.Millisecond)
		require.NoError(t, store.statBlob(kept))
		require.ErrorIs(t, store.statBlob(lost), fs.ErrNotExist)
	})
}
