//go:build long

package ownership

import "testing"

func TestEachKeyHasOneOwnerAfterManyRandomRecoveries(t *testing.T) {
	t.Parallel()
	runRecoveryModels(t, 200_000)
}
