package backup

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/redact"
	"github.com/vokara/cellindex/internal/base/routing"
)

const mapsDirectory = "routing-maps"

// mapName is the time at which a routing map was written.
type mapName WallTime

func (n mapName) String() string { return fmt.Sprintf("%020d", int64(n)) }

func parseMapName(text string) (mapName, error) {
	nanoseconds, err := strconv.ParseInt(text, 10, 64)
	return mapName(nanoseconds), err
}

func (r *Region) listMaps(ctx context.Context) ([]mapName, error) {
	return listParsedNames(ctx, r.maps, "", parseMapName)
}

// WriteMap records routingMap as the current one, unless the newest map is intact and as recent.
func (r *Region) WriteMap(ctx context.Context, routingMap *routing.Map, now time.Time) error {
	if err := r.updateMaps(ctx, routingMap, now); err != nil {
		return err
	}
	return r.recordMapVersion(ctx, routingMap.Version())
}

// updateMaps also reads one earlier map at random, and deletes it if it is damaged: its neighbors replace it.
func (r *Region) updateMaps(ctx context.Context, routingMap *routing.Map, now time.Time) error {
	names, err := r.listMaps(ctx)
	if err != nil {
		return err
	}
	name := mapName(NewWallTime(now))
	if len(names) == 0 {
		return r.maps.WriteMessage(ctx, name.String(), routingMap.Proto())
	}
	lastName, sampledName := names[len(names)-1], names[rand.N(len(names))]
	switch newest, err := r.readMap(ctx, lastName); {
	case errors.Is(err, ErrDamaged):
		if err := r.maps.WriteMessage(ctx, max(name, lastName+1).String(), routingMap.Proto()); err != nil {
			return err
		}
		return r.maps.DeleteBlob(ctx, lastName.String())
	case err != nil:
		return err
	case newest.Version().Compare(routingMap.Version()) < 0:
		return r.maps.WriteMessage(ctx, max(name, lastName+1).String(), routingMap.Proto())
	case sampledName == lastName:
		return nil
	}
	if _, err := r.readMap(ctx, sampledName); !errors.Is(err, ErrDamaged) {
		return err
	}
	return r.maps.DeleteBlob(ctx, sampledName.String())
}

// ReadNewestMap returns the intact routing map that was written last, together with the cells that
// have a backup and that no stored map lists. Those were added while uploads of the map failed.
// Their nodes in the result are arbitrary, and their own records say which spans they own.
func (r *Region) ReadNewestMap(ctx context.Context) (*routing.Map, error) {
	unlisted, err := listParsedNames(ctx, r.Root, "", routing.ParseCellID)
	if err != nil {
		return nil, err
	}
	names, err := r.listMapsUntil(ctx, EndOfTime)
	if err != nil {
		return nil, err
	}
	newest, earlierNames, err := r.readLastIntactMap(ctx, names)
	if err != nil {
		return nil, err
	}
	var loss *Loss
	if lastIndex := len(names) - 1; len(earlierNames) < lastIndex {
		loss = newMapLoss(newest, r.maps.newDamageError(names[lastIndex].String(), "it was unreadable; try again"))
	}
	r.skippedMapLoss.Store(loss)
	omitCellsOf := func(listing *routing.Map) {
		unlisted = slices.DeleteFunc(unlisted, func(id routing.CellID) bool { return listing.CellNodes(id) != nil })
	}
	omitCellsOf(newest)
	state := peerpb.ReadSettings(newest.ControlBackup())
	unlisted = slices.DeleteFunc(unlisted, func(id routing.CellID) bool { return isRemovedCell(state, id) })
	for i := len(earlierNames) - 1; i >= 0 && len(unlisted) > 0; i-- {
		if earlier, err := r.readMap(ctx, earlierNames[i]); err == nil {
			omitCellsOf(earlier)
		} else if !errors.Is(err, ErrDamaged) {
			return nil, err
		}
	}
	var addition routing.Change
	for _, id := range unlisted {
		snapshots, snapshotErr := r.OpenCell(id).ListSnapshots(ctx)
		marks, markErr := r.OpenCell(id).ListMarks(ctx)
		if err := errors.Join(snapshotErr, markErr); err != nil {
			return nil, err
		}
		// An expired cell leaves empty directories, and no move into a cell finishes before its first snapshot.
		if len(snapshots) > 0 || slices.ContainsFunc(marks, Mark.provesSnapshot) {
			addition.SetCells = append(addition.SetCells, routing.Cell{ID: id, Nodes: newest.DataCells()[0].Nodes})
		}
	}
	if len(addition.SetCells) == 0 {
		return newest, nil
	}
	return newest.Apply(addition)
}

