//go:build long

package ownership

import "testing"

func TestEachKeyHasOneOwnerAfterManyRandomRecoveries(t *testing.T) {
	t.Parallel()
	runRecoveryModels(t, 200_000)
}

func TestEachKeyHasOneOwnerWhileTheMapLags(t *testing.T) {
	t.Parallel()
	for seed := range uint64(200_000) {
		requireValidHarshRun(t, seed, false)
	}
}

func TestRepairOverridesManyFalseClaims(t *testing.T) {
	t.Parallel()
	runRepairModels(t, 200_000)
}

func TestEachKeyHasOneOwnerAfterManyRecoveriesFromFencedReplicas(t *testing.T) {
	t.Parallel()
	runFencedReplicaModels(t, 100_000)
}

func TestEachKeyHasOneOwnerAmongFourCellsAfterManyRecoveries(t *testing.T) {
	t.Parallel()
	runFourCellModels(t, 50_000)
}

func TestManyFalseClaimsOfServedSpansNeedNoOperator(t *testing.T) {
	t.Parallel()
	runFalseClaimModels(t, 50_000)
}

func TestManyLossesAfterFalseClaimsNeedNoOperator(t *testing.T) {
	t.Parallel()
	runLossAfterFalseClaimModels(t, 50_000)
}

func TestEachKeyHasOneOwnerAfterManyFalseClaimsAndFrequentLosses(t *testing.T) {
	t.Parallel()
	runFrequentLossModels(t, 50_000)
}

func TestEachKeyHasOneOwnerAfterManyRecoveriesOfPartitions(t *testing.T) {
	t.Parallel()
	runPartitionModels(t, 20_000)
}
