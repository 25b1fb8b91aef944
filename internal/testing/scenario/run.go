package scenario

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/rpc/security"
)

// copyConcurrency limits the hosts that receive or return files at once.
const copyConcurrency = 32

// machines is the way in which Run reaches the hosts.
type machines interface {
	installFiles(ctx context.Context, host Host) error
	// getHostOptions returns the options with the paths of the installed files.
	getHostOptions(host Host) Options
	runCommand(ctx context.Context, host Host, arguments []string) error
	injectFault(ctx context.Context, fault ExternalFault) error
	// collectResults copies a host's results to Options.ResultsDirectory.
	collectResults(ctx context.Context, host Host) error
}

// controller is one call of Run.
type controller struct {
	*Plan
	machines machines
	logger   *slog.Logger
	abort    context.CancelCauseFunc

	executions sync.WaitGroup
	current    map[Host]*execution
}

// execution is the command that runs Execute on a host.
type execution struct {
	isExitExpected atomic.Bool
	// abandon ends the command, which a power loss can leave hanging.
	abandon context.CancelFunc
}

// Run starts Execute on every host of plan, injects the external faults, and stops the hosts. It
// returns the records, also with an error, from a new subdirectory of Options.ResultsDirectory.
func Run(ctx context.Context, plan *Plan, hooks Hooks, logger *slog.Logger) (_ []*Record, err error) {
	plan.ResultsDirectory = filepath.Join(plan.ResultsDirectory, formatRunName(time.Now()))
	if plan.CertificatesDirectory, err = os.MkdirTemp("", "cellindex-scenario-"); err != nil {
		return nil, err
	}
	defer os.RemoveAll(plan.CertificatesDirectory)
	c := &controller{Plan: plan, logger: logger, current: map[Host]*execution{}}
	if c.machines, err = newMachines(plan, hooks); err != nil {
		return nil, err
	}
	err = cmp.Or(IssueCertificates(plan.CertificatesDirectory, plan.Hosts), os.MkdirAll(plan.ResultsDirectory, 0o755))
	if err == nil {
		err = concurrent.ForEach(ctx, copyConcurrency, plan.Hosts, c.installHost)
	}
	if err != nil {
		return nil, err
	}
	logger.Info("starting", "host_count", len(plan.Hosts), "results", plan.ResultsDirectory)
	err = errors.Join(c.executePlan(ctx), c.releaseHosts(context.WithoutCancel(ctx)))
	records, loadErr := LoadRecords(plan.ResultsDirectory)
	return records, cmp.Or(err, loadErr)
}

func (c *controller) installHost(ctx context.Context, _ int, host Host) error {
	if err := c.machines.installFiles(ctx, host); err != nil {
		return fmt.Errorf("copy the files to %s: %w", host.Name, err)
	}
	return nil
}

func (c *controller) executePlan(ctx context.Context) error {
	ctx, c.abort = context.WithCancelCause(ctx)
	defer c.abort(nil)
	for _, host := range c.Hosts {
		c.startExecution(ctx, host)
	}
	if err := c.followSteps(ctx); err != nil {
		c.abort(err)
	}
	c.executions.Wait()
	return context.Cause(ctx)
}

func (c *controller) startExecution(ctx context.Context, host Host) {
	started := &execution{}
	ctx, started.abandon = context.WithCancel(ctx)
	c.current[host] = started
	c.executions.Go(func() {
		err := c.machines.runCommand(ctx, host, c.machines.getHostOptions(host).formatExecuteArguments(host))
		// A host that only learns of a failure leaves it to the host that has caused it.
		if err != nil && !started.isExitExpected.Load() && !strings.Contains(err.Error(), errAborted.Error()) {
			c.abort(fmt.Errorf("%s: %w", host.Name, err))
		}
	})
}

