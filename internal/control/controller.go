package control

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/control/backup"
	"github.com/vokara/cellindex/internal/replica"
	"github.com/vokara/cellindex/internal/rpc/fence"
	"github.com/vokara/cellindex/internal/rpc/mapstore"
	"github.com/vokara/cellindex/internal/rpc/transport"
)

// MinReplicaCount is the size of the smallest complete cell. The control cell has as
// many voters as the data cells.
const MinReplicaCount = peerpb.MinReplicaCount

const leadershipPollInterval = 100 * time.Millisecond

// Config holds the parts of a node that a Controller uses.
type Config struct {
	Maps   *mapstore.Store
	Fences *fence.Store
	Pool   *transport.Pool
	Logger *slog.Logger
	// WallClock dates the changes of the retention settings.
	WallClock func() time.Time
}

// Controller is a node's entry to the control cell. Every node has one for its
// gRPC services, and a node that hosts a replica also uses it as state machine.
type Controller struct {
	cellindexv1.UnimplementedAdminServiceServer
	peerpb.UnimplementedControlServiceServer
	passiveStateMachine

	Backups *backup.Service

	config Config
	// leader is nil unless this node leads the control cell.
	leader atomic.Pointer[leader]
	// recoveryMutex serializes RecoverControl.
	recoveryMutex sync.Mutex
}

// New returns a Controller that does not lead until Serve is called.
func New(config Config) *Controller {
	c := &Controller{config: config}
	c.Backups = backup.NewService(backup.Config{
		Maps: config.Maps, Fences: config.Fences, Pool: config.Pool, WallClock: config.WallClock,
		GetLeadership: c.getLeadership,
	})
	return c
}

// Serve runs the control cell's leader whenever running leads, until ctx ends.
func (c *Controller) Serve(ctx context.Context, running *replica.Replica) {
	defer running.ContainPanic()
	var err error
	for concurrent.Sleep(ctx, leadershipPollInterval) {
		if running.TermState().Serving && !errors.Is(err, errSuperseded) {
			err = c.runLeader(ctx, running)
			c.config.Logger.Info("stopped leading the control cell", "cause", err)
		}
	}
}

func (c *Controller) runLeader(ctx context.Context, log replicatedLog) error {
	current := newLeader(c.config, log)
	if err := current.load(ctx); err != nil {
		return err
	}
	current.loadedEpoch = current.controlEpoch()
	c.leader.Store(current)
	defer c.leader.Store(nil)
	return current.run(ctx)
}

// runCommand runs command on the leader, between rounds and on fresh reports.
func runCommand[Response any](
	ctx context.Context, c *Controller, command func(context.Context, *leader) (*Response, error),
) (response *Response, err error) {
	current := c.leader.Load()
	if current == nil {
		return nil, newNotLeaderError()
	}
	err = current.submitCommand(ctx, func(ctx context.Context) (err error) {
		response, err = command(ctx, current)
		return err
	})
	return response, err
}

func newNotLeaderError() error {
	return cellindexv1.NewError(cellindexv1.Error_NOT_LEADER, "node does not lead the control cell")
}

// passiveStateMachine is a replica.StateMachine without in-memory state. The
// leader loads what it needs through its log.
type passiveStateMachine struct{}

func (passiveStateMachine) Restore(kv.Reader) error          { return nil }
func (passiveStateMachine) BeginTerm(kv.Reader) error        { return nil }
func (passiveStateMachine) EndTerm()                         {}
func (passiveStateMachine) FinishBatch(kv.Transaction) error { return nil }
func (passiveStateMachine) DeferredSize() int                { return 0 }
func (passiveStateMachine) Applied(uint64, kv.Batch) error   { return nil }
