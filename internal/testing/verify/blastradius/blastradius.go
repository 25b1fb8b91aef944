// Package blastradius tests that no single command, setting, request, machine or rack
// takes down a region. Each Case injects one such cause into a loaded region of real
// processes, whose history must then pass every check, including availability.
package blastradius

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/vokara/cellindex/internal/testing/devcluster"
	"github.com/vokara/cellindex/internal/testing/verify"
	"github.com/vokara/cellindex/internal/testing/verify/check"
)

const caseTimeout = 10 * time.Minute

// Case is one cause of failure.
type Case struct {
	Name string

	inject func(*trial, context.Context) error
	// The counts default to 9 data nodes and 6 cells.
	nodeCount, cellCount int
	nodeArguments        []string
}

var cases = []Case{
	{Name: "too-many-cells", inject: (*trial).requestTooManyCells},
	{Name: "pause-and-cancel", inject: (*trial).pauseAndCancelOperations},
	{Name: "mass-removal", inject: (*trial).removeMostOfRegion},
	{Name: "failed-canary", inject: (*trial).loseCanary},
	{Name: "cloned-region", inject: (*trial).connectClonedRegion},
	{Name: "full-rack", inject: (*trial).fillRack},
	{Name: "unreachable-rack", inject: (*trial).disconnectClientsFromRack},
	{Name: "wrong-advertise", inject: (*trial).advertiseWrongAddress},
	{Name: "oversized-request", inject: (*trial).sendOversizedRequests, nodeCount: 3, cellCount: 2},
	{Name: "memory-budget", inject: (*trial).loadManyReplicas, nodeCount: 3, cellCount: 25, nodeArguments: smallMemory},
	{Name: "bad-sector", inject: (*trial).compactBadSector, nodeCount: 3, cellCount: 1, nodeArguments: smallMemory},
	{Name: "degraded-destination", inject: (*trial).degradeMoveDestination, nodeCount: 6, cellCount: 2},
}

// ListNames returns the names of all cases.
func ListNames() (names []string) {
	for _, c := range cases {
		names = append(names, c.Name)
	}
	return names
}

// FindCases returns the cases that have the given names.
func FindCases(names []string) (found []Case, _ error) {
	for _, name := range names {
		index := slices.Index(ListNames(), name)
		if index < 0 {
			return nil, fmt.Errorf("case is %q, expected one of %s", name, strings.Join(ListNames(), ", "))
		}
		found = append(found, cases[index])
	}
	return found, nil
}

// Run runs the case on a new region in a subdirectory of config's. A case that needs
// stored data writes about dataBytes. The results are those of verify.RunExperiment.
func (c Case) Run(ctx context.Context, config verify.Config, dataBytes int64) (*check.Report, error) {
	config.Region.Layout = devcluster.Layout{
		NodeCount:          cmp.Or(c.nodeCount, 9),
		RackCount:          3,
		CellCount:          cmp.Or(c.cellCount, 6),
		GarbageGracePeriod: time.Millisecond,
	}
	config.Region.DataDirectory = filepath.Join(config.Region.DataDirectory, c.Name)
	// At the default rate, the final comparison of the replicas would take minutes per GiB.
	config.Region.NodeArguments = append([]string{"--scrub-rate=1GiB"}, c.nodeArguments...)
	return verify.RunExperiment(ctx, config, func(ctx context.Context, experiment *verify.Experiment) error {
		ctx, cancel := context.WithTimeout(ctx, caseTimeout)
		defer cancel()
		t := &trial{Experiment: experiment, regionConfig: config.Region, dataBytes: dataBytes}
		return t.run(ctx, c)
	})
}
