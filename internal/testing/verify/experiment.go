package verify

import (
	"context"
	"errors"
	"path/filepath"
	"slices"
	"time"

	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/rpc/transport"
	"github.com/vokara/cellindex/internal/testing/devcluster"
	"github.com/vokara/cellindex/internal/testing/verify/check"
	"github.com/vokara/cellindex/internal/testing/verify/faults"
	"github.com/vokara/cellindex/internal/testing/verify/history"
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

// Config configures an Experiment.
type Config struct {
	Region         devcluster.Config
	Seed           uint64
	CallsPerSecond float64
	// MaxCallDuration is the argument of check.Interruptions.
	MaxCallDuration time.Duration
	// HasObservers adds a reader that reaches all nodes, and readers that each reach only one.
	HasObservers bool
}

// Experiment is a region that obeys a rule file, under a recorded load.
type Experiment struct {
	*devcluster.Region
	Rules *faults.RuleFile
	Load  *load.Recorder

	config  Config
	outages []history.Outage
}

// RunExperiment starts a region and its load, calls injectFaults, and checks the
// history. If injectFaults fails or the audit is impossible, it still saves the
// history and returns a report.
func RunExperiment(
	ctx context.Context, config Config, injectFaults func(context.Context, *Experiment) error,
) (*check.Report, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	rulePath, err := filepath.Abs(filepath.Join(config.Region.DataDirectory, "fault-rules.json"))
	if err != nil {
		return nil, err
	}
	config.Region.NodeArguments = slices.Concat(config.Region.NodeArguments, []string{"--inject-faults", rulePath})
	region, err := devcluster.Start(ctx, config.Region)
	if err != nil {
		return nil, err
	}
	defer region.Stop()
	e := &Experiment{Region: region, Rules: &faults.RuleFile{Path: rulePath}, config: config}
	if err := e.startLoad(ctx); err != nil {
		return nil, err
	}
	defer e.Load.Stop()
	return e.checkHistory(ctx, injectFaults(ctx, e))
}

// DeclareOutage permits the calls to the outage's cells to fail.
func (e *Experiment) DeclareOutage(outage history.Outage) { e.outages = append(e.outages, outage) }

// startLoad connects clients that are closed when ctx ends.
func (e *Experiment) startLoad(ctx context.Context) (err error) {
	network := faults.NewNetwork(ctx, e.Rules.Path, faults.ClientAddress)
	networks := slices.Repeat([]transport.Network{network}, clientCount)
	if e.config.HasObservers {
		networks = append(networks, network)
		for _, node := range e.Nodes[:min(e.config.Region.NodeCount, maxObserverCount)] {
			networks = append(networks, faults.SingleNodeNetwork{Address: node.Address})
		}
	}
	clients := make([]*client.Client, len(networks))
	for i, network := range networks {
		config := e.ClientConfig()
		// The load is too light for a leader to send reads to its followers.
		config.Network, config.FollowerReads = network, i == 1
		clients[i], err = client.New(ctx, config)
		if err != nil {
			return err
		}
		context.AfterFunc(ctx, func() { clients[i].Close() })
	}
	e.Load, err = load.Start(ctx, load.Config{
		Clients:        clients[:clientCount],
		Observers:      clients[clientCount:],
		Seed:           e.config.Seed,
		CallsPerSecond: e.config.CallsPerSecond,
	})
	return err
}

func (e *Experiment) checkHistory(ctx context.Context, faultErr error) (*check.Report, error) {
	auditTimeout := AuditTimeout
	if faultErr != nil {
		auditTimeout = 2 * client.DefaultCallTimeout
	}
	auditContext, cancelAudit := context.WithTimeout(ctx, auditTimeout)
	defer cancelAudit()
	recorded, auditErr := e.Load.Finish(auditContext)
	recorded.Outages = e.outages
	saveErr := recorded.Save(filepath.Join(e.config.Region.DataDirectory, HistoryFile))
	report := check.Histories(check.DefaultTimeout, recorded)
	report.Violations = append(report.Violations, check.Interruptions(e.config.MaxCallDuration, recorded)...)
	if err := errors.Join(faultErr, auditErr, saveErr); err != nil {
		return report, err
	}
	routes, err := e.fetchRoutes(ctx)
	if err == nil {
		report.Violations = append(report.Violations, CheckReplicas(auditContext, routes, e.newDialer())...)
	}
	return report, err
}

// fetchRoutes returns the current routing map, which the load's clients may not have yet.
func (e *Experiment) fetchRoutes(ctx context.Context) (*routing.Map, error) {
	connected, err := client.New(ctx, e.ClientConfig())
	if err != nil {
		return nil, err
	}
	defer connected.Close()
	return routing.MustParseMap(connected.Map()), nil
}

func (e *Experiment) newDialer() transport.Dialer {
	return transport.Dialer{TLS: e.Credentials.ClientConfig}
}

func (e *Experiment) compareDigests(ctx context.Context, cell routing.CellID) error {
	routes, err := e.fetchRoutes(ctx)
	if err != nil {
		return err
	}
	pool := transport.NewPool(e.newDialer())
	defer pool.Close()
	return compareDigests(ctx, pool, cell, routes.Nodes())
}
