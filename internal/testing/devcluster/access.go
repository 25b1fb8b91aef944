package devcluster

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/internal/base/concurrent"
)

const (
	pollInterval  = 25 * time.Millisecond
	statusTimeout = 5 * time.Second
	// healthTimeout is how long Start waits for the remaining replicas once every data cell serves.
	healthTimeout = 5 * time.Second
)

// Binary returns the path of the cellindex executable that the region was started with.
func (r *Region) Binary() string { return r.config.Binary }

// Endpoints returns the address of every node.
func (r *Region) Endpoints() []string { return ListAddresses(r.Nodes...) }

// ListAddresses returns the address of each process.
func ListAddresses(processes ...*Process) []string {
	addresses := make([]string, len(processes))
	for i, process := range processes {
		addresses[i] = process.Address
	}
	return addresses
}

// FindCell returns the status of a data or control cell, or nil.
func FindCell(status *cellindexv1.RegionStatus, id string) *cellindexv1.CellStatus {
	for _, cell := range append(status.Cells, status.Control) {
		if cell.GetId() == id {
			return cell
		}
	}
	return nil
}

// FindNode returns the node called name, or nil.
func (r *Region) FindNode(name string) *Process {
	for _, node := range r.Nodes {
		if node.Name == name {
			return node
		}
	}
	return nil
}

// ClientConfig returns the settings of a client with the operator's role.
func (r *Region) ClientConfig() client.Config {
	return client.Config{Endpoints: r.Endpoints(), GetTLS: r.Credentials.ClientConfig, Logger: r.config.Logger}
}

// FetchStatus returns the status as seen from the first node that answers.
func (r *Region) FetchStatus(ctx context.Context) (status *cellindexv1.RegionStatus, err error) {
	for _, node := range r.Nodes {
		status, err = r.fetchStatusFrom(ctx, node)
		if err == nil {
			break
		}
	}
	return status, err
}

func (r *Region) fetchStatusFrom(ctx context.Context, node *Process) (*cellindexv1.RegionStatus, error) {
	conn, err := r.pool.Get(node.Address)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	return cellindexv1.NewStatusServiceClient(conn).GetStatus(ctx, &cellindexv1.GetStatusRequest{})
}

// WaitForStatus polls until the status satisfies condition. If ctx ends first,
// the error lists the problems of the last status.
func (r *Region) WaitForStatus(
	ctx context.Context, condition func(*cellindexv1.RegionStatus) bool,
) (*cellindexv1.RegionStatus, error) {
	var problems []*cellindexv1.Problem
	for {
		status, err := r.FetchStatus(ctx)
		switch {
		case err == nil && condition(status):
			return status, nil
		case err == nil:
			problems = status.Problems
		case !slices.ContainsFunc(r.Nodes, (*Process).IsRunning):
			return nil, checkRunning(r.Nodes...)
		}
		if !concurrent.Sleep(ctx, pollInterval) {
			return nil, fmt.Errorf("wait for a region with the problems %v: %w", problems, cmp.Or(err, ctx.Err()))
		}
	}
}

// IsServing is a condition for WaitForStatus: every data cell serves.
func IsServing(status *cellindexv1.RegionStatus) bool {
	return !slices.ContainsFunc(status.Cells, func(cell *cellindexv1.CellStatus) bool { return !cell.Serving })
}

// IsFullyReplicated is a condition for WaitForStatus: every voter of every cell,
// including the control cell, is healthy.
func IsFullyReplicated(status *cellindexv1.RegionStatus) bool {
	isUnhealthy := func(cell *cellindexv1.CellStatus) bool {
		return cell.GetHealth() != cellindexv1.Health_HEALTH_HEALTHY
	}
	return !isUnhealthy(status.Control) && !slices.ContainsFunc(status.Cells, isUnhealthy)
}

func (r *Region) waitUntilServing(ctx context.Context) error {
	if _, err := r.WaitForStatus(ctx, IsServing); err != nil {
		return err
	}
	healthContext, cancel := context.WithTimeout(ctx, healthTimeout)
	defer cancel()
	if _, err := r.WaitForStatus(healthContext, IsFullyReplicated); err != nil {
		r.config.Logger.Warn("region serves but is degraded", "error", err)
	}
	return ctx.Err()
}