// followSteps logs the progress and injects the external faults. It returns only the error of a fault:
// if the coordinator is lost, so is its command.
func (c *controller) followSteps(ctx context.Context) error {
	credentials, err := security.LoadCredentials(c.getCertificatesDirectory(c.Hosts.Coordinator()))
	if err != nil {
		return err
	}
	connection := newCoordinatorClient(c.Plan, credentials)
	defer connection.http.CloseIdleConnections()
	for i, step := range c.Steps {
		if step.Kind != kindLoad {
			continue
		}
		start, err := barrierMethod.call(ctx, connection, arrival{Barrier: barrierID{i, loadStart}})
		if err != nil {
			c.logger.Warn("no further fault is injected", "error", err)
			return nil
		}
		c.logger.Info("load starts", "scenario", step.Scenario)
		if err := c.injectFaults(ctx, c.ListExternalFaults(step), start); err != nil {
			return err
		}
	}
	return nil
}

// injectFaults ends the faults that it has begun, also after an error.
func (c *controller) injectFaults(ctx context.Context, faults []ExternalFault, start time.Time) (err error) {
	var begun []ExternalFault
	for _, fault := range faults {
		index := slices.IndexFunc(begun, func(other ExternalFault) bool {
			return fault.Operation == endPrefix+other.Operation && slices.Equal(fault.Hosts, other.Hosts)
		})
		isDue := err == nil && concurrent.SleepUntil(ctx, start.Add(fault.At))
		if index >= 0 {
			begun = slices.Delete(begun, index, index+1)
			err = errors.Join(err, c.injectFault(context.WithoutCancel(ctx), fault))
		} else if isDue {
			begun, err = append(begun, fault), c.injectFault(ctx, fault)
		}
	}
	return err
}

func (c *controller) injectFault(ctx context.Context, fault ExternalFault) error {
	c.logger.Info("injecting", "operation", fault.Operation, "host_count", len(fault.Hosts))
	var restartedHosts Hosts
	if Kind(fault.Operation) == kindPowerLoss {
		restartedHosts = fault.Hosts
	}
	for _, host := range restartedHosts {
		c.current[host].isExitExpected.Store(true)
	}
	if err := c.machines.injectFault(ctx, fault); err != nil {
		return fmt.Errorf("inject %s: %w", fault.Operation, err)
	}
	for _, host := range restartedHosts {
		c.current[host].abandon()
		c.startExecution(ctx, host)
	}
	return nil
}

// releaseHosts stops every host and collects its results, whichever of the others fail.
func (c *controller) releaseHosts(ctx context.Context) error {
	errs := make([]error, len(c.Hosts))
	_ = concurrent.ForEach(ctx, copyConcurrency, c.Hosts, func(ctx context.Context, i int, host Host) error {
		ctx, cancel := context.WithTimeout(ctx, hostTimeout)
		defer cancel()
		arguments := []string{"scenario", "stop", "--host", host.Name, "--data-dir", c.DataDirectory}
		err := cmp.Or(c.machines.runCommand(ctx, host, arguments), c.machines.collectResults(ctx, host))
		if err != nil {
			errs[i] = fmt.Errorf("stop %s and collect its results: %w", host.Name, err)
		}
		return nil
	})
	return errors.Join(errs...)
}

// formatExecuteArguments returns the arguments of "cellindex" that lead to Execute with o.
func (o Options) formatExecuteArguments(host Host) []string {
	arguments := []string{
		"scenario", "execute", o.LayoutFile, "--no-report",
		"--host", host.Name,
		"--hosts", o.HostsFile,
		"--certificates", o.CertificatesDirectory,
		"--data-dir", o.DataDirectory,
		"--results-dir", o.ResultsDirectory,
		"--binary", o.Binary,
		"--previous-binary", o.PreviousBinary,
		"--floor-binary", o.FloorBinary,
		"--s3-server-binary", o.S3ServerBinary,
		fmt.Sprint("--port=", o.Port),
	}
	for _, flag := range o.NodeFlags {
		arguments = append(arguments, "--node-flag="+flag)
	}
	return append(arguments, o.ScenarioNames...)
}
