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
		m := newRegionModel(seed)
		m.stopPeriod, m.controlPeriod = []int{20, 12, 30}[seed%3], []int{1, 5, 30}[seed/3%3]
		if err := m.run(100 + int(seed%400)); err != nil {
			t.Fatalf("seed %d: %v\n%s", seed, err, m.formatTrace())
		}
	}
}

func TestRepairOverridesManyFalseClaims(t *testing.T) {
	t.Parallel()
	runRepairModels(t, 200_000)
}
