package interfaces

import (
	"crypto/rand"
	"fmt"
	mathrand "math/rand/v2"
	"reflect"
	"slices"
	"sync"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
)

const (
	account   = "benchmark"
	absentKey = "absent"
	etag      = "0cc175b9c0f1b6a831c399e269772661"
	partSize  = 5 << 20
	// listedKeyCount is the number of keys in the buckets that ordinary reads use.
	listedKeyCount = 10_000
)

type (
	request  = cellindexv1.RequestBody
	response = *cellindexv1.Response
)

// formatKey puts 1,000 consecutive keys under each common prefix.
func formatKey(i int) string { return fmt.Sprintf("%06d/objects/2026/%09d.jpg", i/1000, i) }

func newPut(bucket, key string) *cellindexv1.PutObjectRequest {
	return &cellindexv1.PutObjectRequest{
		Account:  account,
		Bucket:   bucket,
		Key:      key,
		Size:     52_311,
		Etag:     etag,
		Location: []byte(rand.Text()),
	}
}

// newMaximalPut fills the key, location, metadata and tags to their limits.
func newMaximalPut(bucket string, i int) *cellindexv1.PutObjectRequest {
	pad := func(size int) string { return fmt.Sprintf("%0*d", size, i) }
	put := newPut(bucket, pad(1024))
	put.Location, put.UserMetadata = []byte(pad(1024)), map[string]string{"k": pad(2047)}
	put.SystemMetadata = &cellindexv1.SystemMetadata{ContentDisposition: pad(2048)}
	for tag := range 10 {
		put.Tags = append(put.Tags, &cellindexv1.Tag{Key: fmt.Sprint(tag) + pad(127), Value: pad(256)})
	}
	return put
}

func newGet(bucket, key string) *cellindexv1.GetObjectRequest {
	return &cellindexv1.GetObjectRequest{Account: account, Bucket: bucket, Key: key}
}

func hasObject(actual response, _ error) bool {
	return actual.GetGetObject().GetObject().GetEtag() == etag
}

func expectReason(expected cellindexv1.Error_Reason) func(response, error) bool {
	return func(_ response, err error) bool { return cellindexv1.AsError(err).GetReason() == expected }
}

func newListShape(name string, bucket func() string, delimiter string, maxKeys int32, expectedCount int) callScenario {
	return callScenario{name, func(int) request {
		return &cellindexv1.ListObjectsRequest{
			Account:   account,
			Bucket:    bucket(),
			Delimiter: delimiter,
			MaxKeys:   &maxKeys,
		}
	}, func(actual response, _ error) bool {
		page := actual.GetListObjects()
		return len(page.GetObjects())+len(page.GetCommonPrefixes()) == expectedCount
	}}
}

func newBatchDeletion(bucket string, batchNumber int) request {
	deletion := &cellindexv1.DeleteObjectsRequest{Account: account, Bucket: bucket}
	for i := range 1000 {
		deletion.Objects = append(deletion.Objects, &cellindexv1.ObjectIdentifier{Key: formatKey(batchNumber*1000 + i)})
	}
	return deletion
}

func (r *region) listShapes() []callScenario {
	return slices.Concat(
		r.listObjectShapes(),
		r.listLargeShapes(),
		r.listPurgeShapes(),
		r.listBucketShapes(),
		r.listMultipartShapes(),
		r.listGarbageShapes(),
		r.listSettingShapes(),
	)
}

func newSequentialPut(bucket string, i int) request { return newPut(bucket, formatKey(i)) }

func (r *region) declareSmallBucket() func() string {
	return r.declareBucket("small", listedKeyCount, newSequentialPut)
}

func newSmallGetShape(bucket func() string) callScenario {
	return callScenario{
		"GetObject/small",
		func(i int) request { return newGet(bucket(), formatKey(i%listedKeyCount)) },
		hasObject,
	}
}

func newVersionListShape(name string, bucket func() string) callScenario {
	return callScenario{name, func(int) request {
		return &cellindexv1.ListObjectVersionsRequest{Account: account, Bucket: bucket(), MaxKeys: new(int32(1000))}
	}, func(actual response, _ error) bool { return len(actual.GetListObjectVersions().GetVersions()) == 1000 }}
}

