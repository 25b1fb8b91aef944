package backup

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/storage/blob"
)

// Region is the backup of one region. It is safe for concurrent use.
type Region struct {
	url, id    string
	Root, maps Directory
	// skippedMapLoss is set if the last ReadNewestMap found the newest map damaged, and returned an earlier one.
	skippedMapLoss atomic.Pointer[Loss]
}

// OpenRegion performs no I/O. The caller closes the result.
func OpenRegion(url, regionID string) (*Region, error) { return Reader{}.OpenRegion(url, regionID) }

// OpenRegion is like the function of that name, but applies WrapStore.
func (r Reader) OpenRegion(url, regionID string) (*Region, error) {
	store, err := blob.Open(url)
	if err != nil {
		return nil, err
	}
	if r.WrapStore != nil {
		store = r.WrapStore(store)
	}
	// Only Initialize creates this root, so an empty mount point does not pass for the store.
	root := newRootDirectory(store.OpenSubdirectory(regionID))
	return &Region{url: url, id: regionID, Root: root, maps: root.openSubdirectory(mapsDirectory)}, nil
}

// FindRegion opens the backup of regionID, or the only one at url if regionID is empty.
func FindRegion(ctx context.Context, url, regionID string) (*Region, error) {
	ids, err := listRegions(ctx, url, regionID)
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

// regionIDPattern matches the IDs that the initialization of a region draws.
var regionIDPattern = regexp.MustCompile(`^[a-z2-7]{26,}-[0-9a-f]{8}$`)

// listRegions returns only requestedID if url has it. It includes a region that has lost its routing maps.
func listRegions(ctx context.Context, url, requestedID string) (ids []string, err error) {
	store, err := blob.Open(url)
	if err != nil {
		return nil, err
	}
	defer store.Close()
	root := newRootDirectory(store)
	entries, err := root.listEntries(ctx, "")
	if err != nil {
		return nil, err
	}
	if index, found := entries.findIndex(requestedID); found {
		entries = entries[index : index+1]
	}
	for _, entry := range entries {
		// Other files, such as lost+found, may be unreadable.
		if !regionIDPattern.MatchString(entry.Name) {
			continue
		}
		content, err := root.openSubdirectory(entry.Name).listEntries(ctx, "")
		if err != nil {
			return nil, err
		}
		if len(content) > 0 {
			ids = append(ids, entry.Name)
		}
	}
	return ids, nil
}

// Close releases the connections to the store.
func (r *Region) Close() { r.Root.store.Close() }

// Initialize creates the backup if it is absent. It adds no map to an existing backup,
// which may belong to another copy of the region.
func (r *Region) Initialize(ctx context.Context, routingMap *routing.Map, now time.Time) error {
	if err := r.Root.store.Prepare(ctx); err != nil {
		return err
	}
	if names, err := r.listMaps(ctx); err != nil || len(names) > 0 {
		return err
	}
	return r.WriteMap(ctx, routingMap, now)
}

// DescribeLeaderlessCell reads from the store what a leader would report.
func (r *Region) DescribeLeaderlessCell(
	ctx context.Context, id routing.CellID, settings *cellindexv1.RetentionSettings, now time.Time,
) *cellindexv1.CellBackupStatus {
	newest, err := r.OpenCell(id).findLastChain(ctx)
	if err != nil {
		return &cellindexv1.CellBackupStatus{Problem: err.Error()}
	}
	status := DescribeInterval(settings, newest.Snapshot.ContinuousSince, newest.LastTime)
	status.Lag, status.Problem = durationpb.New(now.Sub(newest.LastTime.ToTime())), "no leader writes the backup"
	if newest.IsBroken() {
		status.Damage = newest.DescribeBreak().Error()
	}
	return status
}
