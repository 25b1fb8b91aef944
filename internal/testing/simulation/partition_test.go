package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/testing/faultnet"
)

// TestConnectedMajorityKeepsAStableLeader blocks each subset of the six one-way links
// between three voters that leaves two of them connected.
func TestConnectedMajorityKeepsAStableLeader(t *testing.T) {
	roles := []string{"leader", "first", "second"}
	for i, blocked := range listPartialPartitions(roles) {
		if i%*partitionStride != 0 {
			continue
		}
		t.Run(fmt.Sprint(blocked), func(t *testing.T) {
			t.Parallel()
			Run(t, Config{Seed: uint64(i)}, func(t *testing.T, region *Region) {
				voters := region.WaitForVoters(faultedCell)
				load := region.StartLoad(voters[0])
				var links []faultnet.Link
				for _, link := range blocked {
					links = append(links, faultnet.Link{
						From: voters[slices.Index(roles, link.From)].Name,
						To:   voters[slices.Index(roles, link.To)].Name,
					})
				}
				heal := region.BlockLinks(links)
				time.Sleep(3 * time.Second)
				expectedTerm := region.WaitForCell(faultedCell).Term
				time.Sleep(faultDuration)
				require.Equal(t, expectedTerm, region.WaitForCell(faultedCell).Term, "term during the partition")

				heal()
				region.WaitUntilHealthy()
				require.Equal(t, expectedTerm, region.WaitForCell(faultedCell).Term, "term after the partition")
				requireNoFailedCall(t, load)
			})
		})
	}
}

func listPartialPartitions(hosts []string) (partitions [][]faultnet.Link) {
	links := ListLinks(hosts, hosts)
	for mask := 1; mask < 1<<len(links); mask++ {
		var blocked []faultnet.Link
		for bit, link := range links {
			if mask>>bit&1 == 1 {
				blocked = append(blocked, link)
			}
		}
		isConnected := func(link faultnet.Link) bool {
			return !slices.Contains(blocked, link) && !slices.Contains(blocked, link.Reverse())
		}
		if slices.ContainsFunc(links, isConnected) {
			partitions = append(partitions, blocked)
		}
	}
	return partitions
}