func (r *region) listObjectShapes() []callScenario {
	written := r.declareBucket("written", 0, nil)
	small := r.declareSmallBucket()
	maximal := r.declareBucket("maximal", listedKeyCount, func(bucket string, i int) request {
		return newMaximalPut(bucket, i)
	})
	return []callScenario{
		newSmallGetShape(small),
		{
			"GetObject/maximal",
			func(i int) request { return newGet(maximal(), newMaximalPut("", i%listedKeyCount).Key) },
			hasObject,
		},
		{
			"GetObject/absent",
			func(int) request { return newGet(small(), absentKey) },
			expectReason(cellindexv1.Error_NO_SUCH_KEY),
		},
		{"PutObject/sequential", func(i int) request { return newPut(written(), formatKey(i)) }, nil},
		{"PutObject/random", func(int) request { return newPut(written(), rand.Text()) }, nil},
		{"PutObject/maximal", func(i int) request { return newMaximalPut(written(), i) }, nil},
		{"PutObject/contended", func(i int) request {
			put := newPut(written(), fmt.Sprint("lock/", i/64))
			put.IfNoneMatch = "*"
			return put
		}, func(actual response, err error) bool {
			return err == nil || expectReason(cellindexv1.Error_PRECONDITION_FAILED)(actual, err)
		}},
		{"DeleteObject/small", func(i int) request {
			r.executeRequest(newPut(written(), formatKey(i)))
			return &cellindexv1.DeleteObjectRequest{Account: account, Bucket: written(), Key: formatKey(i)}
		}, nil},
		{"DeleteObjects/1000", func(batch int) request {
			r.load(1000, func(i int) request { return newPut(written(), formatKey(batch*1000+i)) })
			return newBatchDeletion(written(), batch)
		}, func(actual response, _ error) bool { return len(actual.GetDeleteObjects().GetResults()) == 1000 }},
		newListShape("ListObjects/100", small, "", 100, 100),
		newListShape("ListObjects/1000", small, "", 1000, 1000),
		newListShape("ListObjects/1000-maximal", maximal, "", 1000, 1000),
		{"PutObjectTagging/maximal", func(i int) request {
			put := newMaximalPut(maximal(), i%listedKeyCount)
			return &cellindexv1.PutObjectTaggingRequest{
				Account: account,
				Bucket:  put.Bucket,
				Key:     put.Key,
				Tags:    put.Tags,
			}
		}, nil},
		{"GetObjectTagging/maximal", func(i int) request {
			return &cellindexv1.GetObjectTaggingRequest{
				Account: account,
				Bucket:  maximal(),
				Key:     newMaximalPut("", i%listedKeyCount).Key,
			}
		}, func(actual response, _ error) bool { return len(actual.GetGetObjectTagging().GetTags()) == 10 }},
	}
}

func (r *region) listLargeShapes() []callScenario {
	large := r.declareBucket("large", *largeCount, newSequentialPut)
	emptied := sync.OnceValue(func() string {
		bucket := r.declareBucket("emptied", *largeCount+1, newSequentialPut)()
		for batch := range *largeCount / 1000 {
			r.executeRequest(newBatchDeletion(bucket, batch))
		}
		return bucket
	})
	var oldestVersionID string
	versioned := sync.OnceValue(func() string {
		bucket := r.declareVersionedBucket("versioned")()
		oldestVersionID = r.executeRequest(newPut(bucket, "k")).GetPutObject().VersionId
		r.load(*largeCount, func(int) request { return newPut(bucket, "k") })
		return bucket
	})
	return []callScenario{
		newListShape("ListObjects/large-delimited", large, "/", 1000, min(*largeCount/1000, 1000)),
		{
			"GetBucketUsage/large",
			func(int) request { return &cellindexv1.GetBucketUsageRequest{Account: account, Bucket: large()} },
			func(actual response, _ error) bool {
				return actual.GetGetBucketUsage().GetObjectCount() == int64(*largeCount)
			},
		},
		newListShape("ListObjects/after-mass-deletion", emptied, "", 1000, *largeCount%1000+1),
		{"GetObject/many-versions-current", func(int) request { return newGet(versioned(), "k") }, hasObject},
		{"GetObject/many-versions-oldest", func(int) request {
			get := newGet(versioned(), "k")
			get.VersionId = oldestVersionID
			return get
		}, hasObject},
		{"PutObject/many-versions", func(int) request { return newPut(versioned(), "k") }, nil},
		{
			"DeleteObject/many-versions-newest",
			func(int) request { return r.putAndBuildDeletion(versioned(), "k") },
			nil,
		},
		newListShape("ListObjects/many-versions", versioned, "", 1000, 1),
		newVersionListShape("ListObjectVersions/many-versions", versioned),
		newVersionListShape("ListObjectVersions/large", large),
	}
}

