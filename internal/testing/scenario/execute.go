package scenario

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/rpc/security"
	"github.com/vokara/cellindex/internal/testing/bench"
	"github.com/vokara/cellindex/internal/testing/devcluster"
)

var (
	errTimeout = errors.New("timeout")
	// errAborted keeps the output of many hosts short.
	errAborted = errors.New("the run has failed; see the first generator")
)

// executor performs one host's part of a plan.
type executor struct {
	*Plan
	self Host
	// share is valid only on a generator.
	share       bench.Share
	startTime   time.Time
	credentials *security.Credentials
	s3Secret    string
	connection  *coordinatorClient
	// coordinator is nil except on the first generator.
	coordinator *coordinator

	server pidFile
	// expectsServer is set from the start of the server until an action stops it.
	expectsServer atomic.Bool

	partitionMutex sync.Mutex

	stepIndex int
	// rejoin describes the step that a power loss interrupted. It is zero in other steps.
	rejoin joinReply
}

// Execute performs the part of the named host, and returns when the plan has ended on all hosts. It
// leaves the host's server running. Only the coordinator gets records, and gets them also with an error.
//
// After a power loss, a second Execute starts the node and continues with the current step.
func Execute(ctx context.Context, plan *Plan, hostName string) ([]*Record, error) {
	e, err := newExecutor(plan, hostName)
	if err != nil {
		return nil, err
	}
	lock, err := getExecutorPIDFile(e.getPath()).acquireLock()
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	if _, err := fmt.Fprint(lock, os.Getpid()); err != nil {
		return nil, err
	}
	if e.self == plan.Hosts.Coordinator() {
		return e.coordinateRun(ctx)
	}
	return nil, e.participateInRun(ctx)
}

func newExecutor(plan *Plan, hostName string) (*executor, error) {
	index := plan.Hosts.findIndex(hostName)
	if index < 0 {
		return nil, fmt.Errorf("%s has no line for the host %q; set --host", plan.HostsFile, hostName)
	}
	e := &executor{Plan: plan, self: plan.Hosts[index], startTime: time.Now()}
	generators := plan.Hosts.filterByRole(roleGenerator)
	e.share = bench.Share{Index: generators.findIndex(hostName), Count: len(generators)}
	e.server = getServerPIDFile(e.getPath())
	credentials, err := security.LoadCredentials(plan.getCertificatesDirectory(e.self))
	s3Secret, secretErr := os.ReadFile(filepath.Join(plan.getCertificatesDirectory(e.self), s3SecretFile))
	if err := cmp.Or(err, secretErr); err != nil {
		return nil, fmt.Errorf("%w; expected the files of 'cellindex scenario certificates'", err)
	}
	e.credentials, e.s3Secret, e.connection = credentials, string(s3Secret), newCoordinatorClient(plan, credentials)
	return e, errors.Join(os.MkdirAll(e.getPath(), 0o755), os.MkdirAll(plan.ResultsDirectory, 0o755))
}

func (p *Plan) getCertificatesDirectory(host Host) string {
	return filepath.Join(p.CertificatesDirectory, host.Name)
}

func (e *executor) getPath(names ...string) string {
	return filepath.Join(e.DataDirectory, e.self.Name, filepath.Join(names...))
}

func (e *executor) connectClient(ctx context.Context, endpoints ...string) (*client.Client, error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	return client.New(ctx, client.Config{Endpoints: endpoints, GetTLS: e.credentials.ClientConfig})
}

func (e *executor) coordinateRun(ctx context.Context) (_ []*Record, err error) {
	if e.coordinator, err = newCoordinator(e.Plan); err != nil {
		return nil, err
	}
	stopServer, err := e.coordinator.startServer()
	if err != nil {
		return nil, err
	}
	defer stopServer()
	_, err = e.coordinator.endRun(ctx, e.newEvent(0, e.runSteps(ctx)))
	if e.coordinator.failure != "" {
		err = errors.Join(errors.New(e.coordinator.failure), err)
	}
	return e.coordinator.records, err
}

func (e *executor) participateInRun(ctx context.Context) error {
	err := e.runSteps(ctx)
	if err == nil || errors.Is(err, errAborted) {
		return err
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), shutdownTimeout)
	defer cancel()
	// Without this report, the coordinator ends the run after hostTimeout.
	_, _ = endMethod.call(ctx, e.connection, e.newEvent(0, err))
	return err
}

func (e *executor) runSteps(ctx context.Context) (err error) {
	request := joinRequest{Host: e.self.Name, ProcessID: rand.Uint64(), PlanDigest: e.computeDigest()}
	if e.rejoin, err = joinMethod.call(ctx, e.connection, request); err != nil {
		return err
	}
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	go func() {
		if failure, _ := awaitEndMethod.call(ctx, e.connection, e.self.Name); failure != "" {
			abort(errAborted)
		}
	}()
	if e.rejoin.IsRejoin {
		err = e.recoverFromPowerLoss(ctx)
	}
	if err == nil {
		_, err = e.awaitBarrier(ctx, runStart, time.Time{})
	}
	for e.stepIndex = e.rejoin.StepIndex; err == nil && e.stepIndex < len(e.Steps); e.stepIndex++ {
		err = e.runStep(ctx, e.Steps[e.stepIndex].Action)
		e.rejoin = joinReply{}
	}
	if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	return nil
}

