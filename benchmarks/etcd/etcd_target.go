package main

import (
	"context"
	"crypto/tls"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/routing"
)

const (
	connectionsPerMember = 2
	// maxCallsInFlight keeps the preload from overloading etcd.
	maxCallsInFlight = 2048
	retryDelay       = 20 * time.Millisecond

	objectKeyspace    = "o"
	directoryKeyspace = "d"
)

// etcdTarget is the bench.Target of etcd, in etcd's best case. Calls are spread
// over all members, and each is one linearizable request. It keeps no object
// versions, garbage records, usage counters or retry results. A listing is a
// bounded range: with a delimiter, over an index of directories that the
// preload writes.
type etcdTarget struct {
	connections        []*grpc.ClientConn
	callSlots          chan struct{}
	callCount          atomic.Uint64
	indexedDirectories sync.Map
}

func dialEtcd(members []memberAddresses, config *tls.Config) (*etcdTarget, error) {
	t := &etcdTarget{callSlots: make(chan struct{}, maxCallsInFlight)}
	for i := range connectionsPerMember * len(members) {
		connection, err := grpc.NewClient(members[i%len(members)].GRPC, grpc.WithTransportCredentials(credentials.NewTLS(config)))
		if err != nil {
			t.close()
			return nil, err
		}
		t.connections = append(t.connections, connection)
	}
	return t, nil
}

func (t *etcdTarget) close() {
	for _, connection := range t.connections {
		connection.Close()
	}
}

func (t *etcdTarget) waitUntilServing(ctx context.Context) error {
	request := &etcdserverpb.RangeRequest{Key: []byte(objectKeyspace)}
	for remaining := t.connections; len(remaining) > 0; {
		if _, err := etcdserverpb.NewKVClient(remaining[0]).Range(ctx, request); err == nil {
			remaining = remaining[1:]
		} else if !concurrent.Sleep(ctx, retryDelay) {
			return err
		}
	}
	return nil
}

// Locate implements bench.Target.
func (t *etcdTarget) Locate(_, _ string) routing.CellID { return 1 }

// Submit implements bench.Target.
func (t *etcdTarget) Submit(request *cellindexv1.Request, deadline time.Time, done func(*cellindexv1.Response, error)) {
	connection := t.connections[t.callCount.Add(1)%uint64(len(t.connections))]
	go func() {
		t.callSlots <- struct{}{}
		defer func() { <-t.callSlots }()
		ctx, cancel := context.WithDeadline(context.Background(), deadline)
		defer cancel()
		bucket := etcdBucket{t, etcdserverpb.NewKVClient(connection), request.Account() + "/" + request.Bucket() + "/"}
		response, err := bucket.execute(ctx, request)
		for isRefusal(err) && concurrent.Sleep(ctx, retryDelay) {
			response, err = bucket.execute(ctx, request)
		}
		done(response, err)
	}()
}

// isRefusal compares the message, because etcd sends this error with varying codes.
func isRefusal(err error) bool {
	return err != nil && status.Convert(err).Message() == "etcdserver: too many requests"
}

// etcdBucket addresses one bucket through one connection. An etcd key is a
// keyspace, then prefix, then an object key or a directory.
type etcdBucket struct {
	target *etcdTarget
	client etcdserverpb.KVClient
	prefix string
}

// execute returns no response for a mutation, because the generator reads none.
func (b etcdBucket) execute(ctx context.Context, request *cellindexv1.Request) (*cellindexv1.Response, error) {
	switch body := request.Body.(type) {
	case *cellindexv1.Request_GetObject:
		return b.getObject(ctx, body.GetObject.Key)
	case *cellindexv1.Request_ListObjects:
		return b.listObjects(ctx, body.ListObjects)
	case *cellindexv1.Request_PutObject:
		return nil, b.putObject(ctx, body.PutObject)
	case *cellindexv1.Request_DeleteObject:
		_, err := b.client.DeleteRange(ctx, &etcdserverpb.DeleteRangeRequest{Key: b.encodeKey(objectKeyspace, body.DeleteObject.Key)})
		return nil, err
	case *cellindexv1.Request_CreateBucket, *cellindexv1.Request_PutBucketVersioning:
		return nil, nil
	default:
		return nil, fmt.Errorf("method %s has no equivalent in etcd", request.Method())
	}
}

func (b etcdBucket) encodeKey(keyspace, key string) []byte { return []byte(keyspace + b.prefix + key) }

func (b etcdBucket) getObject(ctx context.Context, key string) (*cellindexv1.Response, error) {
	found, err := b.client.Range(ctx, &etcdserverpb.RangeRequest{Key: b.encodeKey(objectKeyspace, key)})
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
	if _, isIndexed := b.target.indexedDirectories.LoadOrStore(string(directoryKey), true); !isIndexed {
		if _, err := b.client.Put(ctx, &etcdserverpb.PutRequest{Key: directoryKey}); err != nil {
			b.target.indexedDirectories.Delete(string(directoryKey))
			return err
		}
	}
	value, err := (&cellindexv1.Object{
		Size: request.Size, Etag: request.Etag, Location: request.Location, LastModifiedMs: time.Now().UnixMilli(),
		ContentType: request.ContentType, UserMetadata: request.UserMetadata,
	}).MarshalVT()
	if err == nil {
		_, err = b.client.Put(ctx, &etcdserverpb.PutRequest{Key: b.encodeKey(objectKeyspace, request.Key), Value: value})
	}
	return err
}

func (b etcdBucket) listObjects(ctx context.Context, request *cellindexv1.ListObjectsRequest) (*cellindexv1.Response, error) {
	keyspace := objectKeyspace
	if request.Delimiter != "" {
		keyspace = directoryKeyspace
	}
	found, err := b.client.Range(ctx, &etcdserverpb.RangeRequest{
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
