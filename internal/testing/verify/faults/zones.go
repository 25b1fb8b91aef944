package faults

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/testing/devcluster"
)

// coldRestartTimeout is the promised time from the return of power until every cell serves.
const coldRestartTimeout = 90 * time.Second

// splitByZone returns the nodes in the zone of the target, and the others.
func (f *fault) splitByZone() (inside, outside []*devcluster.Process) {
	for _, node := range f.Region.Nodes {
		if node.Zone == f.target.Zone {
			inside = append(inside, node)
		} else {
			outside = append(outside, node)
		}
	}
	return inside, outside
}

func (f *fault) killZone(ctx context.Context) error {
	zone, _ := f.splitByZone()
	devcluster.KillAll(zone...)
	return errors.Join(holdLongFault(ctx), devcluster.StartAll(zone...))
}

func (f *fault) pauseZone(ctx context.Context) error {
	zone, _ := f.splitByZone()
	return errors.Join(
		devcluster.SignalAll(syscall.SIGSTOP, zone...),
		holdLongFault(ctx),
		devcluster.SignalAll(syscall.SIGCONT, zone...),
	)
}

// partitionZone cuts the zone off from the other nodes, and in half of the cases from the clients.
func (f *fault) partitionZone(ctx context.Context) error {
	zone, others := f.splitByZone()
	peers := devcluster.ListAddresses(others...)
	if f.random.IntN(2) == 0 {
		peers = append(peers, ClientAddress)
	}
	rules := Rules{BlockedLinks: ListLinks(devcluster.ListAddresses(zone...), peers)}
	return f.Rules.ApplyDuring(rules, func() error { return holdLongFault(ctx) })
}

// cutPowerAndKeepZoneDown fails unless every cell serves before the zone returns.
func (f *fault) cutPowerAndKeepZoneDown(ctx context.Context) error {
	zone, others := f.splitByZone()
	devcluster.TerminateAll(PowerLossSignal, f.Region.Nodes...)
	if err := devcluster.StartAll(others...); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, coldRestartTimeout)
	defer cancel()
	_, err := f.Region.WaitForStatus(ctx, func(status *cellindexv1.RegionStatus) bool {
		isDown := func(cell *cellindexv1.CellStatus) bool { return !cell.GetServing() }
		return !slices.ContainsFunc(append(status.Cells, status.Control), isDown)
	})
	if err != nil {
		err = fmt.Errorf("restart without %s: %w", f.target.Zone, err)
	}
	return errors.Join(err, devcluster.StartAll(zone...))
}
