//go:build long

package ownership

import "testing"

func TestEveryLongInterleavingIsSafeAndRecoverable(t *testing.T) {
	runExplorations(t, map[string]world{
		"one move":             newWorld(2, 2, firstMove),
		"canceled and retried": newWorld(1, 1, firstMove, retriedMove),
		"there and back":       newWorld(1, 2, firstMove, returnMove),
	})
}
