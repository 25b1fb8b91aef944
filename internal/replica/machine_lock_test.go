package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMachineLockAllowsOnlyTheListedTransitions(t *testing.T) {
	type nextStates = map[machineState]machineState
	for name, test := range map[string]struct {
		runTransition func(*machineLock)
		expected      nextStates
	}{
		"beginTask":       {func(l *machineLock) { l.beginTask(0) }, nextStates{machineIdle: machineInTask}},
		"endTask":         {(*machineLock).endTask, nextStates{machineInTask: machineIdle}},
		"beginStoreWrite": {(*machineLock).beginStoreWrite, nextStates{machineInTask: machineWriting}},
		"beginEvaluation": {func(l *machineLock) { l.beginEvaluation(0) }, nextStates{
			machineIdle:    machineEvaluating,
			machineWriting: machineOverlapping,
		}},
		"endEvaluation": {(*machineLock).endEvaluation, nextStates{
			machineEvaluating:  machineIdle,
			machineOverlapping: machineWriting,
			machineWaiting:     machineResumable,
		}},
		"tryResumeTask": {func(l *machineLock) { l.tryResumeTask() }, nextStates{
			machineWriting:     machineInTask,
			machineOverlapping: machineWaiting,
			machineWaiting:     machineWaiting,
			machineResumable:   machineInTask,
		}},
	} {
		for state := machineIdle; state <= machineResumable; state++ {
			lock := &machineLock{state: state}
			expected, isAllowed := test.expected[state]
			if !isAllowed {
				require.Panics(t, func() { test.runTransition(lock) }, "%s in state %d", name, state)
				continue
			}
			test.runTransition(lock)
			require.Equal(t, expected, lock.state, "%s in state %d", name, state)
		}
	}
}

func TestEvaluationsCannotStarveATaskAfterItsStoreWrite(t *testing.T) {
	var lock machineLock
	lock.beginTask(0)
	lock.beginStoreWrite()
	require.True(t, lock.allowsEvaluation())
	lock.beginEvaluation(0)
	require.False(t, lock.tryResumeTask())
	lock.endEvaluation()
	require.False(t, lock.allowsEvaluation())
	require.True(t, lock.tryResumeTask())
}

func TestLongStoreWriteIsAStall(t *testing.T) {
	var lock machineLock
	require.False(t, lock.isStalled(machineStallTicks))
	lock.beginTask(1)
	lock.beginStoreWrite()
	require.False(t, lock.isStalled(machineStallTicks))
	require.True(t, lock.isStalled(1+machineStallTicks))
}
