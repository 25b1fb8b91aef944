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

// scanningMachine takes rowDuration of BeginTerm for each key with the prefix "slow".
type scanningMachine struct {
	replicatest.StatelessMachine
	termCount   *atomic.Int32
	rowDuration time.Duration
}

func (m scanningMachine) BeginTerm(reader kv.Reader) error {
	m.termCount.Add(1)
	return kv.Scan(reader, kv.PrefixRange([]byte("slow")), func(_, _ []byte) error {
		time.Sleep(m.rowDuration)
		return nil
	})
}

func TestSlowStartOfATermCausesNoElectionLoop(t *testing.T) {
	for name, test := range map[string]struct {
		rowCount     int
		rowDuration  time.Duration
		maxTermCount int32
	}{
		"a scan that progresses needs one election": {rowCount: 4, rowDuration: time.Second, maxTermCount: 1},
		"a long read needs one attempt per replica": {rowCount: 1, rowDuration: 4 * time.Second, maxTermCount: 4},
	} {
		t.Run(name, func(t *testing.T) {
			var termCount atomic.Int32
			newMachine := func(*node) replica.StateMachine {
				return scanningMachine{termCount: &termCount, rowDuration: test.rowDuration}
			}
			runGroup(t, replicatest.Options{NewStateMachine: newMachine}, func(t *testing.T, g *group, leader *node) {
				for i := range test.rowCount {
					require.NoError(t, putValue(newContext(t), leader, fmt.Sprint("slow", i), "value"))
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
