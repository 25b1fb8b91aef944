package check

import (
	"math"
	"slices"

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

// step holds the accesses of one call, by the index of their key. It has the zero
// access for each key that the call does not concern.
type step []access

func (s step) apply(state []register) (isLegal bool, next []register) {
	next = slices.Clone(state)
	for i, a := range s {
		if a.call == nil {
			continue
		}
		isLegal, next[i] = a.apply(state[i])
		if !isLegal {
			return false, nil
		}
	}
	return true, next
}

func newModel(keyCount int) porcupine.Model {
	return porcupine.Model{
		Init:  func() any { return make([]register, keyCount) },
		Step:  func(state, input, _ any) (bool, any) { return input.(step).apply(state.([]register)) },
		Equal: func(a, b any) bool { return slices.Equal(a.([]register), b.([]register)) },
	}
}

// newOperations returns one operation for each call on keys.
func newOperations(keys []string, accesses map[string][]access) (operations []porcupine.Operation) {
	steps := map[*history.Call]step{}
	for i, key := range keys {
		for _, a := range accesses[key] {
			if steps[a.call] == nil {
				steps[a.call] = make(step, len(keys))
				operations = append(operations, newOperation(a.call, steps[a.call]))
			}
			steps[a.call][i] = a
		}
	}
	return operations
}

func newOperation(call *history.Call, input step) porcupine.Operation {
	operation := porcupine.Operation{Input: input, Call: int64(call.Start), Return: int64(call.End)}
	if call.Outcome == history.Unknown {
		operation.Return = math.MaxInt64
	}
	return operation
}
