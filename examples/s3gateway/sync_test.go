package main

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

const (
	treeFileCount = 10_000
	partSize      = 5 << 20
	transferCount = 32
)

// buildTree returns file contents by relative path: small files with names that
// need escaping in URLs or XML, and one file of three parts.
func buildTree() map[string]string {
	names := []string{
		"plain",
		"two  spaces ",
		" leading",
		"a+b",
		"100%25",
		"q?x=1&y#z",
		`<tag>&amp;"'`,
		`back\slash`,
		".hidden",
		"...",
		"-dash",
		"*[glob]{}",
		"semi;colon:@=$,",
		"~^`|",
		"caf\u00e9",
		"nai\u0308ve",
		"日本語",
		"עברית",
		"\U0001f600",
		strings.Repeat("long", 50),
	}
	large := make([]byte, 2*partSize+12_345)
	rand.Read(large)
	tree := map[string]string{"large.bin": string(large)}
	for i := range treeFileCount {
		path := fmt.Sprintf("%s/%s/%d%s", names[i%len(names)], names[i/7%len(names)], i, names[i/11%len(names)])
		tree[path] = strings.Repeat(path, i%8)
	}
	return tree
}

// disruptUpload moves the bucket and then kills its leader while upload runs.
func (h *harness) disruptUpload(upload func() error) {
	var group errgroup.Group
	var finished atomic.Bool
	group.Go(func() error {
		defer finished.Store(true)
		return upload()
	})
	h.waitUntil("the upload has started", func() bool {
		return finished.Load() || h.countFiles(blobsDirectory) > transferCount
	})
	source := h.locateBucket()
	h.runCLI("bucket", "move", testAccount+"/"+*testBucket)
	destination := h.locateBucket()
	h.killLeader(destination)
	uploadedCount := h.countFiles(blobsDirectory)

	require.NoError(h.t, group.Wait())
	require.NotEqual(h.t, source, destination)
	require.Less(h.t, uploadedCount, treeFileCount, "the upload finished before the faults")
	h.t.Logf(
		"moved the bucket from %s to %s and killed its leader within the first %d files",
		source,
		destination,
		uploadedCount,
	)
}

func (h *harness) locateBucket() string {
	var location struct{ Cell string }
	require.NoError(h.t, json.Unmarshal(h.runCLI("bucket", "locate", testAccount+"/"+*testBucket), &location))
	return location.Cell
}

func (h *harness) killLeader(cellID string) {
	var status struct{ Cells []struct{ ID, Leader string } }
	require.NoError(h.t, json.Unmarshal(h.runCLI("status"), &status))
	for _, cell := range status.Cells {
		for _, node := range h.region.Nodes {
			if cell.ID == cellID && node.Name == cell.Leader {
				require.Positive(h.t, node.PID)
				require.NoError(h.t, syscall.Kill(node.PID, syscall.SIGKILL))
				return
			}
		}
	}
	h.t.Fatalf("%s has no leader in %+v", cellID, status)
}

func (h *harness) uploadInParts(key, content string) error {
	ctx := h.t.Context()
	upload, err := h.s3.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: testBucket, Key: &key})
	if err != nil {
		return err
	}
	var completed types.CompletedMultipartUpload
	for chunk := range slices.Chunk([]byte(content), partSize) {
		number := new(int32(len(completed.Parts) + 1))
		part, err := h.s3.UploadPart(ctx, &s3.UploadPartInput{
			Bucket:     testBucket,
			Key:        &key,
			UploadId:   upload.UploadId,
			PartNumber: number,
			Body:       bytes.NewReader(chunk),
		})
		if err != nil {
			return err
		}
		completed.Parts = append(completed.Parts, types.CompletedPart{PartNumber: number, ETag: part.ETag})
	}
	_, err = h.s3.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{
		Bucket:          testBucket,
		Key:             &key,
		UploadId:        upload.UploadId,
		MultipartUpload: &completed,
	})
	return err
}

func transferTree(tree map[string]string, transferFile func(path, content string) error) error {
	var group errgroup.Group
	group.SetLimit(transferCount)
	for path, content := range tree {
		group.Go(func() error { return transferFile(path, content) })
	}
	return group.Wait()
}

func TestSyncTreeWithSDKDuringMoveAndFailover(t *testing.T) {
	h, tree := startHarness(t), buildTree()
	h.disruptUpload(func() error {
		return transferTree(tree, func(path, content string) error {
			if len(content) > partSize {
				return h.uploadInParts(path, content)
			}
			_, err := h.putObject(path, content, s3.PutObjectInput{})
			return err
		})
	})

	var listedKeys []string
	for pages := s3.NewListObjectsV2Paginator(h.s3, &s3.ListObjectsV2Input{Bucket: testBucket}); pages.HasMorePages(); {
		for _, object := range requireResult(pages.NextPage(t.Context()))(t).Contents {
			listedKeys = append(listedKeys, *object.Key)
		}
	}
	require.Equal(t, slices.Sorted(maps.Keys(tree)), listedKeys)
	require.NoError(t, transferTree(tree, func(path, expected string) error {
		actual, err := h.readObject(path, s3.GetObjectInput{})
		assert.True(t, expected == actual, "content of %q differs", path)
		return err
	}))
	h.emptyBucket()
	h.waitUntilBlobCount(0)
}

// newRcloneCommand configures the remote "gateway:", and nothing from the user's environment.
func (h *harness) newRcloneCommand(arguments ...string) *exec.Cmd {
	command := exec.CommandContext(
		h.t.Context(),
		"rclone",
		append(arguments, "--config=", fmt.Sprint("--transfers=", transferCount))...,
	)
	for _, setting := range []string{
		"TYPE=s3",
		"PROVIDER=Other",
		"ENDPOINT=" + h.gatewayURL,
		"ACCESS_KEY_ID=ACME",
		"SECRET_ACCESS_KEY=acme-secret",
		"UPLOAD_CUTOFF=5M",
	} {
		command.Env = append(command.Env, "RCLONE_CONFIG_GATEWAY_"+setting)
	}
	command.Env = append(command.Env, "HOME="+h.directory, "AWS_EC2_METADATA_DISABLED=true")
	return command
}

func TestSyncTreeWithRcloneDuringMoveAndFailover(t *testing.T) {
	if _, err := exec.LookPath("rclone"); err != nil {
		require.Empty(t, os.Getenv("CI"), "CI requires rclone: %v", err)
		t.Skip("rclone is not on the PATH")
	}
	h, tree := startHarness(t), buildTree()
	source, destination, remote := h.getPath("source"), h.getPath("destination"), "gateway:"+*testBucket
	require.NoError(t, transferTree(tree, func(path, content string) error {
		path = filepath.Join(source, path)
		return errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte(content), 0o600))
	}))
	upload := h.newRcloneCommand("sync", source, remote)
	upload.Stderr = t.Output()
	h.disruptUpload(upload.Run)
	require.Contains(t,
		*requireResult(h.s3.HeadObject(t.Context(), &s3.HeadObjectInput{
			Bucket: testBucket,
			Key:    new("large.bin"),
		}))(t).ETag,
		"-3",
	)

	runCommand(t, h.newRcloneCommand("sync", remote, destination))
	runCommand(t, exec.Command("diff", "-r", source, destination))
	runCommand(t, h.newRcloneCommand("purge", remote))
	h.waitUntilBlobCount(0)
}
