package backup_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/types/known/timestamppb"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/testing/devcluster"
	"github.com/vokara/cellindex/internal/testing/devcluster/devtest"
)

func (f fixture) connectToBackupService(node *devcluster.Process) cellindexv1.BackupServiceClient {
	connection, err := grpc.NewClient(node.Address, grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = connection.Close() })
	return cellindexv1.NewBackupServiceClient(connection)
}

func TestDelayedRequestDoesNotRepeatARestore(t *testing.T) {
	t.Parallel()
	f := newFixture(t, devtest.Start(t, devcluster.Config{}))
	bucket, backups := f.createBucketIn(lostCell, "photos"), f.connectToBackupService(f.Nodes[0])
	f.RequireCLI("backup", "enable", newDirectoryStore(t).url)
	instant := timestamppb.Now()
	f.putObject(bucket, "wrong", "wrong")
	newRequest := func() *cellindexv1.RestoreBucketRequest {
		allocated, err := backups.AllocateRestoreID(t.Context(),
			&cellindexv1.AllocateRestoreIDRequest{Account: account, Bucket: bucket})
		require.NoError(t, err)
		return &cellindexv1.RestoreBucketRequest{
			Account: account, Bucket: bucket, Time: instant, RestoreId: allocated.RestoreId,
		}
	}
	abandoned, request := newRequest(), newRequest()
	expected, err := backups.RestoreBucket(t.Context(), request)
	require.NoError(t, err)
	f.putObject(bucket, "later-1", "later-1")
	f.RequireCLI("bucket", "move", account+"/"+bucket, "--to", otherCell.String())
	f.putObject(bucket, "later-2", "later-2")

	actual, err := backups.RestoreBucket(t.Context(), request)
	require.NoError(t, err)
	require.True(t, expected.EqualVT(actual), "the result is %v, expected %v", actual, expected)
	_, err = backups.RestoreBucket(t.Context(), abandoned)
	require.ErrorContains(t, err, "superseded")
	request.RestoreId = 0
	_, err = backups.RestoreBucket(t.Context(), request)
	require.ErrorContains(t, err, "restore_id is 0")
	require.Equal(t, []string{"later-1", "later-2"}, f.listKeys(bucket))
}

func TestResumedRestoreKeepsTheWritesSinceItsStart(t *testing.T) {
	t.Parallel()
	const objectCount = 60_000
	f := newFixture(t, devtest.Start(t, devcluster.Config{Layout: devcluster.Layout{CellCount: 1}}))
	bucket := f.createBucketIn(lostCell, "photos")
	f.RequireCLI("backup", "enable", newDirectoryStore(t).url)
	instant := formatNow()
	f.fillBucket(bucket, objectCount, 10)
	countObjects := func(ctx context.Context) int64 {
		usage, err := f.client.GetBucketUsage(ctx, &cellindexv1.GetBucketUsageRequest{Account: account, Bucket: bucket})
		require.NoError(t, err)
		return usage.ObjectCount
	}
	leader, result := f.FindNode(f.WaitForCell(lostCell).Leader), make(chan devtest.Result)
	go func() { result <- f.RunCLI("bucket", "restore", account+"/"+bucket, "--time", instant, "--confirm") }()
	ctx, cancel := context.WithTimeout(t.Context(), devtest.Timeout)
	defer cancel()
	for hasStarted := false; !hasStarted; {
		hasStarted = countObjects(ctx) < objectCount
	}
	f.putObject(bucket, "concurrent", "concurrent")
	devcluster.KillAll(leader)

	actual := <-result
	require.Contains(t, actual.Stdout, fmt.Sprint("removed ", objectCount), actual.Stderr)
	require.Equal(t, []string{"concurrent"}, f.listKeys(bucket))
}