func (r *region) declareVersionedBucket(name string) func() string {
	return sync.OnceValue(func() string {
		r.executeRequest(&cellindexv1.PutBucketVersioningRequest{
			Account: account,
			Bucket:  r.declareBucket(name, 0, nil)(),
			Enabled: true,
		})
		return name
	})
}

// newPurge returns the deletion of the versions that listing returns, and advances listing.
func (r *region) newPurge(listing *cellindexv1.ListObjectVersionsRequest) *cellindexv1.DeleteObjectsRequest {
	page := r.executeRequest(listing).GetListObjectVersions()
	listing.KeyMarker, listing.VersionIdMarker = page.NextKeyMarker, page.NextVersionIdMarker
	deletion := &cellindexv1.DeleteObjectsRequest{Account: account, Bucket: listing.Bucket}
	for _, listed := range page.Versions {
		deletion.Objects = append(deletion.Objects, &cellindexv1.ObjectIdentifier{
			Key:       listed.Key,
			VersionId: listed.VersionId,
		})
	}
	return deletion
}

// listPurgeShapes deletes versions by ID, as a tool that empties a versioned bucket does.
func (r *region) listPurgeShapes() []callScenario {
	bucket := r.declareVersionedBucket("purged")
	newPurgeShape := func(name string, keyCount int) callScenario {
		return callScenario{name, func(batch int) request {
			r.load(1000, func(i int) request { return newPut(bucket(), fmt.Sprint(batch, "/", i%keyCount)) })
			return r.newPurge(&cellindexv1.ListObjectVersionsRequest{
				Account: account,
				Bucket:  bucket(),
				Prefix:  fmt.Sprint(batch, "/"),
			})
		}, func(actual response, _ error) bool { return len(actual.GetDeleteObjects().GetResults()) == 1000 }}
	}
	purgedKey := sync.OnceValue(func() string {
		r.load(*largeCount, func(int) request { return newPut(bucket(), "k") })
		listing := &cellindexv1.ListObjectVersionsRequest{Account: account, Bucket: bucket(), Prefix: "k"}
		for isFirstPage := true; isFirstPage || listing.KeyMarker != ""; isFirstPage = false {
			r.executeRequest(r.newPurge(listing))
		}
		return "k"
	})
	return []callScenario{
		newPurgeShape("DeleteObjects/versions-of-1000-keys", 1000),
		newPurgeShape("DeleteObjects/1000-versions-of-one-key", 1),
		{
			"DeleteObject/after-purge-of-many-versions",
			func(int) request { return r.putAndBuildDeletion(bucket(), purgedKey()) },
			nil,
		},
	}
}

// putAndBuildDeletion returns the deletion by ID of a new version.
func (r *region) putAndBuildDeletion(bucket, key string) request {
	versionID := r.executeRequest(newPut(bucket, key)).GetPutObject().VersionId
	return &cellindexv1.DeleteObjectRequest{Account: account, Bucket: bucket, Key: key, VersionId: versionID}
}

