package index

import (
	"cmp"
	"slices"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// The settings have room for few handovers. For the others they record only the account, under a new epoch.
//
// Invariant: in a span that was recovered in that epoch or a later one, each bucket of the account is a standby, has
// received its role since, or counts as having lost a demotion. See journal/bugs/unlisted-handovers.md.

func searchUnlistedAccount(handovers *cellindexv1.Handovers, account string) (position int, isFound bool) {
	return slices.BinarySearchFunc(handovers.GetUnlisted(), account,
		func(unlisted *cellindexv1.UnlistedHandovers, name string) int {
			return cmp.Compare(unlisted.Account, name)
		})
}

// findUnlistedEpoch returns 0 if all handovers of account are listed. handovers may be nil.
func findUnlistedEpoch(handovers *cellindexv1.Handovers, account string) uint64 {
	if position, isFound := searchUnlistedAccount(handovers, account); isFound {
		return handovers.Unlisted[position].Epoch
	}
	return handovers.GetOtherAccountsEpoch()
}

// addUnlistedAccount requires an account for which findUnlistedEpoch returns 0.
func addUnlistedAccount(handovers *cellindexv1.Handovers, account string) {
	handovers.Epoch++
	position, _ := searchUnlistedAccount(handovers, account)
	unlisted := slices.Insert(slices.Clone(handovers.Unlisted), position,
		&cellindexv1.UnlistedHandovers{Account: account, Epoch: handovers.Epoch})
	if (&cellindexv1.Handovers{Unlisted: unlisted}).SizeVT() <= maxHandoversSize {
		handovers.Unlisted = unlisted
	} else {
		handovers.OtherAccountsEpoch = handovers.Epoch
	}
}

// ConfirmOwners modifies handovers, so that no earlier recovery counts as having lost an unlisted one. It accepts nil.
func ConfirmOwners(handovers *cellindexv1.Handovers) {
	if handovers.GetEpoch() == 0 {
		return
	}
	handovers.Epoch++
	for _, unlisted := range handovers.Unlisted {
		unlisted.Epoch = handovers.Epoch
	}
	if handovers.OtherAccountsEpoch != 0 {
		handovers.OtherAccountsEpoch = handovers.Epoch
	}
}
