package replica_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/replica"
	"github.com/vokara/cellindex/internal/replica/replicatest"
)

// scanningMachine takes a second of BeginTerm for each key with the prefix "slow".
type scanningMachine struct {
	replicatest.StatelessMachine
	termCount *atomic.Int32
}

func (m scanningMachine) BeginTerm(reader kv.Reader) error {
	m.termCount.Add(1)
	return kv.Scan(reader, kv.PrefixRange([]byte("slow")), func(_, _ []byte) error {
		time.Sleep(time.Second)
		return nil
	})
}

func TestSlowStartOfATermCausesNoElectionLoop(t *testing.T) {
	for name, test := range map[string]struct {
		valueSize    int
		maxTermCount int32
	}{
		"much data needs one election":            {valueSize: 8 << 20, maxTermCount: 1},
		"slow disks need one attempt per replica": {valueSize: 1, maxTermCount: 4},
	} {
		t.Run(name, func(t *testing.T) {
			var termCount atomic.Int32
			newMachine := func(*node) replica.StateMachine { return scanningMachine{termCount: &termCount} }
			runGroup(t, replicatest.Options{NewStateMachine: newMachine}, func(t *testing.T, g *group, leader *node) {
				value := string(make([]byte, test.valueSize))
				for i := range 4 {
					require.NoError(t, putValue(newContext(t), leader, fmt.Sprint("slow", i), value))
				}
				termCount.Store(0)
				leader.Crash()
				leader.Restart()
				putValues(t, g.WaitForLeader(), "later", 1)
				require.LessOrEqual(t, termCount.Load(), test.maxTermCount)
			})
		})
	}
}

// slowCommand takes 100 ms to evaluate.
type slowCommand struct{ results chan<- error }

func (slowCommand) Prefetch(kv.Reader)   {}
func (c slowCommand) Complete(err error) { c.results <- err }

func (slowCommand) Evaluate(kv.Transaction) error {
	time.Sleep(100 * time.Millisecond)
	return nil
}

func TestBacklogOfSlowCommandsIsNoStall(t *testing.T) {
	runGroup(t, replicatest.Options{}, func(t *testing.T, _ *group, leader *node) {
		commands := make([]replica.Command, 100)
		results := make(chan error, len(commands))
		for i := range commands {
			commands[i] = slowCommand{results}
		}
		leader.Replica().Propose(commands...)
		for range commands {
			require.NoError(t, <-results)
		}
	})
}
