package backup

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/storage/blob"
)

const mapsDirectory = "routing-maps"

// Region is the backup of one region. It is safe for concurrent use.
type Region struct {
	url, id    string
	root, maps directory
}

// OpenRegion performs no I/O. The caller closes the result.
func OpenRegion(url, regionID string) (*Region, error) {
	store, err := blob.Open(url)
	if err != nil {
		return nil, err
	}
	root := directory{store, regionID}
	return &Region{url, regionID, root, root.openSubdirectory(mapsDirectory)}, nil
}

// FindRegion opens the backup of regionID, or the only one at url if regionID is empty.
func FindRegion(ctx context.Context, url, regionID string) (*Region, error) {
	ids, err := listRegions(ctx, url)
	switch {
	case err != nil:
		return nil, err
	case len(ids) == 0:
		return nil, fmt.Errorf("%s holds no backup", url)
	case regionID == "" && len(ids) == 1:
		return OpenRegion(url, ids[0])
	case !slices.Contains(ids, regionID):
		return nil, fmt.Errorf("region ID is %q, expected one with a backup at %s: %s",
			regionID, url, strings.Join(ids, ", "))
	default:
		return OpenRegion(url, regionID)
	}
}

func listRegions(ctx context.Context, url string) (ids []string, err error) {
	store, err := blob.Open(url)
	if err != nil {
		return nil, err
	}
	defer store.Close()
	names, err := directory{store: store}.listNames(ctx, "")
	return slices.DeleteFunc(names, func(name string) bool {
		maps, _ := directory{store, name}.openSubdirectory(mapsDirectory).listNames(ctx, "")
		return len(maps) == 0 // Other files, such as lost+found, may be unreadable.
	}), err
}

// Close releases the connections to the store.
func (r *Region) Close() { r.root.store.Close() }

// Initialize creates the backup if it is absent, and proves that it is writable.
func (r *Region) Initialize(ctx context.Context, routingMap *routing.Map, now time.Time) error {
	if err := r.root.store.Prepare(ctx); err != nil {
		return err
	}
	return r.addMap(ctx, routingMap, now)
}

// mapName is the time at which a routing map was written.
type mapName wallTime

func (n mapName) String() string { return fmt.Sprintf("%020d", int64(n)) }

func parseMapName(text string) (mapName, error) {
	nanoseconds, err := strconv.ParseInt(text, 10, 64)
	return mapName(nanoseconds), err
}

// WriteMap records routingMap as the current one, unless it is recorded.
func (r *Region) WriteMap(ctx context.Context, routingMap *routing.Map, now time.Time) error {
	if newest, err := r.ReadNewestMap(ctx); err == nil && newest.Version().Compare(routingMap.Version()) >= 0 {
		return nil
	}
	return r.addMap(ctx, routingMap, now)
}

func (r *Region) addMap(ctx context.Context, routingMap *routing.Map, now time.Time) error {
	return r.maps.writeMessage(ctx, mapName(newWallTime(now)).String(), routingMap.Proto())
}

// ReadNewestMap returns the routing map that was written last.
func (r *Region) ReadNewestMap(ctx context.Context) (*routing.Map, error) {
	routingMap, _, err := r.readMapAt(ctx, endOfTime)
	return routingMap, err
}

// readMapAt returns the last map that was written before instant, or else the first.
func (r *Region) readMapAt(ctx context.Context, instant wallTime) (_ *routing.Map, earlier []mapName, _ error) {
	names, err := listParsedNames(ctx, r.maps, "", parseMapName)
	if err != nil {
		return nil, nil, err
	}
	if len(names) == 0 {
		return nil, nil, fmt.Errorf("%s holds no routing map of region %s", r.url, r.id)
	}
	laterIndex, _ := slices.BinarySearch(names, mapName(instant))
	index := max(laterIndex-1, 0)
	routingMap, err := r.readMap(ctx, names[index])
	return routingMap, names[:index], err
}

func (r *Region) readMap(ctx context.Context, name mapName) (*routing.Map, error) {
	var stored cellindexv1.RoutingMap
	if err := r.maps.readMessage(ctx, name.String(), &stored); err != nil {
		return nil, err
	}
	return routing.ParseMap(&stored)
}

// Expire deletes the routing maps that no restore at now needs, and the backups of the
// cells that only those maps list. Every other cell expires its own backup.
func (r *Region) Expire(
	ctx context.Context, current *routing.Map, settings *cellindexv1.RetentionSettings, now time.Time,
) error {
	kept, expiredNames, err := r.readMapAt(ctx, getExpiryTime(settings, now))
	if err != nil || len(expiredNames) == 0 {
		return err
	}
	for _, name := range expiredNames {
		expired, err := r.readMap(ctx, name)
		if err != nil {
			return err
		}
		for _, listed := range expired.DataCells() {
			if kept.CellNodes(listed.ID) != nil || current.CellNodes(listed.ID) != nil {
				continue
			}
			if err := r.openCell(listed.ID).deleteAll(ctx); err != nil {
				return err
			}
		}
	}
	return r.maps.deleteBlobsBefore(ctx, (expiredNames[len(expiredNames)-1] + 1).String())
}

// FindLastPoint returns the end of a cell's backup.
func (r *Region) FindLastPoint(ctx context.Context, id routing.CellID) (*peerpb.RestorePoint, error) {
	newest, err := r.openCell(id).findChain(ctx, endOfTime)
	if err != nil {
		return nil, err
	}
	return r.describeEnd(newest), nil
}

func (r *Region) describeEnd(c chain) *peerpb.RestorePoint {
	return &peerpb.RestorePoint{
		BackupUrl:   r.url,
		RegionId:    r.id,
		CellId:      uint32(c.cell),
		Snapshot:    c.snapshot.String(),
		LastIndex:   c.lastIndex,
		Incarnation: c.snapshot.incarnation,
	}
}

// DescribeLeaderlessCell reads from the store what a leader would report.
func (r *Region) DescribeLeaderlessCell(
	ctx context.Context, id routing.CellID, settings *cellindexv1.RetentionSettings, now time.Time,
) *cellindexv1.CellBackupStatus {
	newest, err := r.openCell(id).findChain(ctx, endOfTime)
	if err != nil {
		return &cellindexv1.CellBackupStatus{Problem: err.Error()}
	}
	status := describeInterval(settings, newest.snapshot.continuousSince, newest.lastTime)
	status.Lag, status.Problem = durationpb.New(now.Sub(newest.lastTime.toTime())), "no leader writes the backup"
	return status
}
