package blastradius

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/testing/devcluster"
	"github.com/vokara/cellindex/internal/testing/verify/faults"
	"github.com/vokara/cellindex/internal/testing/verify/history"
)

const (
	// The clones start first, so their generations stay ahead of the region's.
	cloneLeadDuration      = 3 * time.Second
	cloneIsolationDuration = 25 * time.Second
	// maxElectionCount separates churn from the elections of a loaded machine.
	maxElectionCount = 2
)

// connectClonedRegion runs a cold copy of every node in isolation, and then lets it reach the region.
func (t *trial) connectClonedRegion(ctx context.Context) error {
	stopTime := time.Now()
	devcluster.KillAll(t.Nodes...)
	clones, err := t.CloneNodes()
	if err != nil {
		return err
	}
	defer devcluster.KillAll(clones...)
	isolation := faults.Rules{BlockedLinks: faults.ListLinks(devcluster.ListAddresses(clones...), t.Endpoints())}
	err = t.Rules.ApplyDuring(isolation, func() error {
		err := devcluster.StartAll(clones...)
		concurrent.Sleep(ctx, cloneLeadDuration)
		err = errors.Join(err, devcluster.StartAll(t.Nodes...))
		t.DeclareOutage(history.Outage{Start: stopTime, End: time.Now()})
		concurrent.Sleep(ctx, cloneIsolationDuration-cloneLeadDuration)
		return err
	})
	if err != nil {
		return err
	}
	concurrent.Sleep(ctx, 2*faultDuration)
	_, err = t.waitUntil(ctx, "the region is healthy without a clone", func(status *cellindexv1.RegionStatus) bool {
		isClone := func(node *cellindexv1.NodeStatus) bool { return node.Address != t.FindNode(node.Name).Address }
		return devcluster.IsFullyReplicated(status) && !slices.ContainsFunc(status.Nodes, isClone)
	})
	return err
}

// disconnectClientsFromRack requires service without the control cell, and without leader churn.
func (t *trial) disconnectClientsFromRack(ctx context.Context) error {
	controlNodes := t.Nodes[t.regionConfig.NodeCount:]
	devcluster.KillAll(controlNodes...)
	links := faults.ListLinks([]string{faults.ClientAddress}, devcluster.ListAddresses(t.listFaultedRack()...))
	err := t.Rules.ApplyDuring(faults.Rules{BlockedLinks: links}, func() error {
		status, err := t.fetchStatusAfter(ctx, 2*faultDuration)
		for i, cell := range status.GetCells() {
			if count := cell.Term - t.initial.Cells[i].Term; count > maxElectionCount {
				return fmt.Errorf("%s had %d elections, expected at most %d", cell.Id, count, maxElectionCount)
			}
		}
		return err
	})
	return errors.Join(err, devcluster.StartAll(controlNodes...))
}

// advertiseWrongAddress makes a node advertise a listener that never answers, and then
// its former address while it listens on another.
func (t *trial) advertiseWrongAddress(ctx context.Context) error {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	node, otherAddress := t.FindNode(t.initial.Cells[0].Leader), listener.Addr().String()
	nodes := []*devcluster.Process{node}
	err = holdFlags(ctx, nodes, "--advertise", otherAddress)
	if err := errors.Join(err, listener.Close()); err != nil {
		return err
	}
	return applyFlagsDuring(nodes, []string{"--listen", otherAddress, "--advertise", node.Address}, func() error {
		status, err := t.fetchStatusAfter(ctx, leaderBalancingDelay+faultDuration)
		if status.GetHealth() == cellindexv1.Health_HEALTH_HEALTHY {
			return fmt.Errorf("%s reports a healthy region, expected a problem of %s", status.Observer, node.Name)
		}
		return err
	})
}