// isRemovedCell reports whether a cell that the map of state lacks can never be added after it.
// The state of a map has only running operations.
func isRemovedCell(state *peerpb.ControlState, id routing.CellID) bool {
	namesCell := func(operation *cellindexv1.Operation) bool { return slices.Contains(operation.Cells, id.String()) }
	return uint32(id) < state.NextCellId && !slices.ContainsFunc(state.Operations, namesCell)
}

// ReadMapAt returns the last intact map that was written before instant, or else the first.
func (r *Region) ReadMapAt(ctx context.Context, instant WallTime) (_ *routing.Map, earlier []mapName, _ error) {
	names, err := r.listMapsUntil(ctx, instant)
	if err != nil {
		return nil, nil, err
	}
	return r.readLastIntactMap(ctx, names)
}

// listMapsUntil returns the maps that were written before instant, or else the first.
func (r *Region) listMapsUntil(ctx context.Context, instant WallTime) ([]mapName, error) {
	names, err := r.listMaps(ctx)
	if err != nil {
		return nil, err
	}
	if len(names) == 0 {
		return nil, fmt.Errorf("%s holds no routing map of region %s", redact.URL(r.url), r.id)
	}
	return names[:findMapIndex(names, instant)+1], nil
}

// findMapIndex returns the index of the last name before instant, or else 0.
func findMapIndex(names []mapName, instant WallTime) int {
	laterIndex, _ := slices.BinarySearch(names, mapName(instant))
	return max(laterIndex-1, 0)
}

func (r *Region) readLastIntactMap(ctx context.Context, names []mapName) (_ *routing.Map, earlier []mapName, _ error) {
	for index := len(names) - 1; ; index-- {
		if routingMap, err := r.readMap(ctx, names[index]); index == 0 || !errors.Is(err, ErrDamaged) {
			return routingMap, names[:index], err
		}
	}
}

func (r *Region) readMap(ctx context.Context, name mapName) (*routing.Map, error) {
	var stored cellindexv1.RoutingMap
	if err := r.maps.readMessage(ctx, name.String(), &stored); err != nil {
		return nil, err
	}
	return routing.ParseMap(&stored)
}

// Expire deletes the routing maps that no restore at now needs, and the backups of the
// cells that only those maps list. Every other cell expires its own backup. It fails while
// an unfinished bucket restore delays that.
func (r *Region) Expire(
	ctx context.Context, current *routing.Map, settings *cellindexv1.RetentionSettings, now time.Time,
) error {
	shared := r.OpenCell(routing.ControlCell)
	extended, err := shared.extendWindow(ctx, settings, NewWallTime(now))
	if err != nil {
		return err
	}
	if err := r.deleteMapsBefore(ctx, current, now.Add(-getKeptDuration(extended))); err != nil {
		return err
	}
	return shared.checkHolds(ctx, now.Add(-getKeptDuration(settings)))
}

func (r *Region) deleteMapsBefore(ctx context.Context, current *routing.Map, expiryTime time.Time) error {
	kept, expiredNames, err := r.ReadMapAt(ctx, NewWallTime(expiryTime))
	if err != nil || len(expiredNames) == 0 {
		return err
	}
	for _, name := range expiredNames {
		expired, err := r.readMap(ctx, name)
		if errors.Is(err, ErrDamaged) {
			continue
		} else if err != nil {
			return err
		}
		for _, listed := range expired.DataCells() {
			if kept.CellNodes(listed.ID) != nil || current.CellNodes(listed.ID) != nil {
				continue
			}
			if err := r.OpenCell(listed.ID).deleteAll(ctx); err != nil {
				return err
			}
		}
	}
	return r.maps.deleteBlobsBefore(ctx, (expiredNames[len(expiredNames)-1] + 1).String())
}
