//go:build long

package ownership

import "testing"

func TestEveryLongInterleavingIsSafeAndRecoverable(t *testing.T) {
	runExplorations(t, map[string]modelState{
		"one move":             newModelState(2, 2, firstMove),
		"canceled and retried": newModelState(1, 1, firstMove, retriedMove),
		"there and back":       newModelState(1, 2, firstMove, returnMove),
	})
}
