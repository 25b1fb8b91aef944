package blastradius

import (
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/rpc/transport"
	"github.com/vokara/cellindex/internal/testing/devcluster"
)

const (
	memoryBudgetBytes = 512 << 20
	// maxRequestMemoryBytes bounds a process that receives only oversized requests and a light load.
	maxRequestMemoryBytes = 512 << 20

	concurrentRequestCount = 12
	emptyEntryCount        = 5_500_000
	refusalTimeout         = time.Minute
)

var smallMemory = []string{"--cache-size=64MiB", fmt.Sprint("--memory-budget=", memoryBudgetBytes)}

func requirePeakMemory(processes []*devcluster.Process, maxBytes uint64) error {
	for _, process := range processes {
		peakBytes, err := process.ReadPeakMemoryBytes()
		if err != nil {
			return err
		}
		if peakBytes > maxBytes {
			return fmt.Errorf("%s used %d MiB, expected at most %d MiB", process.Name, peakBytes>>20, maxBytes>>20)
		}
	}
	return nil
}

func (t *trial) loadManyReplicas(ctx context.Context) error {
	var accounts []string
	for _, cell := range t.initial.Cells {
		account, err := t.createBulkBucket(ctx, cell.Id)
		if err != nil {
			return err
		}
		accounts = append(accounts, account)
	}
	if err := t.writeBulkData(ctx, t.dataBytes, accounts...); err != nil {
		return err
	}
	return requirePeakMemory(t.Nodes, memoryBudgetBytes)
}

// sendOversizedRequests sends DeleteObjects requests whose empty entries take little
// space on the wire, and gigabytes once they are decoded.
func (t *trial) sendOversizedRequests(ctx context.Context) error {
	field := new(cellindexv1.DeleteObjectsRequest).ProtoReflect().Descriptor().Fields().ByName("objects")
	entry := protowire.AppendBytes(protowire.AppendTag(nil, field.Number(), protowire.BytesType), nil)
	encoded, largeEncoded := bytes.Repeat(entry, emptyEntryCount), bytes.Repeat(entry, 60<<20/len(entry))
	text := []byte(`{"objects":[` + strings.Repeat("{},", emptyEntryCount) + "{}]}")
	for _, send := range []func() error{
		func() error { return t.postCompressed(ctx, "application/proto", encoded) },
		func() error { return t.postCompressed(ctx, "application/json", text) },
		func() error { return sendOverGRPC(ctx, t.Router, encoded) },
		func() error { return sendOverGRPC(ctx, t.Nodes[0], encoded) },
		func() error { return sendOverGRPC(ctx, t.Nodes[0], largeEncoded) },
	} {
		var requests errgroup.Group
		for range concurrentRequestCount {
			requests.Go(send)
		}
		if err := requests.Wait(); err != nil {
			return err
		}
	}
	return requirePeakMemory(t.Processes(), maxRequestMemoryBytes)
}

// postCompressed fails unless the router rejects the request.
func (t *trial) postCompressed(ctx context.Context, contentType string, body []byte) error {
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	_, writeErr := writer.Write(body)
	if err := errors.Join(writeErr, writer.Close()); err != nil {
		return err
	}
	url := t.Router.HTTPURL + cellindexv1.IndexService_DeleteObjects_FullMethodName
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, &compressed)
	if err != nil {
		return err
	}
	request.Header = http.Header{"Content-Type": {contentType}, "Content-Encoding": {"gzip"}}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode < http.StatusBadRequest {
		return fmt.Errorf("status of an oversized %s request is %s, expected an error", contentType, response.Status)
	}
	return nil
}

// sendOverGRPC fails unless server rejects the request.
func sendOverGRPC(ctx context.Context, server *devcluster.Process, encoded []byte) error {
	pool := transport.NewPool(transport.Dialer{})
	defer pool.Close()
	connection, err := pool.Get(server.Address)
	if err != nil {
		return err
	}
	request := &cellindexv1.DeleteObjectsRequest{}
	request.ProtoReflect().SetUnknown(encoded)
	sizeLimit := grpc.MaxCallSendMsgSize(len(encoded))
	// Encoding the concurrent requests can stall this process for longer than the timeout of a dial.
	ctx, cancel := context.WithTimeout(ctx, refusalTimeout)
	defer cancel()
	service := cellindexv1.NewIndexServiceClient(connection)
	_, err = service.DeleteObjects(ctx, request, sizeLimit, grpc.WaitForReady(true))
	if code := status.Code(err); code != codes.ResourceExhausted && code != codes.InvalidArgument {
		return fmt.Errorf("%s answered %d bytes with %v (%s), expected a refusal",
			server.Name, len(encoded), code, status.Convert(err).Message())
	}
	return nil
}
