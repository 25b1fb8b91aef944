package backup

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/cell/index"
)

// A bucket restore that has begun can always finish. Its bucket withholds its garbage, and a hold in the
// store keeps every cell, since any can have owned the bucket, from expiring the state that it reads.
const holdsDirectory = "restores"

// holdName is the name of a blob with the cellindexv1.RestoreBucketRequest of an unfinished restore.
type holdName struct {
	targetTime wallTime
	key        routing.Key
}

func (n holdName) String() string { return fmt.Sprintf("%020d-%x", n.targetTime, n.key[:]) }

func parseHoldName(text string) (n holdName, _ error) {
	timeText, keyText, _ := strings.Cut(text, "-")
	_, timeErr := fmt.Sscanf(timeText, "%d", &n.targetTime)
	key, keyErr := hex.DecodeString(keyText)
	copy(n.key[:], key)
	return n, errors.Join(timeErr, keyErr)
}

// listHolds returns the earliest target time first.
func (b cellBackup) listHolds(ctx context.Context) ([]holdName, error) {
	return listParsedNames(ctx, b.holds, "", parseHoldName)
}

// ReadHolds returns the restores that have a hold in the store. After an error, it returns those that it has read.
func (r *Region) ReadHolds(ctx context.Context) (restores []*cellindexv1.RestoreBucketRequest, _ error) {
	holds := r.root.openSubdirectory(holdsDirectory)
	names, err := listParsedNames(ctx, holds, "", parseHoldName)
	for _, name := range names {
		restore := &cellindexv1.RestoreBucketRequest{}
		if readErr := holds.readMessage(ctx, name.String(), restore); readErr != nil {
			err = readErr
		} else {
			restores = append(restores, restore)
		}
	}
	return restores, err
}

// recordHold precedes the first step. A full or read-only store prevents no restore from the cell's own backup:
// the hold is then pending in the cell's state, and the cell expires nothing and hands no span off.
func (a restoreAttempt) recordHold(
	ctx context.Context, b cellBackup, restore *index.BucketRestore, needsStoredHold bool,
) error {
	name := holdName{newWallTime(restore.TargetTime), restore.Key}
	request := &cellindexv1.RestoreBucketRequest{Time: timestamppb.New(restore.TargetTime)}
	request.Account, request.Bucket = restore.GetBucketName()
	switch err := b.holds.writeMessage(ctx, name.String(), request); {
	case err == nil:
		return nil
	case needsStoredHold:
		return fmt.Errorf("%s is %w until the backup store accepts a write, which keeps the bucket's earlier cell "+
			"from expiring that state during the restore: %w", formatTime(restore.TargetTime), ErrNotRestorable, err)
	default:
		return a.leader.Retention.SetPendingHold(ctx, name.String(), request)
	}
}

// storePendingHolds returns nil once the store has every hold of the cell.
func (t *term) storePendingHolds(ctx context.Context, b cellBackup) error {
	pending, err := t.leader.Retention.ReadPendingHolds()
	for name, request := range pending {
		if err := b.holds.writeMessage(ctx, name, request); err != nil {
			return fmt.Errorf("%w (%w)", newUnfinishedRestoreError(request), err)
		}
		if err := t.leader.Retention.SetPendingHold(ctx, name, nil); err != nil {
			return err
		}
	}
	return err
}

// storeRecoveredHolds precedes the first snapshot of an incarnation. Its recovery can have lost the last
// steps of a restore whose hold was deleted.
func (t *term) storeRecoveredHolds(ctx context.Context, b cellBackup) error {
	if t.getIncarnation() == cell.FirstIncarnation {
		return nil
	}
	view := t.store.NewBackgroundView()
	enableTime := t.leader.Retention.Settings().GetBackupEnableTime().AsTime()
	restores, err := index.ListUnfinishedRestores(ctx, view, enableTime)
	view.Close()
	for i := 0; err == nil && i < len(restores); i++ {
		name := holdName{newWallTime(restores[i].TargetTime), restores[i].Key}
		err = b.holds.writeMessage(ctx, name.String(), describeRestore(restores[i]))
		t.reportRequests.addRequest()
	}
	return err
}

func describeRestore(restore index.UnfinishedRestore) *cellindexv1.RestoreBucketRequest {
	return &cellindexv1.RestoreBucketRequest{
		Account: restore.Account, Bucket: restore.Bucket, Time: timestamppb.New(restore.TargetTime),
	}
}

// extendWindow returns settings whose restore window reaches from end back to every hold.
func (b cellBackup) extendWindow(
	ctx context.Context, settings *cellindexv1.RetentionSettings, end wallTime,
) (*cellindexv1.RetentionSettings, error) {
	holds, err := b.listHolds(ctx)
	if len(holds) > 0 && time.Duration(end-holds[0].targetTime) > settings.RestoreWindow.AsDuration() {
		settings = settings.CloneVT()
		settings.RestoreWindow = durationpb.New(time.Duration(end - holds[0].targetTime))
	}
	return settings, err
}

// releaseHolds deletes the holds of the cell's buckets that no unfinished restore needs. The caller has restoreSlot.
func (t *term) releaseHolds(ctx context.Context, b cellBackup) error {
	pending, err := t.leader.Retention.ReadPendingHolds()
	if err != nil {
		return err
	}
	for text := range pending {
		name, err := parseHoldName(text)
		if err == nil {
			err = t.releaseHold(ctx, name, func() error { return t.leader.Retention.SetPendingHold(ctx, text, nil) })
		}
		if err != nil {
			return err
		}
	}
	holds, err := b.listHolds(ctx)
	for i := 0; err == nil && i < len(holds); i++ {
		err = t.releaseHold(ctx, holds[i], func() error { return b.holds.deleteBlob(ctx, holds[i].String()) })
	}
	return err
}

// releaseHold calls deleteHold if the cell owns the bucket of hold, and its restore has finished or never can.
func (t *term) releaseHold(ctx context.Context, hold holdName, deleteHold func() error) error {
	state, err := t.leader.Confirm(ctx)
	if err != nil || state.FindOwned(hold.key) == nil {
		return err
	}
	targetTime := hold.targetTime.toTime()
	isUnfinished, err := t.leader.Restorer.IsUnfinished(hold.key, targetTime)
	if err != nil || (isUnfinished && !targetTime.Before(t.leader.Retention.Settings().BackupEnableTime.AsTime())) {
		return err
	}
	return deleteHold()
}

// checkHolds fails if a hold keeps a state from before expiryTime.
func (b cellBackup) checkHolds(ctx context.Context, expiryTime time.Time) error {
	holds, err := b.listHolds(ctx)
	if len(holds) == 0 || holds[0].targetTime >= newWallTime(expiryTime) {
		return err
	}
	var request cellindexv1.RestoreBucketRequest
	if err := b.holds.readMessage(ctx, holds[0].String(), &request); err != nil {
		return err
	}
	return newUnfinishedRestoreError(&request)
}

func newUnfinishedRestoreError(request *cellindexv1.RestoreBucketRequest) error {
	return fmt.Errorf("an unfinished restore keeps the backup from expiring; unless it still runs, repeat "+
		"'cellindex bucket restore %s/%s --time %s --confirm', or restore a later time if that is refused",
		request.Account, request.Bucket, formatTime(request.Time.AsTime()))
}
