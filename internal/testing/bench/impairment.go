package bench

import (
	"iter"
	"math/bits"
	"slices"
	"time"
)

// impairedLatency is the latency above which a call or probe impairs its accounts.
const impairedLatency = 100 * time.Millisecond

// Impairment counts the seconds in which an account had a failed or slow call or probe.
type Impairment struct {
	AccountSeconds       int     `json:"account_seconds"`
	PeakAccountFraction  float64 `json:"peak_account_fraction"`
	MaxSecondsPerAccount int     `json:"max_seconds_per_account"`
	AffectedAccountCount int     `json:"affected_account_count"`
}

func (r *Result) summarizeImpairment() (impairment Impairment) {
	secondsByAccount := make([]int, r.AccountCount)
	for _, second := range r.Timeline {
		accounts := slices.Clone(second.ImpairedAccounts)
		for cell := range second.ImpairedCells {
			for _, accountIndex := range r.Probes.CellAccounts[cell] {
				accounts.add(accountIndex)
			}
		}
		impairedCount := 0
		for accountIndex := range accounts.all() {
			secondsByAccount[accountIndex]++
			impairedCount++
		}
		impairment.AccountSeconds += impairedCount
		fraction := float64(impairedCount) / float64(max(r.AccountCount, 1))
		impairment.PeakAccountFraction = max(impairment.PeakAccountFraction, fraction)
	}
	for _, secondCount := range secondsByAccount {
		impairment.MaxSecondsPerAccount = max(impairment.MaxSecondsPerAccount, secondCount)
		impairment.AffectedAccountCount += min(secondCount, 1)
	}
	return impairment
}

// accountSet is a bit set of account indexes.
type accountSet []byte

func (s *accountSet) add(accountIndex int) { s.setBits(accountIndex/8, 1<<(accountIndex%8)) }

func (s *accountSet) addSet(other accountSet) {
	for byteIndex, mask := range other {
		s.setBits(byteIndex, mask)
	}
}

func (s *accountSet) setBits(byteIndex int, mask byte) {
	for len(*s) <= byteIndex {
		*s = append(*s, 0)
	}
	(*s)[byteIndex] |= mask
}

func (s accountSet) all() iter.Seq[int] {
	return func(yield func(int) bool) {
		for byteIndex, mask := range s {
			for ; mask != 0; mask &= mask - 1 {
				if !yield(byteIndex*8 + bits.TrailingZeros8(mask)) {
					return
				}
			}
		}
	}
}
