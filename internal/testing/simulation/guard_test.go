package simulation

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// TestStoppingEveryReservedNodeStopsNoCell checks the guard by its effect alone. While a node is
// impaired and replicas move, operators concurrently ask to stop random nodes, and then cut the power
// of all that they were granted.
func TestStoppingEveryReservedNodeStopsNoCell(t *testing.T) {
	runSeeds(t, []Config{{NodeCount: 7, CellCount: 3}}, func(t *testing.T, region *Region) {
		load, i := region.StartLoad(), &injector{Region: region}
		grantedCount := 0
		for round := 0; round < 4 || grantedCount == 0; round++ {
			require.Less(t, round, 20, "no request was granted")
			startChange := chooseRandomElement(i.Random, []func(*Machine) func(){i.drainNode, i.addCell})
			impair := chooseRandomElement(i.Random, []func(*Machine){
				(*Machine).Kill, (*Machine).WipeDisk, restartWiped, func(m *Machine) { m.StallDisk() },
			})
			stopRequestingChange := startChange(chooseRandomElement(i.Random, i.DataMachines()))
			i.sleepUpTo(time.Second)
			impaired := chooseRandomElement(i.Random, i.DataMachines())
			impair(impaired)
			i.sleepUpTo(100 * time.Millisecond)

			granted, reservations := i.requestMaintenance()
			grantedCount += len(granted)
			i.sleepUpTo(time.Second)
			i.logger.Info("stopping the reserved nodes", "nodes", ListHosts(granted...), "impaired", impaired.Name)
			PowerOff(granted...)
			load.RequireProgress()
			i.WaitUntil("every cell serves", func(status *cellindexv1.RegionStatus) bool {
				return status.Control.Serving && status.Health != cellindexv1.Health_HEALTH_UNAVAILABLE
			})

			stopRequestingChange()
			impaired.Kill()
			i.StartAll()
			i.endMaintenance(reservations)
			i.WaitUntilHealthy()
		}
		load.RequireValidHistory()
	})
}

func restartWiped(machine *Machine) {
	machine.WipeDisk()
	machine.Start()
}

// requestMaintenance makes concurrent requests for one or two nodes each.
func (i *injector) requestMaintenance() (granted []*Machine, reservations []*cellindexv1.StartOperationRequest) {
	admin := cellindexv1.NewAdminServiceClient(i.ConnectToControl())
	grants := make([][]*Machine, 5)
	reservations = make([]*cellindexv1.StartOperationRequest, len(grants))
	var requests sync.WaitGroup
	for index := range grants {
		candidates := []*Machine{
			chooseRandomElement(i.Random, i.Machines),
			chooseRandomElement(i.Random, i.Machines),
		}
		selected := slices.Compact(candidates[:1+index%2])
		request := &cellindexv1.StartOperationRequest{
			Id:       fmt.Sprintf("%x", i.Random.Uint64()),
			Kind:     cellindexv1.Operation_MAINTENANCE,
			Selector: &cellindexv1.NodeSelector{Nodes: ListHosts(selected...)},
		}
		requests.Go(func() {
			ctx, cancel := context.WithTimeout(i.t.Context(), RecoveryTimeout)
			defer cancel()
			if _, err := admin.StartOperation(ctx, request); err == nil {
				grants[index], reservations[index] = selected, request
			}
		})
	}
	requests.Wait()
	return slices.Concat(grants...), reservations
}

// endMaintenance skips the nil entries of refused requests.
func (i *injector) endMaintenance(reservations []*cellindexv1.StartOperationRequest) {
	for _, begun := range reservations {
		if begun == nil {
			continue
		}
		request := &cellindexv1.ReleaseNodesRequest{Kind: begun.Kind, Selector: begun.Selector, OperationId: begun.Id}
		_, err := cellindexv1.NewAdminServiceClient(i.ConnectToControl()).ReleaseNodes(i.t.Context(), request)
		require.NoError(i.t, err)
	}
}
