// Package verify tests the guarantees of the index on a region of real processes.
// It combines a recorded load (package load), injected faults (package faults),
// and the checks of the resulting history (package check).
package verify

import (
	"context"
	"errors"
	"math/rand/v2"
	"path/filepath"
	"time"

	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/rpc/transport"
	"github.com/vokara/cellindex/internal/testing/devcluster"
	"github.com/vokara/cellindex/internal/testing/verify/check"
	"github.com/vokara/cellindex/internal/testing/verify/faults"
	"github.com/vokara/cellindex/internal/testing/verify/load"
)

const (
	// HistoryFile is written to the region's data directory.
	HistoryFile = "history.jsonl"
	// AuditTimeout limits the final audit and the comparison of replicas.
	AuditTimeout = 5 * time.Minute

	// Two clients can disagree on a cell's leader.
	clientCount = 2
	// maxObserverCount bounds the load of the observers in a large region.
	maxObserverCount = 8
)

// Config configures Run.
type Config struct {
	Region         devcluster.Config
	Seed           uint64
	Faults         []faults.Kind
	Duration       time.Duration
	CallsPerSecond float64
}

// Result is the outcome of a run.
type Result struct {
	*check.Report
	FaultCounts map[faults.Kind]int `json:"fault_counts,omitempty"`
}

// Run starts a region, injects faults under load, and checks the history. It fails
// if the region does not recover from a fault or the audit is impossible. It then
// still saves the history and returns a result.
func Run(ctx context.Context, config Config) (*Result, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ruleFile, err := filepath.Abs(filepath.Join(config.Region.DataDirectory, "partitions"))
	if err != nil {
		return nil, err
	}
	config.Region.NodeArguments = append(config.Region.NodeArguments, "--inject-faults", ruleFile)
	region, err := devcluster.Start(ctx, config.Region)
	if err != nil {
		return nil, err
	}
	defer region.Stop()
	recorder, routes, err := startLoad(ctx, config, region, faults.NewNetwork(ctx, ruleFile, faults.ClientAddress))
	if err != nil {
		return nil, err
	}
	defer recorder.Stop()

	dialer := transport.Dialer{TLS: region.Credentials.ClientConfig}
	injector := faults.Injector{
		Region: region, RuleFile: ruleFile, Buckets: recorder.Buckets(), Random: rand.New(rand.NewPCG(config.Seed, 0)), Logger: config.Region.Logger,
		CompareDigests: func(ctx context.Context, cell routing.CellID) error {
			pool := transport.NewPool(dialer)
			defer pool.Close()
			return compareDigests(ctx, pool, cell, routes.Nodes())
		},
	}
	faultCounts, faultErr := injector.Run(ctx, config.Faults, config.Duration)

	auditTimeout := AuditTimeout
	if faultErr != nil {
		auditTimeout = 2 * client.DefaultCallTimeout
	}
	auditContext, cancelAudit := context.WithTimeout(ctx, auditTimeout)
	defer cancelAudit()
	recorded, auditErr := recorder.Finish(auditContext)
	saveErr := recorded.Save(filepath.Join(config.Region.DataDirectory, HistoryFile))
	result := &Result{check.Histories(check.DefaultTimeout, recorded), faultCounts}
	if faultErr == nil && auditErr == nil {
		result.Violations = append(result.Violations, CheckReplicas(auditContext, routes, dialer)...)
	}
	return result, errors.Join(faultErr, auditErr, saveErr)
}

// startLoad connects clients that are closed when ctx ends.
func startLoad(ctx context.Context, config Config, region *devcluster.Region, network transport.Network) (*load.Recorder, *routing.Map, error) {
	var clients []*client.Client
	for i := range clientCount + min(config.Region.NodeCount, maxObserverCount) {
		clientConfig := region.ClientConfig()
		// Reads are confirmed by the first client itself, and for the others by the leader.
		clientConfig.Network, clientConfig.FollowerReads = network, i > 0
		if i >= clientCount {
			clientConfig.Network = faults.SingleNodeNetwork{Address: region.Nodes[i-clientCount].Address}
		}
		connected, err := client.New(ctx, clientConfig)
		if err != nil {
			return nil, nil, err
		}
		context.AfterFunc(ctx, func() { connected.Close() })
		clients = append(clients, connected)
	}
	recorder, err := load.Start(ctx, load.Config{
		Clients: clients[:clientCount], Observers: clients[clientCount:], Seed: config.Seed, CallsPerSecond: config.CallsPerSecond,
	})
	return recorder, clients[0].Map(), err
}
