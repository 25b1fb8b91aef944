package ownership

import (
	"testing"
)

// runBursts alternates periods without stops, in which moves raise epochs, with bursts of stops.
func (m *regionModel) runBursts(burstCount uint64) error {
	for range burstCount {
		m.stopPeriod = 1 << 60
		if err := m.takeCheckedSteps(20 + m.random.IntN(60)); err != nil {
			return err
		}
		m.stopPeriod = 3 + m.random.IntN(5)
		if err := m.takeCheckedSteps(10 + m.random.IntN(30)); err != nil {
			return err
		}
	}
	m.stopPeriod = 20
	return m.run(20)
}

func requireValidBursts(t *testing.T, seed uint64, keepsFencedReplicas bool) {
	m, _ := newHarshModel(seed)
	m.keepsFencedReplicas = keepsFencedReplicas
	if err := m.runBursts(2 + seed%3); err != nil {
		t.Fatalf("seed %d: %v\n%s", seed, err, m.formatTrace())
	}
}

func TestEachKeyHasOneOwnerAfterBurstsOfLosses(t *testing.T) {
	t.Parallel()
	for seed := range uint64(500) {
		requireValidBursts(t, seed, seed%2 == 0)
	}
	// In these, a fenced survivor must dispute a key with the cell whose dispute names it.
	for _, seed := range []uint64{128_414, 139_097, 205_925} {
		requireValidBursts(t, seed, true)
	}
	// In this one, a third cell records an offer that both of its cells forget.
	requireValidBursts(t, 157_862, false)
}
