package check

import (
	"math"

	"github.com/anishathalye/porcupine"

	"github.com/vokara/cellindex/internal/testing/verify/history"
)

// The reasons for which a correct index rejects a call of the load.
const (
	noSuchKey          = "NO_SUCH_KEY"
	preconditionFailed = "PRECONDITION_FAILED"
)

// register is the model of a key: the ETag of its current version.
type register string

// absent stands for a missing key and for a delete marker.
const absent register = ""

// access is the part of a call that concerns one key.
type access struct {
	call *history.Call
	// value is what a read observed or what a write stores.
	value register
}

// apply reports whether a can take effect in state, and returns the next state.
//
// A write with an unknown outcome has no end time. If it never committed, the
// checker can order it after every read, where it has no observable effect.
func (a access) apply(state register) (isLegal bool, next register) {
	if !a.call.Method.WritesKey() {
		return a.value == state, state
	}
	reason := findRejection(a.call, state)
	if reason == "" {
		state = a.value
	}
	return a.call.Outcome == history.Unknown || a.call.Reason == reason, state
}

func findRejection(write *history.Call, state register) (reason string) {
	switch {
	case write.IfMatch != "" && state == absent:
		return noSuchKey
	case write.IfMatch != "" && state != register(write.IfMatch), write.IfNoneMatch != "" && state != absent:
		return preconditionFailed
	default:
		return ""
	}
}

var registerModel = porcupine.Model{
	Init: func() any { return absent },
	Step: func(state, input, _ any) (bool, any) { return input.(access).apply(state.(register)) },
}

func (a access) newOperation() porcupine.Operation {
	operation := porcupine.Operation{Input: a, Call: int64(a.call.Start), Return: int64(a.call.End)}
	if a.call.Outcome == history.Unknown {
		operation.Return = math.MaxInt64
	}
	return operation
}
