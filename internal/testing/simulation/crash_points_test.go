package simulation

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// crashScenario prepares a machine for a sequence of storage operations, which it
// performs within duration of the return of begin.
type crashScenario struct {
	name     string
	duration time.Duration
	// maxReplicaID is the highest ID that the cell allocates in the scenario itself.
	maxReplicaID uint64
	begin        func(*Region) *Machine
}

var crashScenarios = []crashScenario{
	// Votes, and the replacement of a former leader's uncommitted log tail.
	{"election", time.Second, 3, func(region *Region) *Machine {
		voters := region.WaitForVoters(faultedCell)
		heal := region.Isolate(voters[0])
		time.Sleep(time.Second)
		region.WaitForVoters(faultedCell)[0].Kill()
		heal()
		return voters[0]
	}},
	// Creation of a replica, installation of a snapshot, and the membership change.
	{"rebuild", 1500 * time.Millisecond, 4, func(region *Region) *Machine {
		follower := region.WaitForVoters(faultedCell)[1]
		follower.Kill()
		follower.WipeDisk()
		follower.Start()
		return follower
	}},
	// New log segments, a memtable flush, and truncation of the log.
	{"flush", 1500 * time.Millisecond, 3, func(region *Region) *Machine {
		voters := region.WaitForVoters(faultedCell)
		newBulkWriter(region).startBurst()
		return voters[0]
	}},
}

// TestPowerLossBetweenStorageOperations cuts the whole region's power at each
// storage operation of one machine in turn. Every replica must restart from its own
// files: a rebuild would hide a log or store that the crash has left invalid.
func TestPowerLossBetweenStorageOperations(t *testing.T) {
	for _, scenario := range crashScenarios {
		t.Run(scenario.name, func(t *testing.T) {
			operationCount := scenario.countOperations(t)
			stride := max(1, operationCount / *crashPointCount)
			for number := 1 + stride/2; number <= operationCount; number += stride {
				t.Run(fmt.Sprint("operation=", number), func(t *testing.T) {
					t.Parallel()
					scenario.crashAt(t, number)
				})
			}
		})
	}
}

func (s crashScenario) countOperations(t *testing.T) (count int) {
	Run(t, Config{}, func(t *testing.T, region *Region) {
		var operationCount atomic.Int64
		region.StartLoad()
		s.begin(region).Disk().SetHook(func() error {
			operationCount.Add(1)
			return nil
		})
		time.Sleep(s.duration)
		count = int(operationCount.Load())
	})
	require.Positive(t, count)
	return count
}

func (s crashScenario) crashAt(t *testing.T, operationNumber int) {
	Run(t, Config{Seed: uint64(operationNumber)}, func(t *testing.T, region *Region) {
		load := region.StartLoad()
		target := s.begin(region)
		<-target.SchedulePowerLoss(operationNumber, region.Machines...)
		PowerOff(region.Machines...)

		region.StartAll()
		load.RequireProgress()
		load.RequireValidHistory()
		region.RequireEqualReplicas()
		for _, replica := range region.WaitForCell(faultedCell).Replicas {
			require.LessOrEqual(t, replica.Id, s.maxReplicaID, "the replica on %s was rebuilt", replica.Node)
		}
	})
}