func (r *region) listBucketShapes() []callScenario {
	formatBucket := func(i int) string { return fmt.Sprint("bucket-", i) }
	declareAccount := func(name string, bucketCount int) func() string {
		return sync.OnceValue(func() string {
			r.load(bucketCount, func(i int) request {
				return &cellindexv1.CreateBucketRequest{Account: name, Bucket: formatBucket(i)}
			})
			return name
		})
	}
	few, many := declareAccount("few-buckets", 100), declareAccount("many-buckets", *largeCount)
	hasFullPage := func(actual response, _ error) bool { return len(actual.GetListBuckets().GetBuckets()) == 100 }
	return []callScenario{
		{"ListBuckets/100", func(int) request { return &cellindexv1.ListBucketsRequest{Account: few()} }, hasFullPage},
		{
			"ListBuckets/100-of-many-buckets",
			func(int) request { return &cellindexv1.ListBucketsRequest{Account: many(), MaxBuckets: 100} },
			hasFullPage,
		},
		{"ListBuckets/10000-of-many-buckets", func(i int) request {
			return &cellindexv1.ListBucketsRequest{
				Account:           many(),
				MaxBuckets:        10_000,
				ContinuationToken: formatBucket(i % 8),
			}
		}, func(actual response, _ error) bool { return len(actual.GetListBuckets().GetBuckets()) == 10_000 }},
		{"ListBuckets/after-each-creation", func(i int) request {
			r.executeRequest(&cellindexv1.CreateBucketRequest{Account: many(), Bucket: formatBucket(*largeCount + i)})
			return &cellindexv1.ListBucketsRequest{Account: many(), MaxBuckets: 100}
		}, hasFullPage},
		{"PutObject/many-buckets", func(i int) request {
			put := newPut(formatBucket(i%*largeCount), "k")
			put.Account = many()
			return put
		}, nil},
		{"GetBucket/many-buckets", func(i int) request {
			return &cellindexv1.GetBucketRequest{Account: many(), Bucket: formatBucket(i % *largeCount)}
		}, nil},
		{"PutBucketVersioning/many-buckets", func(i int) request {
			return &cellindexv1.PutBucketVersioningRequest{Account: many(), Bucket: formatBucket(i % *largeCount)}
		}, nil},
		{"CreateBucket/many-buckets", func(i int) request {
			return &cellindexv1.CreateBucketRequest{Account: many(), Bucket: formatBucket(*largeCount + i)}
		}, nil},
		{"CreateBucket/many-accounts", func(i int) request {
			return &cellindexv1.CreateBucketRequest{Account: fmt.Sprint("account-", i), Bucket: formatBucket(0)}
		}, nil},
		{"DeleteBucket/many-buckets", func(i int) request {
			r.executeRequest(&cellindexv1.CreateBucketRequest{Account: many(), Bucket: formatBucket(*largeCount + i)})
			return &cellindexv1.DeleteBucketRequest{Account: many(), Bucket: formatBucket(*largeCount + i)}
		}, nil},
	}
}

// uploadParts returns the request that completes a new upload.
func (r *region) uploadParts(bucket string, partCount int) *cellindexv1.CompleteMultipartUploadRequest {
	key := rand.Text()
	uploadID := r.executeRequest(&cellindexv1.CreateMultipartUploadRequest{
		Account: account,
		Bucket:  bucket,
		Key:     key,
	}).GetCreateMultipartUpload().UploadId
	completion := &cellindexv1.CompleteMultipartUploadRequest{
		Account:  account,
		Bucket:   bucket,
		Key:      key,
		UploadId: uploadID,
	}
	r.load(partCount, func(i int) request {
		completion.Parts = append(completion.Parts, &cellindexv1.CompletedPart{PartNumber: int32(i + 1), Etag: etag})
		return newPart(completion, i+1)
	})
	return completion
}

func newPart(upload *cellindexv1.CompleteMultipartUploadRequest, number int) request {
	return &cellindexv1.UploadPartRequest{
		Account: account, Bucket: upload.Bucket, Key: upload.Key, UploadId: upload.UploadId,
		PartNumber: int32(number), Size: partSize, Etag: etag, Location: []byte(rand.Text()),
	}
}

func (r *region) listMultipartShapes() []callScenario {
	bucket := r.declareBucket("multipart", 0, nil)
	shapes := []callScenario{{"CreateMultipartUpload/small", func(i int) request {
		return &cellindexv1.CreateMultipartUploadRequest{Account: account, Bucket: bucket(), Key: formatKey(i)}
	}, nil}}
	for _, uploadCount := range []int{1, 1000} {
		uploads := r.declareBucket(
			fmt.Sprint("uploads-", uploadCount),
			uploadCount,
			func(bucket string, i int) request {
				return &cellindexv1.CreateMultipartUploadRequest{Account: account, Bucket: bucket, Key: formatKey(i)}
			},
		)
		shapes = append(shapes, callScenario{fmt.Sprint("ListMultipartUploads/", uploadCount), func(int) request {
			return &cellindexv1.ListMultipartUploadsRequest{Account: account, Bucket: uploads()}
		}, func(actual response, _ error) bool {
			return len(actual.GetListMultipartUploads().GetUploads()) == uploadCount
		}})
	}
	return slices.Concat(shapes, r.listPartShapes(bucket, 1), r.listPartShapes(bucket, 10_000))
}

