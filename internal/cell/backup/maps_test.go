package backup

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/base/routing/routingtest"
	"github.com/vokara/cellindex/internal/testing/filedamage"
)

func newTestMap(t *testing.T) *routing.Map {
	routingMap, err := routing.NewMap(routing.MapConfig{
		RegionID: "region",
		Hasher:   routingtest.NewHasher(t, 1),
		Nodes:    []routing.Node{{Name: "node", Rack: "rack", Address: "host:1"}},
		Cells:    []routing.Cell{{ID: 0, Nodes: []string{"node"}}, {ID: 1, Nodes: []string{"node"}}},
		Routes:   routing.InitialRoutes(1),
	})
	require.NoError(t, err)
	return routingMap
}

func TestCorruptedDownloadsNeverGiveAnEarlierMapWithoutALoss(t *testing.T) {
	store, earlier := newTestBackup(t).store, newTestMap(t)
	current, err := earlier.Apply(routing.Change{ControlBackup: []byte("changed")})
	require.NoError(t, err)
	root := newRootDirectory(store)
	region := &Region{Root: root, maps: root.openSubdirectory(mapsDirectory)}
	require.NoError(t, region.WriteMap(t.Context(), earlier, time.Unix(0, 1)))
	require.NoError(t, region.WriteMap(t.Context(), current, time.Unix(0, 2)))
	readWithCorruption := func(downloadCount int64) (routing.Version, *Loss) {
		store.corruptDownloads(mapName(2).String(), downloadCount)
		actual, err := region.ReadNewestMap(t.Context())
		require.NoError(t, err)
		loss, err := region.findMapLoss(t.Context(), nil)
		require.NoError(t, err)
		return actual.Version(), loss
	}
	version, loss := readWithCorruption(2)
	require.Equal(t, earlier.Version(), version)
	require.NotNil(t, loss)
	require.Equal(t, "routing-map:"+earlier.Version().String(), loss.Name)
	version, loss = readWithCorruption(1)
	require.Equal(t, current.Version(), version)
	require.Nil(t, loss)
}

func TestDamagedRoutingMapIsANamedLossUntilItIsWrittenAgain(t *testing.T) {
	for name, damage := range filedamage.ByName {
		t.Run(name, func(t *testing.T) {
			root, earlier := t.TempDir(), newTestMap(t)
			current, err := earlier.Apply(routing.Change{ControlBackup: []byte("changed")})
			require.NoError(t, err)
			region, err := OpenRegion("file://"+root, "region")
			require.NoError(t, err)
			requireNewest := func(expected *routing.Map) {
				actual, err := region.ReadNewestMap(t.Context())
				require.NoError(t, err)
				require.Equal(t, expected.Version(), actual.Version())
			}
			findLoss := func(ends ...End) *Loss {
				loss, err := region.findMapLoss(t.Context(), ends)
				require.NoError(t, err)
				return loss
			}
			require.NoError(t, region.Initialize(t.Context(), earlier, time.Unix(0, 5)))
			require.NoError(t, region.WriteMap(t.Context(), current, time.Unix(0, 1)))
			requireNewest(current) // The clock has gone back.

			require.NoError(t, damage(filepath.Join(root, "region", mapsDirectory, mapName(6).String())))
			requireNewest(earlier)
			require.Equal(t, "routing-map:"+earlier.Version().String(), findLoss().Name)
			require.NoError(t, region.WriteMap(t.Context(), current, time.Unix(0, 9)))
			requireNewest(current)
			require.Nil(t, findLoss())
			neverUploaded := End{mark: Mark{MapVersion: current.Version().Next()}}
			require.Equal(t, "routing-map:"+current.Version().String(), findLoss(neverUploaded).Name)
			names, err := region.listMaps(t.Context())
			require.NoError(t, err)
			require.Equal(t, []mapName{5, 9}, names)
		})
	}
}
