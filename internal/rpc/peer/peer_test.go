package peer

import (
	"context"
	"errors"
	"path"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/rpc/transport"
)

var testTarget = Target{
	Cell:  7,
	Nodes: []routing.Node{{Name: "a", Address: "a"}, {Name: "b", Address: "b"}, {Name: "c", Address: "c"}},
}

// fakeCell answers calls without using their connections. A node without a result is silent.
type fakeCell struct {
	results     map[string]error
	calledNodes []string
}

func (c *fakeCell) handleCall(ctx context.Context, connection *grpc.ClientConn) (string, error) {
	node := path.Base(connection.Target())
	c.calledNodes = append(c.calledNodes, node)
	if err, found := c.results[node]; found {
		return node, err
	}
	<-ctx.Done()
	return "", ctx.Err()
}

func newTestPool(t *testing.T) *transport.Pool {
	pool := transport.NewPool(transport.Dialer{})
	t.Cleanup(pool.Close)
	return pool
}

func TestCallLeaderFollowsAHintAndRemembersTheLeader(t *testing.T) {
	caller := NewCaller(newTestPool(t))
	cell := &fakeCell{
		results: map[string]error{"a": &cellindexv1.Error{Reason: cellindexv1.Error_NOT_LEADER, Leader: "c"}, "c": nil},
	}
	for range 2 {
		actual, err := CallLeader(t.Context(), caller, testTarget, cell.handleCall)
		require.NoError(t, err)
		require.Equal(t, "c", actual)
	}
	require.Equal(t, []string{"a", "c", "c"}, cell.calledNodes)
}

func TestCallLeaderSkipsASilentNodeAndReturnsARefusal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		refusal := errors.New("refused")
		cell := &fakeCell{results: map[string]error{"b": refusal}}
		_, err := CallLeader(t.Context(), NewCaller(newTestPool(t)), testTarget, cell.handleCall)
		require.ErrorIs(t, err, refusal)
		require.Equal(t, []string{"a", "b"}, cell.calledNodes)
	})
}

func TestCallLeaderEndsWithItsContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, err := CallLeader(ctx, NewCaller(newTestPool(t)), testTarget, new(fakeCell).handleCall)
		require.ErrorIs(t, err, context.DeadlineExceeded)
	})
}

func TestCallAllOmitsFailedAndSilentNodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		results := map[string]error{"a": nil, "b": errors.New("refused")}
		actual := CallAll(t.Context(), newTestPool(t), testTarget.Nodes, time.Second,
			func(ctx context.Context, _ routing.Node, connection *grpc.ClientConn) (string, error) {
				return (&fakeCell{results: results}).handleCall(ctx, connection)
			})
		require.Equal(t, map[string]string{"a": "a"}, actual)
	})
}

func TestCellWithoutNodesIsAWrongCell(t *testing.T) {
	_, err := CallLeader[struct{}](t.Context(), NewCaller(nil), Target{Cell: 7}, nil)
	require.ErrorIs(t, err, cellindexv1.Error_WRONG_CELL)
}
