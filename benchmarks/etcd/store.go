package main

import (
	"context"
	"sync/atomic"

	"go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/vokara/cellindex/internal/base/concurrent"
)

type (
	rangeRequest  = etcdserverpb.RangeRequest
	rangeResponse = etcdserverpb.RangeResponse
)

// store is a way to send linearizable operations to etcd.
type store interface {
	readRange(ctx context.Context, request *rangeRequest) (*rangeResponse, error)
	putKey(ctx context.Context, key, value []byte) error
	deleteKey(ctx context.Context, key []byte) error
}

// unbatchedStore sends one RPC per operation, to each of its clients in turn.
type unbatchedStore struct {
	clients        []etcdserverpb.KVClient
	operationCount atomic.Uint64
}

func (s *unbatchedStore) selectClient() etcdserverpb.KVClient {
	return s.clients[s.operationCount.Add(1)%uint64(len(s.clients))]
}

func (s *unbatchedStore) readRange(ctx context.Context, request *rangeRequest) (*rangeResponse, error) {
	return s.selectClient().Range(ctx, request)
}

func (s *unbatchedStore) putKey(ctx context.Context, key, value []byte) error {
	_, err := s.selectClient().Put(ctx, &etcdserverpb.PutRequest{Key: key, Value: value})
	return err
}

func (s *unbatchedStore) deleteKey(ctx context.Context, key []byte) error {
	_, err := s.selectClient().DeleteRange(ctx, &etcdserverpb.DeleteRangeRequest{Key: key})
	return err
}

// waitUntilServing returns once a read has succeeded through each client.
func (s *unbatchedStore) waitUntilServing(ctx context.Context) error {
	for remaining := s.clients; len(remaining) > 0; {
		_, err := remaining[0].Range(ctx, &rangeRequest{Key: []byte(objectKeyspace)})
		switch {
		case err == nil:
			remaining = remaining[1:]
		case ctx.Err() != nil:
			return err
		default:
			concurrent.Sleep(ctx, retryDelay)
		}
	}
	return nil
}