func (e *executor) recoverFromPowerLoss(ctx context.Context) error {
	if e.self.Role == roleGenerator {
		return errors.New("the generator has restarted, and has lost its measurements")
	}
	if e.server.isRunning() {
		return errors.New("the scenario's process was killed but its server was not, expected a power loss of both")
	}
	e.startTime = time.Now()
	return e.startServer(ctx, Action{})
}

func (e *executor) runStep(ctx context.Context, step Action) (err error) {
	switch step.Kind {
	case kindLoad:
		err = e.runLoad(ctx, step)
	case kindFloor:
		err = e.runFloor(ctx, step)
	default:
		err = e.runAction(ctx, 0, step, time.Now())
	}
	if err := cmp.Or(err, e.checkServer()); err != nil {
		return err
	}
	_, err = e.awaitBarrier(ctx, stepDone, time.Time{})
	return err
}

// awaitBarrier returns the latest of the times that the hosts have proposed.
func (e *executor) awaitBarrier(ctx context.Context, awaited phase, proposedTime time.Time) (time.Time, error) {
	id, timeout := barrierID{e.stepIndex, awaited}, hostTimeout
	for _, action := range e.Steps[e.stepIndex].listActions() {
		if action.Kind.isBulkJob() {
			timeout += action.Timeout
		}
	}
	if e.coordinator != nil {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeoutCause(ctx, timeout, errTimeout)
		defer cancel()
	}
	agreedTime, err := barrierMethod.call(ctx, e.connection, arrival{e.self.Name, id, proposedTime})
	if errors.Is(err, errTimeout) {
		return agreedTime, fmt.Errorf("waited %v for %s", timeout, e.coordinator.describeAbsentHosts(id))
	}
	if errors.Is(err, refusal(errAborted.Error())) {
		return agreedTime, errAborted
	}
	return agreedTime, err
}

// runAction performs and reports this host's part of an action, if it has one. The failure of an
// action during a load appears only in its event, and does not end the run.
func (e *executor) runAction(ctx context.Context, actionIndex int, action Action, scheduledTime time.Time) error {
	isPerformer, err := e.isPerformer(ctx, action)
	if err == nil && isPerformer && action.Nodes == anyProxy {
		// The loss of several proxies could leave another cell without its majority.
		isPerformer, err = claimMethod.call(ctx, e.connection, claim{e.self.Name, actionID{e.stepIndex, actionIndex}})
	}
	if err == nil && !isPerformer {
		return nil
	}
	concurrent.SleepUntil(ctx, scheduledTime)
	start, output := time.Now(), ""
	if err == nil && ctx.Err() == nil {
		output, err = e.performAction(ctx, action)
	}
	if err != nil && actionIndex == 0 {
		return err
	}
	event := e.newEvent(actionIndex, err)
	event.Start, event.Output = start, output
	return e.reportEvent(ctx, event, nil)
}

func (e *executor) isPerformer(ctx context.Context, action Action) (bool, error) {
	switch {
	case action.Kind.isCoordinatorAction():
		return e.coordinator != nil, nil
	case action.Kind.isGeneratorAction():
		return e.self.Role == roleGenerator, nil
	default:
		return e.isSelected(ctx, action.Nodes)
	}
}

func (e *executor) performAction(ctx context.Context, action Action) (output string, _ error) {
	ctx, cancel := context.WithTimeoutCause(ctx, action.Duration+action.Timeout,
		fmt.Errorf("%w after %v", errTimeout, action.Timeout))
	defer cancel()
	switch {
	case action.Kind == kindCommand:
		return e.runCommand(ctx, action)
	case action.Kind == kindWait:
		return "", e.waitForStatus(ctx, devcluster.IsFullyReplicated)
	case action.Kind.isBulkJob():
		return e.runBulkJob(ctx, action)
	default:
		return "", e.actOnServer(ctx, action)
	}
}

// newEvent returns an event that starts and ends now.
func (e *executor) newEvent(actionIndex int, err error) Event {
	event := Event{ActionIndex: actionIndex, Host: e.self.Name, Start: time.Now(), End: time.Now()}
	if err != nil {
		event.Error, event.IsTimeout = err.Error(), errors.Is(err, errTimeout)
	}
	return event
}

func (e *executor) reportEvent(ctx context.Context, event Event, load *LoadOutcome) error {
	_, err := eventMethod.call(ctx, e.connection, eventReport{e.stepIndex, event, load})
	return err
}
