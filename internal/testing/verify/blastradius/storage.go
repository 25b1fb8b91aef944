package blastradius

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/testing/devcluster"
	"github.com/vokara/cellindex/internal/testing/verify/faults"
)

const (
	// One step of the writes that cause flushes and compactions.
	writeStepBytes    = 1 << 20
	writeStepInterval = 100 * time.Millisecond

	// The copy of a move takes copySeconds, so it ends after the follower's restart and the leader's
	// crash.
	copySeconds          = 10
	followerDownDuration = 3 * time.Second
	leaderKillDelay      = 2 * time.Second
)

func (t *trial) fillRack(ctx context.Context) error {
	return holdFlags(ctx, t.listFaultedRack(), "--disk-reserve=8PiB")
}

// compactBadSector damages the tables of a follower, and writes until its cell has rebuilt it.
func (t *trial) compactBadSector(ctx context.Context) error {
	account, err := t.createBulkBucket(ctx, t.initial.Cells[0].Id)
	if err != nil {
		return err
	}
	writeUntil := func(description string, condition func(*cellindexv1.RegionStatus) bool) error {
		var writeErr error
		_, err := t.waitUntil(ctx, description, func(status *cellindexv1.RegionStatus) bool {
			writeErr = t.writeBulkData(ctx, writeStepBytes, account)
			concurrent.Sleep(ctx, writeStepInterval)
			return writeErr != nil || condition(status)
		})
		return errors.Join(err, writeErr)
	}
	follower := findFollower(t.initial.Cells[0])
	isDamaged := func(replica *cellindexv1.CellReplicaStatus) bool { return replica.Id == follower.Id }
	listTables := func() []string {
		tables, _ := filepath.Glob(filepath.Join(t.FindNode(follower.Node).DataDirectory, "replicas/*/store/*.sst"))
		return tables
	}
	// A compaction that had already read the first sectors can delete every damaged table.
	for isRebuilt := false; !isRebuilt && err == nil; {
		damaged := listTables()
		err = t.Rules.ApplyDuring(faults.Rules{BadSectorFiles: damaged}, func() error {
			return writeUntil("the follower is rebuilt", func(status *cellindexv1.RegionStatus) bool {
				isRebuilt = !slices.ContainsFunc(status.Cells[0].Replicas, isDamaged)
				hasBadSector := func(table string) bool { return slices.Contains(damaged, table) }
				return isRebuilt || !slices.ContainsFunc(listTables(), hasBadSector)
			})
		})
	}
	return err
}

// degradeMoveDestination restarts a follower of a move's destination during the copy,
// and then kills its leader. The cell must serve from the remaining two.
func (t *trial) degradeMoveDestination(ctx context.Context) error {
	source, destination := t.initial.Cells[0], t.initial.Cells[1]
	account, err := t.createBulkBucket(ctx, source.Id)
	if err != nil {
		return err
	}
	if err := t.writeBulkData(ctx, t.dataBytes, account); err != nil {
		return err
	}
	move := fmt.Sprintf("bucket move %s/%s --to %s --no-wait --rate-limit %d",
		account, bulkBucket, destination.Id, t.dataBytes/copySeconds)
	if err := t.requireExitCode(ctx, 0, move); err != nil {
		return err
	}
	if err := t.waitForMove(ctx, func(move *cellindexv1.Move) bool { return move.CopiedRecordCount > 0 }); err != nil {
		return err
	}
	if err := t.restartFollowerThenLeader(ctx, destination.Id); err != nil {
		return err
	}
	return t.waitForMove(ctx, func(move *cellindexv1.Move) bool { return move.State == cellindexv1.Move_SUCCEEDED })
}

func (t *trial) restartFollowerThenLeader(ctx context.Context, cell string) error {
	status, err := t.FetchStatus(ctx)
	if err != nil {
		return err
	}
	follower := t.FindNode(findFollower(devcluster.FindCell(status, cell)).Node)
	follower.Kill()
	concurrent.Sleep(ctx, followerDownDuration)
	if err := follower.Start(); err != nil {
		return err
	}
	concurrent.Sleep(ctx, leaderKillDelay)
	status, err = t.waitUntil(ctx, "every cell has a leader", devcluster.IsServing)
	if err != nil {
		return err
	}
	leader := t.FindNode(devcluster.FindCell(status, cell).Leader)
	leader.Kill()
	concurrent.Sleep(ctx, copySeconds*time.Second)
	move, err := t.fetchMove(ctx)
	if move.GetState() == cellindexv1.Move_SUCCEEDED {
		err = fmt.Errorf("the move to %s succeeded while its voter %s was down", cell, leader.Name)
	}
	return errors.Join(err, leader.Start())
}

// fetchMove returns the region's first move.
func (t *trial) fetchMove(ctx context.Context) (*cellindexv1.Move, error) {
	var response cellindexv1.ListMovesResponse
	if err := t.RunJSONCommand(ctx, &response, "move", "list"); err != nil {
		return nil, err
	}
	if len(response.Moves) == 0 {
		return nil, errors.New("the control cell lists no move")
	}
	return response.Moves[0], nil
}

func (t *trial) waitForMove(ctx context.Context, condition func(*cellindexv1.Move) bool) error {
	for {
		move, err := t.fetchMove(ctx)
		if err != nil || condition(move) {
			return err
		}
		if move.State == cellindexv1.Move_CANCELED || !concurrent.Sleep(ctx, writeStepInterval) {
			return fmt.Errorf("the move made no progress: %v", move)
		}
	}
}
