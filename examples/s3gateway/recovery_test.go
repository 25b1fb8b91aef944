package main

import (
	"encoding/json"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// findReplicas returns the cell of testBucket and the nodes of its replicas.
func (h *harness) findReplicas() (cell string, leader nodeProcess, followers []nodeProcess) {
	var location struct{ Cell string }
	require.NoError(h.t, json.Unmarshal(h.runCLI("bucket", "locate", testAccount+"/"+*testBucket), &location))
	type cellStatus struct {
		ID, Leader string
		Voters     []string
	}
	var status struct{ Cells []cellStatus }
	require.NoError(h.t, json.Unmarshal(h.runCLI("status"), &status))
	owner := status.Cells[slices.IndexFunc(status.Cells, func(c cellStatus) bool { return c.ID == location.Cell })]
	for _, node := range h.region.Nodes {
		if node.Name == owner.Leader {
			leader = node
		} else if slices.Contains(owner.Voters, node.Name) {
			followers = append(followers, node)
		}
	}
	require.NotZero(h.t, leader.PID, "%s has no leader", owner.ID)
	return owner.ID, leader, followers
}

func (h *harness) killNode(node nodeProcess) {
	require.NoError(h.t, syscall.Kill(node.PID, syscall.SIGKILL))
	h.waitUntil(node.Name+" has exited", func() bool { return syscall.Kill(node.PID, 0) != nil })
}

func (h *harness) restartNode(node nodeProcess) {
	command := exec.Command(node.Command[0], node.Command[1:]...)
	require.NoError(h.t, command.Start())
	h.t.Cleanup(func() {
		assert.NoError(h.t, command.Process.Kill())
		_ = command.Wait() // It reports the signal.
	})
}

// loseWrites recovers the cell of testBucket from its leader, which is stopped before write.
func (h *harness) loseWrites(write func()) {
	cell, survivor, destroyed := h.findReplicas()
	h.killNode(survivor)
	write()
	var names []string
	for _, node := range destroyed {
		h.killNode(node)
		require.NoError(h.t, os.RemoveAll(node.DataDirectory))
		names = append(names, node.Name)
	}
	for _, node := range append(destroyed, survivor) {
		h.restartNode(node)
	}
	h.waitUntil(cell+" is recovered", func() bool {
		output, err := h.newCLICommand("cell", "recover", cell, "--discard", strings.Join(names, ","),
			"--keep-uncommitted", "--accept-freed-locations").CombinedOutput()
		h.t.Logf("cell recover: %v: %s", err, output)
		return err == nil
	})
}

func TestRecoveryFreesOnlyTheBytesOfLostWrites(t *testing.T) {
	h := startHarness(t)
	requireResult(h.putObject("kept", "abc", s3.PutObjectInput{}))(t)
	h.loseWrites(func() {
		requireResult(h.putObject("lost", "def", s3.PutObjectInput{}))(t)
		upload := requireResult(h.s3.CreateMultipartUpload(t.Context(),
			&s3.CreateMultipartUploadInput{Bucket: testBucket, Key: new("upload")}))(t)
		requireResult(h.s3.UploadPart(t.Context(), &s3.UploadPartInput{
			Bucket: testBucket, Key: upload.Key, UploadId: upload.UploadId,
			PartNumber: new(int32(1)), Body: strings.NewReader("ghi"),
		}))(t)
	})
	require.Equal(t, "NoSuchKey", h.getObjectErrorCode(*testBucket, "lost"))
	requireResult(h.putObject("later", "jkl", s3.PutObjectInput{}))(t)

	h.waitUntilBlobCount(2)
	require.Equal(t, "abc", requireResult(h.readObject("kept", s3.GetObjectInput{}))(t))
	require.Equal(t, "jkl", requireResult(h.readObject("later", s3.GetObjectInput{}))(t))
}

func TestLostWriteIsFreedAlthoughItsBucketIsDeletedAndCreatedAgain(t *testing.T) {
	h := startHarness(t)
	h.runCLI("garbage", "pause")
	h.loseWrites(func() { requireResult(h.putObject("lost", "abc", s3.PutObjectInput{}))(t) })
	requireResult(h.s3.DeleteBucket(t.Context(), &s3.DeleteBucketInput{Bucket: testBucket}))(t)
	requireResult(h.s3.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: testBucket}))(t)
	require.Equal(t, 1, h.countFiles(blobsDirectory))
	// The command exits 1 although it has taken effect, because other cells have lost their majority too.
	output, err := h.newCLICommand("garbage", "resume").CombinedOutput()
	t.Logf("garbage resume: %v: %s", err, output)
	h.waitUntilBlobCount(0)
}

// The gateway is stopped until after the deletion, so only the error of GetBucket shows it the new history.
func TestLostWriteIsFreedAlthoughItsBucketIsDeleted(t *testing.T) {
	h := startHarness(t)
	h.loseWrites(func() {
		requireResult(h.putObject("lost", "abc", s3.PutObjectInput{}))(t)
		h.waitUntilBlobCount(1)
		h.stopGateway()
	})
	h.runCLI("bucket", "delete", testAccount+"/"+*testBucket)
	require.Equal(t, 1, h.countFiles(blobsDirectory))
	h.startGateway()
	h.waitUntilBlobCount(0)
}

// waitUntilHistoryIsResolved returns once the collector has resolved the labels of testBucket in its present history.
func (h *harness) waitUntilHistoryIsResolved() {
	index, blobs := h.connectToIndex(), blobStore{directory: h.getPath("objects")}
	bucket := requireResult(index.GetBucket(h.t.Context(),
		&cellindexv1.GetBucketRequest{Account: testAccount, Bucket: *testBucket}))(h.t)
	name := formatHistoryName(owner{Account: testAccount, Bucket: *testBucket})
	h.waitUntil("the labels are resolved", func() bool {
		known, _ := blobs.readLabel(historiesDirectory, name)
		return known.HistoryID == bucket.HistoryId && h.countFiles(unresolvedDirectory) == 0
	})
}

func TestBytesOfALostBucketOutliveANewBucketWithItsName(t *testing.T) {
	h := startHarness(t)
	address, createBucket := testAccount+"/"+*testBucket, func() {
		requireResult(h.s3.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: testBucket}))(t)
	}
	requireResult(h.s3.DeleteBucket(t.Context(), &s3.DeleteBucketInput{Bucket: testBucket}))(t)
	h.loseWrites(func() {
		createBucket()
		requireResult(h.putObject("lost", "abc", s3.PutObjectInput{}))(t)
		h.runCLI("bucket", "export", address, h.getPath("export"))
	})
	createBucket() // Many S3 clients do that before each upload.
	h.waitUntilHistoryIsResolved()

	h.runCLI("bucket", "import", address, h.getPath("export"), "--accept-unverified-locations")
	require.Equal(t, "abc", requireResult(h.readObject("lost", s3.GetObjectInput{}))(t))
}