func (r *region) listPartShapes(bucket func() string, partCount int) []callScenario {
	upload := func() *cellindexv1.CompleteMultipartUploadRequest { return r.uploadParts(bucket(), partCount) }
	writeObject := func() string {
		completion := upload()
		r.executeRequest(completion)
		return completion.Key
	}
	open := sync.OnceValue(upload)
	completedKey := sync.OnceValue(writeObject)
	suffix := fmt.Sprintf("/%d-parts", partCount)
	return []callScenario{
		{"UploadPart" + suffix, func(i int) request { return newPart(open(), 1+i%partCount) }, nil},
		{"ListParts" + suffix, func(int) request {
			return &cellindexv1.ListPartsRequest{
				Account:  account,
				Bucket:   bucket(),
				Key:      open().Key,
				UploadId: open().UploadId,
			}
		}, func(actual response, _ error) bool {
			return len(actual.GetListParts().GetParts()) == min(partCount, 1000)
		}},
		{
			"CompleteMultipartUpload" + suffix,
			func(int) request { return upload() },
			func(actual response, _ error) bool {
				return actual.GetCompleteMultipartUpload().GetSize() == int64(partCount)*partSize
			},
		},
		{"AbortMultipartUpload" + suffix, func(int) request {
			aborted := upload()
			return &cellindexv1.AbortMultipartUploadRequest{
				Account:  account,
				Bucket:   bucket(),
				Key:      aborted.Key,
				UploadId: aborted.UploadId,
			}
		}, nil},
		{"GetObject" + suffix, func(i int) request {
			get := newGet(bucket(), completedKey())
			get.Range = &cellindexv1.ByteRange{Offset: int64(i%partCount) * partSize, Length: 1}
			return get
		}, func(actual response, _ error) bool { return len(actual.GetGetObject().GetParts()) == 1 }},
		{"DeleteObject" + suffix, func(int) request {
			return &cellindexv1.DeleteObjectRequest{Account: account, Bucket: bucket(), Key: writeObject()}
		}, nil},
	}
}

func (r *region) listGarbageShapes() (shapes []callScenario) {
	newFetch := func(bucket string, maxRecords int) request {
		span := routing.SingleKeySpan(routing.MustParseMap(r.client.Map()).Hasher().Key(account, bucket))
		return &cellindexv1.FetchGarbageRequest{Span: span.Proto(), MaxRecords: int32(maxRecords)}
	}
	// createGarbage returns a page of records once their grace period has ended.
	createGarbage := func(bucket string, pageSize int) (records []*cellindexv1.GarbageRecord) {
		for len(records) < pageSize {
			r.load(pageSize, func(int) request { return newPut(bucket, "k") })
			records = r.executeRequest(newFetch(bucket, pageSize)).GetFetchGarbage().Records
		}
		return records
	}
	for _, count := range []int{1, 1000} {
		bucket := r.declareBucket(fmt.Sprint("garbage-", count), 0, nil)
		createOnce := sync.OnceFunc(func() { createGarbage(bucket(), count) })
		shapes = append(shapes, callScenario{fmt.Sprint("FetchGarbage/", count), func(int) request {
			createOnce()
			return newFetch(bucket(), count)
		}, func(actual response, _ error) bool { return len(actual.GetFetchGarbage().GetRecords()) == count },
		}, callScenario{fmt.Sprint("AcknowledgeGarbage/", count), func(i int) request {
			acknowledgement := &cellindexv1.AcknowledgeGarbageRequest{}
			for _, record := range createGarbage(r.declareBucket(fmt.Sprint("acknowledged-", i), 0, nil)(), count) {
				acknowledgement.RecordIds = append(acknowledgement.RecordIds, record.RecordId)
			}
			// A collector that frees locations concurrently acknowledges them in any order.
			mathrand.Shuffle(count, reflect.Swapper(acknowledgement.RecordIds))
			return acknowledgement
		}, func(actual response, _ error) bool {
			return int(actual.GetAcknowledgeGarbage().GetProcessedCount()) == count
		}})
	}
	for _, count := range []int{1, *largeCount} {
		name := r.declareBucket(fmt.Sprint("resolve-", count), count, func(bucket string, i int) request {
			return newPut(bucket, formatKey(i%1000))
		})
		shapes = append(shapes, callScenario{fmt.Sprintf("ResolveLocation/after-%d-writes", count), func(int) request {
			bucket := r.executeRequest(&cellindexv1.GetBucketRequest{
				Account: account,
				Bucket:  name(),
			}).GetGetBucket().Bucket
			return &cellindexv1.ResolveLocationRequest{
				Account:       account,
				Bucket:        bucket.Name,
				BucketId:      bucket.BucketId,
				Key:           formatKey(0),
				Location:      []byte("unknown"),
				WriteDeadline: 1,
			}
		}, func(actual response, _ error) bool {
			return actual.GetResolveLocation().GetState() == cellindexv1.ResolveLocationResponse_UNREFERENCED
		}})
	}
	return shapes
}
