package backup_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/encoding/protojson"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/testing/devcluster"
	"github.com/vokara/cellindex/internal/testing/devcluster/devtest"
	"github.com/vokara/cellindex/internal/testing/s3test"
)

const (
	account      = "acme"
	pollInterval = 100 * time.Millisecond
)

func TestMain(m *testing.M) {
	s3test.SetCredentials()
	devtest.Main(m)
}

// backupStore is a store that a test can take away from the nodes.
type backupStore struct {
	url string
	// directory is empty for an S3-compatible server.
	directory     string
	stop, restart func()
}

func newDirectoryStore(t testing.TB) backupStore {
	directory := filepath.Join(t.TempDir(), "backup")
	return backupStore{
		url:       "file://" + directory,
		directory: directory,
		stop:      func() { require.NoError(t, os.Rename(directory, directory+".unmounted")) },
		restart:   func() { require.NoError(t, os.Rename(directory+".unmounted", directory)) },
	}
}

func newS3Store(t testing.TB) backupStore {
	url, server := s3test.Start(t)
	return backupStore{
		url:     url,
		stop:    func() { require.NoError(t, server.Signal(syscall.SIGSTOP)) },
		restart: func() { require.NoError(t, server.Signal(syscall.SIGCONT)) },
	}
}

type fixture struct {
	*devtest.Region
	t      testing.TB
	client *client.Client
}

func newFixture(t testing.TB, region *devtest.Region) fixture {
	region.RequireCLI("automation", "repair-delay", "1h")
	return fixture{region, t, region.NewClient()}
}

// startSeparateCells starts two cells that share no node.
func startSeparateCells(t *testing.T) fixture {
	return newFixture(t, devtest.Start(t, devcluster.Config{TLS: true, Layout: devcluster.Layout{NodeCount: 6}}))
}

func (f fixture) createBucketIn(cell routing.CellID, prefix string) string {
	for i := 0; ; i++ {
		if name := fmt.Sprint(prefix, i); f.client.Locate(account, name) == cell || i == 100 {
			f.RequireCLI("bucket", "create", account+"/"+name)
			if i == 100 { // Both shards of the account are in another cell.
				f.RequireCLI("bucket", "move", account+"/"+name, "--to", cell.String())
			}
			return name
		}
	}
}

func newPut(bucket, key, location string) *cellindexv1.PutObjectRequest {
	return &cellindexv1.PutObjectRequest{
		Account: account, Bucket: bucket, Key: key, Size: 1, Etag: "etag", Location: []byte(location),
	}
}

func (f fixture) putObject(bucket, key, location string) {
	_, err := f.client.PutObject(f.t.Context(), newPut(bucket, key, location))
	require.NoError(f.t, err)
}

// runCalls calls call for each index below count.
func (f fixture) runCalls(count int, call func(ctx context.Context, index int) error) {
	calls, ctx := errgroup.WithContext(f.t.Context())
	calls.SetLimit(128)
	for index := range count {
		calls.Go(func() error { return call(ctx, index) })
	}
	require.NoError(f.t, calls.Wait())
}

func (f fixture) fillBucket(bucket string, objectCount, locationSize int) {
	f.runCalls(objectCount, func(ctx context.Context, i int) error {
		location := fmt.Sprintf("%0*d", locationSize, i)
		_, err := f.client.PutObject(ctx, newPut(bucket, fmt.Sprint("filler-", i), location))
		return err
	})
}

func (f fixture) listKeys(bucket string) []string { return f.listKeysOf(account, bucket) }

func (f fixture) listKeysOf(owner, bucket string) (keys []string) {
	request := &cellindexv1.ListObjectsRequest{Account: owner, Bucket: bucket}
	for {
		page, err := f.client.ListObjects(f.t.Context(), request)
		require.NoError(f.t, err)
		for _, object := range page.Objects {
			keys = append(keys, object.Key)
		}
		request.ContinuationToken = page.NextContinuationToken
		if request.ContinuationToken == "" {
			return keys
		}
	}
}

func (f fixture) waitUntil(condition func() bool) {
	f.t.Helper()
	for deadline := time.Now().Add(devtest.Timeout); !condition(); time.Sleep(pollInterval) {
		if time.Now().After(deadline) {
			require.FailNow(f.t, "timeout", f.RunCLI("backup", "status").Stdout)
		}
	}
}

func (f fixture) fetchBackupStatus() *cellindexv1.BackupStatus {
	var status cellindexv1.BackupStatus
	require.NoError(f.t, protojson.Unmarshal([]byte(f.RequireCLI("backup", "status", "--output", "json")), &status))
	return &status
}

// waitForBackup returns once every cell's backup includes the time of the call.
func (f fixture) waitForBackup() {
	f.t.Helper()
	callTime := time.Now()
	f.waitUntil(func() bool {
		return !slices.ContainsFunc(f.fetchBackupStatus().Cells, func(cell *cellindexv1.CellBackupStatus) bool {
			return cell.RestorableUntil.AsTime().Before(callTime)
		})
	})
}

// startMove runs "bucket move" until the test ends.
func (f fixture) startMove(bucket string, destination routing.CellID, flags ...string) {
	arguments := append([]string{"bucket", "move", account + "/" + bucket, "--to", destination.String()}, flags...)
	command := f.NewCommand(f.t.Context(), arguments...)
	require.NoError(f.t, command.Start())
	f.t.Cleanup(func() { _ = command.Wait() })
	f.waitUntil(func() bool { return len(f.listRunningMoves()) > 0 })
}

func (f fixture) listRunningMoves() []*cellindexv1.Move {
	var listed cellindexv1.ListMovesResponse
	require.NoError(f.t, protojson.Unmarshal([]byte(f.RequireCLI("move", "list", "--output", "json")), &listed))
	return slices.DeleteFunc(listed.Moves, func(move *cellindexv1.Move) bool {
		return move.State >= cellindexv1.Move_SUCCEEDED
	})
}

// destroyDisks restarts nodes with empty data directories.
func (f fixture) destroyDisks(names ...string) {
	var nodes []*devcluster.Process
	for _, name := range names {
		nodes = append(nodes, f.FindNode(name))
	}
	require.NoError(f.t, f.WipeNodes(f.t.Context(), nodes...))
}

func (f fixture) requireFailure(exitCode int, expected string, arguments ...string) devtest.Result {
	f.t.Helper()
	result := f.RunCLI(arguments...)
	require.Contains(f.t, result.Stderr, expected)
	require.Equal(f.t, exitCode, result.ExitCode, result.Stderr)
	return result
}

func formatNow() string { return time.Now().Format(time.RFC3339Nano) }

// unverified is the flag that every restore of a region needs.
const unverified = "--accept-unverified-locations"
