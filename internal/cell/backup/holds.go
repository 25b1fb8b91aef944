package backup

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/base/shell"
)

// A bucket restore that has begun can always finish. Its bucket withholds its garbage, and a hold in the
// store keeps every cell, since any can have owned the bucket, from expiring the state that it reads.
const holdsDirectory = "restores"

// HoldName is the name of a blob with the cellindexv1.RestoreBucketRequest of an unfinished restore.
type HoldName struct {
	TargetTime WallTime
	Key        routing.Key
}

func (n HoldName) String() string { return fmt.Sprintf("%020d-%x", n.TargetTime, n.Key[:]) }

// ParseHoldName is the inverse of HoldName.String.
func ParseHoldName(text string) (n HoldName, _ error) {
	timeText, keyText, _ := strings.Cut(text, "-")
	_, timeErr := fmt.Sscanf(timeText, "%d", &n.TargetTime)
	key, keyErr := hex.DecodeString(keyText)
	copy(n.Key[:], key)
	return n, errors.Join(timeErr, keyErr)
}

// ListHolds returns the earliest target time first.
func (b CellBackup) ListHolds(ctx context.Context) ([]HoldName, error) {
	return listParsedNames(ctx, b.Holds, "", ParseHoldName)
}

// ReadHolds returns the restores that have a hold in the store. After an error, it returns those that it has read.
func (r *Region) ReadHolds(ctx context.Context) (restores []*cellindexv1.RestoreBucketRequest, _ error) {
	holds := r.Root.openSubdirectory(holdsDirectory)
	names, err := listParsedNames(ctx, holds, "", ParseHoldName)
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

// extendWindow returns settings whose restore window reaches from end back to every hold.
func (b CellBackup) extendWindow(
	ctx context.Context, settings *cellindexv1.RetentionSettings, end WallTime,
) (*cellindexv1.RetentionSettings, error) {
	holds, err := b.ListHolds(ctx)
	if len(holds) > 0 && time.Duration(end-holds[0].TargetTime) > settings.RestoreWindow.AsDuration() {
		settings = settings.CloneVT()
		settings.RestoreWindow = durationpb.New(time.Duration(end - holds[0].TargetTime))
	}
	return settings, err
}

// checkHolds fails if a hold keeps a state from before expiryTime.
func (b CellBackup) checkHolds(ctx context.Context, expiryTime time.Time) error {
	holds, err := b.ListHolds(ctx)
	if len(holds) == 0 || holds[0].TargetTime >= NewWallTime(expiryTime) {
		return err
	}
	var request cellindexv1.RestoreBucketRequest
	if err := b.Holds.readMessage(ctx, holds[0].String(), &request); err != nil {
		return err
	}
	return b.NewUnfinishedRestoreError(&request)
}

// NewUnfinishedRestoreError names the command that repeats request.
func (b CellBackup) NewUnfinishedRestoreError(request *cellindexv1.RestoreBucketRequest) error {
	return fmt.Errorf("an unfinished restore keeps the backup from expiring; unless it still runs, repeat it, "+
		"or restore a later time if this command is refused: %s", FormatRestoreCommand(b.regionID, request))
}

// FormatRestoreCommand returns the command line that repeats request.
func FormatRestoreCommand(regionID string, request *cellindexv1.RestoreBucketRequest) string {
	return shell.FormatCommand(regionID, "bucket restore", []string{request.Account + "/" + request.Bucket},
		"--time", FormatTime(request.Time.AsTime()), "--confirm")
}
