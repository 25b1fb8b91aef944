package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

func TestFormerControlMemberHidesNoVoterFromARecovery(t *testing.T) {
	Run(t, Config{NodeCount: 6}, func(t *testing.T, region *Region) {
		former := region.ControlMachines()[0]
		former.Kill()
		region.requireOperation(cellindexv1.Operation_DRAIN, former)
		region.waitUntilDrained(former)
		(&injector{Region: region}).waitForOperations()
		isServing := func(status *cellindexv1.RegionStatus) bool { return status.Control.Serving }
		voters := region.WaitUntil("the control cell serves", isServing).Control.Voters
		for _, name := range voters {
			region.FindMachine(name).Kill()
		}
		former.Start()
		region.WaitUntil("the status lists old and new voters", func(status *cellindexv1.RegionStatus) bool {
			isHidden := func(name string) bool { return !slices.Contains(status.Control.Voters, name) }
			return !isHidden(former.Name) && !slices.ContainsFunc(voters, isHidden)
		})

		time.Sleep(witnessPeriod)
		plan, err := cellindexv1.NewAdminServiceClient(region.Connect(former)).RecoverControl(t.Context(),
			&cellindexv1.RecoverControlRequest{DryRun: true})
		require.NoError(t, err)
		require.ElementsMatch(t, voters, plan.UnreachableNodes)
	})
}
