package replica

import "fmt"

// machineStallTicks is how long a task may take before the disk counts as stalled. It exceeds
// logStallTicks because a write burst can stall the stores of all replicas alike.
const machineStallTicks = 20

// machineState says who may use the StateMachine and the machineTerm.
//
//	state        transition       next state
//	idle         beginTask        inTask
//	idle         beginEvaluation  evaluating
//	evaluating   endEvaluation    idle
//	inTask       endTask          idle
//	inTask       beginStoreWrite  writing
//	writing      beginEvaluation  overlapping
//	writing      tryResumeTask    inTask
//	overlapping  endEvaluation    writing
//	overlapping  tryResumeTask    waiting
//	waiting      tryResumeTask    waiting
//	waiting      endEvaluation    resumable
//	resumable    tryResumeTask    inTask
type machineState uint8

const (
	machineIdle machineState = iota
	// machineEvaluating: the worker or a caller of Propose evaluates commands.
	machineEvaluating
	// machineInTask: the worker runs a task.
	machineInTask
	// machineWriting: the task writes to the store, and a caller of Propose may evaluate meanwhile.
	machineWriting
	// machineOverlapping: an evaluation runs during the task's write.
	machineOverlapping
	// machineWaiting: the write has ended, and the task waits for the evaluation.
	machineWaiting
	// machineResumable: the evaluation has ended, and no other starts before the task resumes.
	machineResumable
)

// machineLock gives one goroutine at a time the use of the StateMachine. It never blocks.
// A transition that machineState does not list panics.
type machineLock struct {
	state machineState
	// startTick is when the latest task or evaluation began.
	startTick uint64
}

func (l *machineLock) allowsEvaluation() bool {
	return l.state == machineIdle || l.state == machineWriting
}

func (l *machineLock) isStalled(tick uint64) bool {
	return l.state != machineIdle && tick-l.startTick >= machineStallTicks
}

func (l *machineLock) beginTask(tick uint64) {
	l.changeState(machineIdle, machineInTask)
	l.startTick = tick
}

func (l *machineLock) endTask() { l.changeState(machineInTask, machineIdle) }

func (l *machineLock) beginEvaluation(tick uint64) {
	if l.state == machineWriting {
		l.state = machineOverlapping
	} else {
		l.changeState(machineIdle, machineEvaluating)
	}
	l.startTick = tick
}

func (l *machineLock) endEvaluation() {
	switch l.state {
	case machineOverlapping:
		l.state = machineWriting
	case machineWaiting:
		l.state = machineResumable
	default:
		l.changeState(machineEvaluating, machineIdle)
	}
}

func (l *machineLock) beginStoreWrite() { l.changeState(machineInTask, machineWriting) }

// tryResumeTask reports false if the task must wait for an evaluation, and then call it again.
func (l *machineLock) tryResumeTask() bool {
	switch l.state {
	case machineOverlapping, machineWaiting:
		l.state = machineWaiting
	case machineResumable:
		l.state = machineInTask
	default:
		l.changeState(machineWriting, machineInTask)
	}
	return l.state == machineInTask
}

func (l *machineLock) changeState(expected, next machineState) {
	if l.state != expected {
		panic(fmt.Sprintf("machine state is %d, expected %d before state %d", l.state, expected, next))
	}
	l.state = next
}
