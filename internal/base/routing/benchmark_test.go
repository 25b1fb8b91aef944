package routing

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// BenchmarkLookup hashes and routes random buckets in a map of 8,192 cells
// with 100,000 moved buckets.
func BenchmarkLookup(b *testing.B) {
	const cellCount, movedCount, accountCount = 8192, 100_000, 1 << 20
	base := newTestMap(b, cellCount)
	accounts := make([]string, accountCount)
	var change Change
	for i := range accounts {
		accounts[i] = fmt.Sprintf("account-%07d", i)
		if i < movedCount {
			span := SingleKeySpan(base.Hasher().Key(accounts[i], "photos"))
			change.SetRoutes = append(change.SetRoutes, Route{Span: span, Cell: CellID(i%cellCount + 1), Epoch: 2})
		}
	}
	routingMap, err := base.Apply(change)
	require.NoError(b, err)
	afterMove, err := routingMap.Apply(Change{SetRoutes: []Route{{Span: change.SetRoutes[0].Span, Cell: 7, Epoch: 3}}})
	require.NoError(b, err)

	b.ReportAllocs()
	for i := 0; b.Loop(); i++ {
		routingMap.Lookup(routingMap.Hasher().Key(accounts[i%accountCount], "photos").Start())
	}
	b.ReportMetric(float64(routingMap.Proto().SizeVT()), "map-bytes")
	b.ReportMetric(float64(afterMove.DeltaFrom(routingMap).SizeVT()), "delta-bytes")
}

// BenchmarkFullRegionBalance routes 60 million buckets of 2 million accounts.
// It reports the fullest and emptiest cell against the mean, and the largest
// share of accounts that have a bucket in one cell.
func BenchmarkFullRegionBalance(b *testing.B) {
	const accountCount, bucketsPerAccount = 2_000_000, 30
	var buckets []string
	for i := range bucketsPerAccount {
		buckets = append(buckets, fmt.Sprint("bucket-", i))
	}
	for _, cellCount := range []int{128, 4096, 8192} {
		b.Run(fmt.Sprint("cells=", cellCount), func(b *testing.B) {
			routingMap := newTestMap(b, cellCount)
			for b.Loop() {
				bucketCounts := make([]int, cellCount)
				accountCounts := make([]int, cellCount)
				lastAccount := make([]int, cellCount)
				for account := 1; account <= accountCount; account++ {
					name := fmt.Sprint("account-", account)
					for _, bucket := range buckets {
						index := routingMap.Lookup(routingMap.Hasher().Key(name, bucket).Start()).Cell - 1
						bucketCounts[index]++
						if lastAccount[index] != account {
							lastAccount[index] = account
							accountCounts[index]++
						}
					}
				}
				mean := accountCount * bucketsPerAccount / float64(cellCount)
				b.ReportMetric(float64(slices.Max(bucketCounts))/mean, "max/mean-buckets")
				b.ReportMetric(float64(slices.Min(bucketCounts))/mean, "min/mean-buckets")
				b.ReportMetric(100*float64(slices.Max(accountCounts))/accountCount, "max-%-accounts")
			}
		})
	}
}
