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

func (b cellBackup) writeHold(ctx context.Context, restore *index.BucketRestore) error {
	request := &cellindexv1.RestoreBucketRequest{Time: timestamppb.New(restore.TargetTime)}
	request.Account, request.Bucket = restore.GetBucketName()
	return b.holds.writeMessage(ctx, holdName{newWallTime(restore.TargetTime), restore.Key}.String(), request)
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
	holds, err := b.listHolds(ctx)
	if len(holds) == 0 {
		return err
	}
	state, err := t.leader.Confirm(ctx)
	for i := 0; err == nil && i < len(holds); i++ {
		if state.FindOwned(holds[i].key) == nil {
			continue
		}
		var isUnfinished bool
		isUnfinished, err = t.leader.Restorer.IsUnfinished(holds[i].key, holds[i].targetTime.toTime())
		if err == nil && !isUnfinished {
			err = b.holds.deleteBlob(ctx, holds[i].String())
		}
	}
	return err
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
	return fmt.Errorf("an unfinished restore keeps the backup from expiring; unless it still runs, repeat "+
		"'cellindex bucket restore %s/%s --time %s --confirm'",
		request.Account, request.Bucket, formatTime(request.Time.AsTime()))
}
