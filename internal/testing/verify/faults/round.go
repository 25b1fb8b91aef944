package faults

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/testing/devcluster"
	"github.com/vokara/cellindex/internal/testing/verify/history"
)

// maxStartDelay varies the order in which the faults of a round begin.
const maxStartDelay = time.Second

// fault is one injection.
type fault struct {
	*Injector
	definition
	kind   Kind
	target *devcluster.Process
	// secondTarget is set by a fault that stops a majority.
	secondTarget *devcluster.Process
	random       *rand.Rand
}

// runRound injects kinds at the same time and waits until the region has recovered.
// It returns the faults that no safety check refused.
func (i *Injector) runRound(ctx context.Context, kinds []Kind) ([]*fault, error) {
	ctx, cancel := context.WithTimeout(ctx, roundTimeout)
	defer cancel()
	before, err := i.waitForRecovery(ctx)
	if err != nil {
		return nil, err
	}
	round, err := i.prepareFaults(ctx, kinds, before)
	if err != nil {
		return nil, err
	}
	startTime := time.Now()
	var injections errgroup.Group
	for _, f := range round {
		if f.inject != nil {
			injections.Go(func() error {
				concurrent.Sleep(ctx, f.drawDuration(minFaultDuration, maxStartDelay))
				i.Logger.Info("injecting fault", "kind", f.kind, "target", f.target.Name, "round", kinds)
				return f.inject(f, ctx)
			})
		}
	}
	injectionErr := injections.Wait()
	after, err := i.waitForRecovery(ctx)
	outage := history.Outage{Start: startTime, End: time.Now()}
	if slices.ContainsFunc(round, func(f *fault) bool { return f.stopsRegion }) {
		i.DeclareOutage(outage)
	} else if cells := listCellsWithoutMajority(round, before, after); len(cells) > 0 {
		outage.Cells = cells
		i.DeclareOutage(outage)
	}
	if err := cmp.Or(injectionErr, err); err != nil {
		return round, err
	}
	return round, i.finishFaults(ctx, round)
}

func (i *Injector) prepareFaults(
	ctx context.Context, kinds []Kind, status *cellindexv1.RegionStatus,
) ([]*fault, error) {
	var round []*fault
	for _, kind := range kinds {
		f := &fault{Injector: i, definition: definitions[kind], kind: kind}
		f.random = rand.New(rand.NewPCG(i.Random.Uint64(), 0))
		for f.target == nil || isTarget(round, f.target.Name) {
			f.target = chooseRandomElement(f.random, i.Region.Nodes)
			if f.random.IntN(3) > 0 {
				f.target = i.Region.FindNode(chooseRandomElement(f.random, status.Cells).Leader)
			}
		}
		if f.prepare != nil {
			i.Logger.Info("preparing fault", "kind", kind, "target", f.target.Name, "round", kinds)
			switch err := f.prepare(f, ctx); {
			case errors.Is(err, errRefused):
				i.Logger.Info("fault was not injected", "error", err)
				continue
			case err != nil:
				return nil, err
			}
		}
		round = append(round, f)
	}
	return round, nil
}

func (i *Injector) finishFaults(ctx context.Context, round []*fault) error {
	if err := i.Region.WaitForOperations(ctx); err != nil {
		return err
	}
	for _, f := range round {
		if f.finish == nil {
			continue
		}
		if err := f.finish(f, ctx); err != nil {
			return err
		}
	}
	return nil
}

func isTarget(round []*fault, node string) bool {
	return slices.ContainsFunc(round, func(f *fault) bool {
		return f.target.Name == node || f.secondTarget != nil && f.secondTarget.Name == node
	})
}

// listCellsWithoutMajority returns the cells of which round may have stopped half of
// the voters or more. Members can change during a round, so both statuses count.
func listCellsWithoutMajority(round []*fault, before, after *cellindexv1.RegionStatus) (cells []string) {
	// An operation, such as a drain, stops no node.
	round = slices.DeleteFunc(slices.Clone(round), func(f *fault) bool { return f.inject == nil })
	stoppedMembers := map[string][]string{}
	for _, cell := range slices.Concat(before.GetCells(), after.GetCells()) {
		for _, member := range slices.Concat(cell.Voters, cell.Learners) {
			if isTarget(round, member) && !slices.Contains(stoppedMembers[cell.Id], member) {
				stoppedMembers[cell.Id] = append(stoppedMembers[cell.Id], member)
			}
		}
		if 2*len(stoppedMembers[cell.Id]) >= len(cell.Voters) && !slices.Contains(cells, cell.Id) {
			cells = append(cells, cell.Id)
		}
	}
	return cells
}
