package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/testing/knownissue"
)

// Only the recovered cell withholds this garbage, so a cell to which the bucket moves delivers it.
func TestKnownIssueRestoreOfADiscardedStateReferencesDeliveredGarbage(t *testing.T) {
	survivor := newFixture(t)
	survivor.putObject("k", "A")
	initial := survivor.copyState()
	survivor.deleteObject("k", "")
	discarded := survivor.copyState()
	discarded.restoreFrom(initial)
	survivor.moveToNewStore()
	delivered := survivor.fetchGarbage(10)
	require.Len(t, delivered, 1)
	survivor.acknowledgeGarbage(delivered...)

	changes, err := survivor.listChanges(survivor.newRestore(discarded))
	knownissue.ExpectFailure(t, "discarded-state-after-move",
		err == nil && len(changes) == 1 && string(changes[0].restored.location) == "A")
}
