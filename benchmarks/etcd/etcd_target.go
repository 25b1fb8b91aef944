package main

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc/status"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/testing/bench"
)

const (
	// maxCallsInFlight keeps the preload from overloading etcd.
	maxCallsInFlight = 2048
	retryDelay       = 20 * time.Millisecond

	objectKeyspace    = "o"
	directoryKeyspace = "d"
)

// etcdTarget is the bench.Target of etcd, in etcd's best case. Calls are spread
// over all members, and each is one linearizable operation. It keeps no object
// versions, garbage records, usage counters or retry results. A listing is a
// bounded range: with a delimiter, over an index of directories that the
// preload writes.
type etcdTarget struct {
	store              store
	callSlots          chan struct{}
	indexedDirectories *sync.Map
}

func newEtcdTarget(s store) etcdTarget {
	return etcdTarget{s, make(chan struct{}, maxCallsInFlight), new(sync.Map)}
}

// Locate implements bench.Target.
func (t etcdTarget) Locate(_, _ string) routing.CellID { return 1 }

// Submit implements bench.Target.
func (t etcdTarget) Submit(request *cellindexv1.Request, deadline time.Time, done bench.Callback) {
	go func() {
		t.callSlots <- struct{}{}
		defer func() { <-t.callSlots }()
		ctx, cancel := context.WithDeadline(context.Background(), deadline)
		defer cancel()
		bucket := etcdBucket{t, request.Account() + "/" + request.Bucket() + "/"}
		response, err := bucket.executeCall(ctx, request)
		for isRefusal(err) && concurrent.Sleep(ctx, retryDelay) {
			response, err = bucket.executeCall(ctx, request)
		}
		done(response, err)
	}()
}

// isRefusal compares the message, because etcd sends this error with varying codes.
func isRefusal(err error) bool {
	return err != nil && status.Convert(err).Message() == "etcdserver: too many requests"
}

// etcdBucket addresses one bucket. An etcd key is a keyspace,
// then prefix, then an object key or a directory.
type etcdBucket struct {
	etcdTarget
	prefix string
}

// executeCall returns no response for a mutation, because the generator reads none.
func (b etcdBucket) executeCall(ctx context.Context, request *cellindexv1.Request) (*cellindexv1.Response, error) {
	switch body := request.Body.(type) {
	case *cellindexv1.Request_GetObject:
		return b.getObject(ctx, body.GetObject.Key)
	case *cellindexv1.Request_ListObjects:
		return b.listObjects(ctx, body.ListObjects)
	case *cellindexv1.Request_PutObject:
		return nil, b.putObject(ctx, body.PutObject)
	case *cellindexv1.Request_DeleteObject:
		return nil, b.store.deleteKey(ctx, b.encodeKey(objectKeyspace, body.DeleteObject.Key))
	case *cellindexv1.Request_CreateBucket, *cellindexv1.Request_PutBucketVersioning:
		return nil, nil
	default:
		return nil, fmt.Errorf("method %s has no equivalent in etcd", request.Method())
	}
}

func (b etcdBucket) encodeKey(keyspace, key string) []byte { return []byte(keyspace + b.prefix + key) }

func (b etcdBucket) getObject(ctx context.Context, key string) (*cellindexv1.Response, error) {
	found, err := b.store.readRange(ctx, &rangeRequest{Key: b.encodeKey(objectKeyspace, key)})
	if err != nil {
		return nil, err
	}
	if len(found.Kvs) == 0 {
		return nil, cellindexv1.Errorf(cellindexv1.Error_NO_SUCH_KEY, "key %q does not exist", key)
	}
	object := &cellindexv1.Object{Key: key}
	return (&cellindexv1.GetObjectResponse{Object: object}).Envelope(), object.UnmarshalVT(found.Kvs[0].Value)
}

func (b etcdBucket) putObject(ctx context.Context, request *cellindexv1.PutObjectRequest) error {
	directoryKey := b.encodeKey(directoryKeyspace, request.Key[:strings.LastIndexByte(request.Key, '/')+1])
	_, isIndexed := b.indexedDirectories.LoadOrStore(string(directoryKey), true)
	if !isIndexed {
		if err := b.store.putKey(ctx, directoryKey, nil); err != nil {
			b.indexedDirectories.Delete(string(directoryKey))
			return err
		}
	}
	value, err := (&cellindexv1.Object{
		Size: request.Size, Etag: request.Etag, Location: request.Location, LastModifiedMs: time.Now().UnixMilli(),
		ContentType: request.ContentType, UserMetadata: request.UserMetadata,
	}).MarshalVT()
	if err != nil {
		return err
	}
	return b.store.putKey(ctx, b.encodeKey(objectKeyspace, request.Key), value)
}

func (b etcdBucket) listObjects(
	ctx context.Context, request *cellindexv1.ListObjectsRequest,
) (*cellindexv1.Response, error) {
	keyspace := objectKeyspace
	if request.Delimiter != "" {
		keyspace = directoryKeyspace
	}
	found, err := b.store.readRange(ctx, &rangeRequest{
		Key:      b.encodeKey(keyspace, max(request.Prefix, request.StartAfter+"\x00")),
		RangeEnd: kv.PrefixEnd(b.encodeKey(keyspace, request.Prefix)),
		Limit:    int64(request.GetMaxKeys()),
	})
	if err != nil {
		return nil, err
	}
	page := &cellindexv1.ListObjectsResponse{IsTruncated: found.More}
	for _, pair := range found.Kvs {
		key := string(pair.Key[len(keyspace)+len(b.prefix):])
		if keyspace == directoryKeyspace {
			page.CommonPrefixes = append(page.CommonPrefixes, key)
			continue
		}
		var object cellindexv1.Object
		if err := object.UnmarshalVT(pair.Value); err != nil {
			return nil, err
		}
		page.Objects = append(page.Objects, &cellindexv1.ObjectSummary{
			Key: key, Size: object.Size, Etag: object.Etag, LastModifiedMs: object.LastModifiedMs,
		})
	}
	return page.Envelope(), nil
}
