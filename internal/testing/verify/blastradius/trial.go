package blastradius

import (
	"context"
	"crypto/rand"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/testing/devcluster"
	"github.com/vokara/cellindex/internal/testing/verify"
)

const (
	// faultDuration is so long that a call which waits for the end of a fault fails.
	faultDuration = client.DefaultCallTimeout + 2*time.Second
	// leaderBalancingDelay covers the uptime after which a node receives leaderships.
	leaderBalancingDelay = 12 * time.Second
	statusTimeout        = 2 * time.Minute

	bulkBucket      = "bulk"
	bulkObjectBytes = 1900
	bulkConcurrency = 256
)

// trial is one run of a Case.
type trial struct {
	*verify.Experiment
	regionConfig devcluster.Config
	dataBytes    int64
	// initial is the status before the fault.
	initial *cellindexv1.RegionStatus
	// client makes the calls that are not part of the history.
	client *client.Client
}

func (t *trial) run(ctx context.Context, c Case) (err error) {
	t.initial, err = t.waitUntil(ctx, "the region is healthy", devcluster.IsFullyReplicated)
	if err != nil {
		return err
	}
	t.client, err = client.New(ctx, t.ClientConfig())
	if err != nil {
		return err
	}
	defer t.client.Close()
	if err := c.inject(t, ctx); err != nil {
		return err
	}
	if _, err := t.waitUntil(ctx, "the region has recovered", devcluster.IsFullyReplicated); err != nil {
		return err
	}
	return t.Load.WaitForWrites(ctx, 1)
}

func (t *trial) waitUntil(
	ctx context.Context, description string, condition func(*cellindexv1.RegionStatus) bool,
) (*cellindexv1.RegionStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	status, err := t.WaitForStatus(ctx, condition)
	if err != nil {
		return nil, fmt.Errorf("wait until %s: %w", description, err)
	}
	return status, nil
}

// fetchStatusAfter lets a fault act for duration, and returns the status at its end.
func (t *trial) fetchStatusAfter(ctx context.Context, duration time.Duration) (*cellindexv1.RegionStatus, error) {
	concurrent.Sleep(ctx, duration)
	return t.FetchStatus(ctx)
}

func (t *trial) requireExitCode(ctx context.Context, expected int, commandLine string) error {
	result, err := t.RunCommand(ctx, strings.Fields(commandLine)...)
	if result.ExitCode != expected {
		mismatch := fmt.Errorf("exit code of %q is %d, expected %d", commandLine, result.ExitCode, expected)
		return errors.Join(mismatch, err)
	}
	return nil
}

// listFaultedRack returns the nodes in the rack of the first cell's leader.
func (t *trial) listFaultedRack() []*devcluster.Process {
	rack := t.FindNode(t.initial.Cells[0].Leader).Rack
	return slices.DeleteFunc(slices.Clone(t.Nodes), func(node *devcluster.Process) bool { return node.Rack != rack })
}

func findFollower(cell *cellindexv1.CellStatus) *cellindexv1.CellReplicaStatus {
	isFollower := func(replica *cellindexv1.CellReplicaStatus) bool { return replica.Node != cell.Leader }
	return cell.Replicas[slices.IndexFunc(cell.Replicas, isFollower)]
}

// holdFlags runs nodes with flags for so long that they could receive leaderships and fail calls.
func holdFlags(ctx context.Context, nodes []*devcluster.Process, flags ...string) error {
	return applyFlagsDuring(nodes, flags, func() error {
		concurrent.Sleep(ctx, leaderBalancingDelay+faultDuration)
		return ctx.Err()
	})
}

// applyFlagsDuring restarts nodes with flags, runs action, and restarts them without flags.
func applyFlagsDuring(nodes []*devcluster.Process, flags []string, action func() error) error {
	restart := func() error {
		devcluster.TerminateAll(syscall.SIGTERM, nodes...)
		return devcluster.StartAll(nodes...)
	}
	for _, node := range nodes {
		node.Command = append(node.Command, flags...)
	}
	err := errors.Join(restart(), action())
	for _, node := range nodes {
		node.Command = node.Command[:len(node.Command)-len(flags)]
	}
	return errors.Join(err, restart())
}

// createBulkBucket creates bulkBucket for an account that places it in cell.
func (t *trial) createBulkBucket(ctx context.Context, cell string) (account string, err error) {
	for i := 0; account == "" || t.client.Locate(account, bulkBucket).String() != cell; i++ {
		account = fmt.Sprint("bulk-", i)
	}
	_, err = t.client.CreateBucket(ctx, &cellindexv1.CreateBucketRequest{Account: account, Bucket: bulkBucket})
	return account, err
}

// writeBulkData spreads byteCount of random keys and metadata over the bulk buckets of accounts.
func (t *trial) writeBulkData(ctx context.Context, byteCount int64, accounts ...string) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(bulkConcurrency)
	for i := 0; int64(i)*bulkObjectBytes < byteCount && ctx.Err() == nil; i++ {
		group.Go(func() error {
			content := make([]byte, base64.StdEncoding.DecodedLen(bulkObjectBytes))
			rand.Read(content)
			_, err := t.client.PutObject(ctx, &cellindexv1.PutObjectRequest{
				Account:      accounts[i%len(accounts)],
				Bucket:       bulkBucket,
				Key:          rand.Text(),
				Etag:         "etag",
				UserMetadata: map[string]string{"content": base64.StdEncoding.EncodeToString(content)},
			})
			return err
		})
	}
	return group.Wait()
}
