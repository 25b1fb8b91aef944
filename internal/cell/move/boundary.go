package move

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/base/scheduling"
	"github.com/vokara/cellindex/internal/replica"
)

const (
	// maxBoundaryWait is how long a call of the control cell, which delays its round, waits for a split or a merge.
	maxBoundaryWait = 100 * time.Millisecond
	// boundaryOrderTimeout ends the preparation of a split that the control cell no longer asks for.
	boundaryOrderTimeout = time.Minute
)

type boundaryOrder struct {
	// lastPosition stays the same while the control cell omits the boundaries that have been changed.
	lastPosition routing.Position
	isMerge      bool
}

// boundaryTask is one attempt of a boundaryOrder.
type boundaryTask struct {
	expiry *time.Timer
	cancel context.CancelFunc
	// err is set before done is closed.
	err  error
	done chan struct{}
}

// FindBoundary implements peerpb.TransferServiceServer.
func (s *Service) FindBoundary(
	ctx context.Context, request *peerpb.FindBoundaryRequest,
) (*peerpb.FindBoundaryResponse, error) {
	partition, err := routing.ParseSpan(request.Partition)
	if err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	handler := func(ctx context.Context, t *term) (*peerpb.FindBoundaryResponse, error) {
		if request.AtTail {
			boundary, err := t.leader.FindTail(ctx, partition)
			return &peerpb.FindBoundaryResponse{Boundary: boundary}, err
		}
		boundary, err := t.leader.Partitions.FindSplitKey(ctx, partition.Start())
		return &peerpb.FindBoundaryResponse{Boundary: boundary}, err
	}
	return handleAsLeader(ctx, s, request.Cell, handler)
}

// DivideLoad implements peerpb.TransferServiceServer.
func (s *Service) DivideLoad(
	ctx context.Context, request *peerpb.DivideLoadRequest,
) (*peerpb.DivideLoadResponse, error) {
	partition, err := routing.ParseSpan(request.Partition)
	if err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	handler := func(ctx context.Context, t *term) (*peerpb.DivideLoadResponse, error) {
		parts, err := t.leader.DivideLoad(ctx, partition, int(min(request.CellCount, peerpb.MaxSplitCellCount)))
		response := &peerpb.DivideLoadResponse{}
		for _, part := range parts {
			response.Parts = append(response.Parts, part.Proto())
		}
		return response, err
	}
	return handleAsLeader(ctx, s, request.Cell, handler)
}

// ChangeBoundary implements peerpb.TransferServiceServer.
func (s *Service) ChangeBoundary(
	ctx context.Context, request *peerpb.ChangeBoundaryRequest,
) (*peerpb.ChangeBoundaryResponse, error) {
	var positions []routing.Position
	for _, boundary := range request.Boundaries {
		position, err := parsePosition(request.RoutingKey, boundary)
		if err != nil {
			return nil, err
		}
		positions = append(positions, position)
	}
	if len(positions) == 0 {
		return nil, status.Error(codes.InvalidArgument, "boundaries is empty")
	}
	order := boundaryOrder{positions[len(positions)-1], request.IsMerge}
	handler := func(_ context.Context, t *term) (*peerpb.ChangeBoundaryResponse, error) {
		task, err := t.startBoundaryTask(order, positions, request)
		if err != nil {
			return nil, status.Error(codes.OutOfRange, err.Error())
		}
		response := &peerpb.ChangeBoundaryResponse{}
		select {
		case <-time.After(maxBoundaryWait):
			return response, nil
		case <-task.done:
		}
		t.removeBoundaryTask(order, task)
		if task.err != nil {
			response.Failure = task.err.Error()
			failure, isAPIError := errors.AsType[*cellindexv1.Error](task.err)
			response.IsPermanent = isAPIError && failure.Outcome == cellindexv1.Error_REJECTED
		}
		return response, nil
	}
	return handleAsLeader(ctx, s, request.Cell, handler)
}

// StopBoundaryChange implements peerpb.TransferServiceServer.
func (s *Service) StopBoundaryChange(
	ctx context.Context, request *peerpb.StopBoundaryChangeRequest,
) (*peerpb.StopBoundaryChangeResponse, error) {
	handler := func(ctx context.Context, t *term) (*peerpb.StopBoundaryChangeResponse, error) {
		t.mutex.Lock()
		tasks := maps.Clone(t.boundaryTasks)
		t.mutex.Unlock()
		for order, task := range tasks {
			position := order.lastPosition
			isOfBucket := bytes.Equal(position.Key[:], request.RoutingKey)
			if !isOfBucket || !slices.Contains(request.Boundaries, position.ObjectKey) {
				continue
			}
			task.cancel()
			if err := concurrent.WaitForClose(ctx, task.done); err != nil {
				return nil, err
			}
			t.removeBoundaryTask(order, task)
		}
		// A canceled task can have proposed an entry, which this one follows.
		return &peerpb.StopBoundaryChangeResponse{}, t.leader.LogTime(ctx)
	}
	return handleAsLeader(ctx, s, request.Cell, handler)
}

func parsePosition(routingKey []byte, objectKey string) (routing.Position, error) {
	key, err := routing.ParseKey(routingKey)
	if err := errors.Join(err, routing.CheckBoundary(objectKey)); err != nil {
		return routing.Position{}, status.Error(codes.InvalidArgument, err.Error())
	}
	return routing.Position{Key: key, ObjectKey: objectKey}, nil
}

// startBoundaryTask returns the task of order, and postpones its expiry.
func (t *term) startBoundaryTask(
	order boundaryOrder, positions []routing.Position, request *peerpb.ChangeBoundaryRequest,
) (*boundaryTask, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if task := t.boundaryTasks[order]; task != nil {
		task.expiry.Reset(boundaryOrderTimeout)
		return task, nil
	}
	// The descriptor changes before StopBoundaryChange takes the mutex, so no delayed order starts a task after it.
	if err := replica.CheckDescriptor(t.leader.Replica().Descriptor(), request.ExpectedDescriptor); err != nil {
		return nil, err
	}
	class := scheduling.GetMoveClass(request.RelievesLoad)
	ctx, cancel := context.WithCancel(t.ctx)
	task := &boundaryTask{cancel: cancel, done: make(chan struct{})}
	task.expiry = time.AfterFunc(boundaryOrderTimeout, func() {
		cancel()
		t.removeBoundaryTask(order, task)
	})
	t.boundaryTasks[order] = task
	t.leader.Go(&t.tasks, func() {
		defer cancel()
		defer close(task.done)
		for i := 0; task.err == nil && i < len(positions); i++ {
			if order.isMerge {
				task.err = t.leader.Partitions.Merge(ctx, positions[i])
			} else {
				task.err = t.leader.Partitions.Split(ctx, positions[i], class)
			}
		}
	})
	return task, nil
}

func (t *term) removeBoundaryTask(order boundaryOrder, task *boundaryTask) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if task.expiry.Stop(); t.boundaryTasks[order] == task {
		delete(t.boundaryTasks, order)
	}
}
