package main

import (
	"context"
	"math"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"github.com/vokara/cellindex/internal/testing/bench"
	"github.com/vokara/cellindex/internal/testing/bench/harness"
)

// maxBatchSize is etcd's default limit of operations in a transaction.
const maxBatchSize = 128

// batchedStore coalesces concurrent calls into transactions, as the cellindex client coalesces
// calls into frames. Each connection has one transaction of reads in flight, which is
// linearizable without a log entry, and one of writes.
type batchedStore struct {
	reads, writes operationQueue
}

type operationQueue chan *queuedOperation

type queuedOperation struct {
	request etcdserverpb.RequestOp
	// writtenKey is empty for a read.
	writtenKey string
	// response is valid once done has delivered nil.
	response *etcdserverpb.ResponseOp
	done     chan error
}

// startBatchedStore returns a store that works until ctx ends.
func startBatchedStore(ctx context.Context, clients []etcdserverpb.KVClient) batchedStore {
	s := batchedStore{make(operationQueue, maxCallsInFlight), make(operationQueue, maxCallsInFlight)}
	for _, client := range clients {
		go s.reads.sendBatches(ctx, client)
		go s.writes.sendBatches(ctx, client)
	}
	return s
}

func (s batchedStore) readRange(ctx context.Context, request *rangeRequest) (*rangeResponse, error) {
	operation := &queuedOperation{}
	operation.request.Request = &etcdserverpb.RequestOp_RequestRange{RequestRange: request}
	if err := s.reads.executeOperation(ctx, operation); err != nil {
		return nil, err
	}
	return operation.response.GetResponseRange(), nil
}

func (s batchedStore) putKey(ctx context.Context, key, value []byte) error {
	operation := &queuedOperation{writtenKey: string(key)}
	request := &etcdserverpb.PutRequest{Key: key, Value: value}
	operation.request.Request = &etcdserverpb.RequestOp_RequestPut{RequestPut: request}
	return s.writes.executeOperation(ctx, operation)
}

func (s batchedStore) deleteKey(ctx context.Context, key []byte) error {
	operation := &queuedOperation{writtenKey: string(key)}
	request := &etcdserverpb.DeleteRangeRequest{Key: key}
	operation.request.Request = &etcdserverpb.RequestOp_RequestDeleteRange{RequestDeleteRange: request}
	return s.writes.executeOperation(ctx, operation)
}

func (q operationQueue) executeOperation(ctx context.Context, operation *queuedOperation) error {
	operation.done = make(chan error, 1)
	select {
	case q <- operation:
	case <-ctx.Done():
	}
	select {
	case err := <-operation.done:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (q operationQueue) sendBatches(ctx context.Context, client etcdserverpb.KVClient) {
	for {
		select {
		case <-ctx.Done():
			return
		case first := <-q:
			for waiting := []*queuedOperation{first}; len(waiting) > 0; {
				var batch []*queuedOperation
				batch, waiting = splitConflicts(harness.AppendQueued(waiting, q, maxBatchSize))
				sendBatch(ctx, client, batch)
			}
		}
	}
}

// splitConflicts defers each further write of a key, because a transaction may write a key only once.
func splitConflicts(operations []*queuedOperation) (batch, deferred []*queuedOperation) {
	isWritten := map[string]bool{}
	for _, operation := range operations {
		if operation.writtenKey != "" && isWritten[operation.writtenKey] {
			deferred = append(deferred, operation)
		} else {
			isWritten[operation.writtenKey] = true
			batch = append(batch, operation)
		}
	}
	return batch, deferred
}

func sendBatch(ctx context.Context, client etcdserverpb.KVClient, batch []*queuedOperation) {
	ctx, cancel := context.WithTimeout(ctx, bench.DefaultCallTimeout)
	defer cancel()
	transaction := &etcdserverpb.TxnRequest{}
	for _, operation := range batch {
		transaction.Success = append(transaction.Success, &operation.request)
	}
	response, err := client.Txn(ctx, transaction, grpc.MaxCallRecvMsgSize(math.MaxInt32))
	for i, operation := range batch {
		if err == nil {
			operation.response = response.Responses[i]
		}
		operation.done <- err
	}
}
