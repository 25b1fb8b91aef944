package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const testAccount = "acme"

var testBucket = new("photos")

// harness is a region of real processes, a gateway in this process, and a client
// of testAccount. testBucket exists.
type harness struct {
	t                 *testing.T
	binary, directory string
	region            struct {
		Endpoints []string
		Nodes     []nodeProcess
	}
	nodeCount       int
	connectionLimit int
	lifecycleDay    time.Duration
	gatewayURL      string
	stopGateway     func()
	s3              *s3.Client
}

type nodeProcess struct {
	Name          string
	PID           int
	DataDirectory string `json:"data_dir"`
	Command       []string
}

// newHarness starts no process.
func newHarness(t *testing.T) *harness {
	h := &harness{t: t, binary: os.Getenv("DEVTEST_BINARY"), directory: t.TempDir(), nodeCount: 3}
	h.connectionLimit, h.lifecycleDay, h.stopGateway = maxConnectionCount, fullDay, func() {}
	if h.binary == "" {
		h.binary = h.getPath("cellindex")
		runCommand(t, exec.Command("go", "build", "-C", "../..", "-o", h.binary, "./cmd/cellindex"))
	}
	return h
}

func startHarness(t *testing.T) *harness {
	h := newHarness(t)
	h.startRegion()
	h.startGateway()
	requireResult(h.s3.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: testBucket}))(t)
	return h
}

func (h *harness) getPath(name string) string { return filepath.Join(h.directory, name) }

// requireResult(call())(t) fails the test if call fails.
func requireResult[T any](result T, err error) func(*testing.T) T {
	return func(t *testing.T) T {
		t.Helper()
		require.NoError(t, err)
		return result
	}
}

// getErrorCode(call()) returns the S3 error code of call.
func getErrorCode[T any](_ T, err error) string {
	if failure, ok := errors.AsType[smithy.APIError](err); ok {
		return failure.ErrorCode()
	}
	return fmt.Sprint(err)
}

func runCommand(t *testing.T, command *exec.Cmd) []byte {
	var stderr bytes.Buffer
	command.Stderr = &stderr
	output, err := command.Output()
	require.NoError(t, err, "%v: %s", command, &stderr)
	return output
}

func (h *harness) waitUntil(description string, condition func() bool) {
	require.Eventually(h.t, condition, 3*time.Minute, 10*time.Millisecond, "timeout waiting until "+description)
}

func (h *harness) startRegion() {
	dev := exec.Command(
		h.binary,
		"dev",
		"--data-dir", h.getPath("region"),
		"--nodes", fmt.Sprint(h.nodeCount),
		"--racks", "3",
		"--cells", "2",
		"--base-port", "0",
		"--garbage-grace-period", "1s",
	)
	dev.Stderr = h.t.Output()
	require.NoError(h.t, dev.Start())
	h.t.Cleanup(func() { assert.NoError(h.t, errors.Join(dev.Process.Signal(syscall.SIGTERM), dev.Wait())) })
	h.waitUntil("the region serves", func() bool {
		description, err := os.ReadFile(h.getPath("region/region.json"))
		return err == nil && json.Unmarshal(description, &h.region) == nil
	})
}

// startGateway first stops the previous gateway, if there is one.
func (h *harness) startGateway(relabelledBuckets ...string) {
	h.stopGateway()
	selected := options{
		listenAddress:     "127.0.0.1:0",
		endpoints:         strings.Join(h.region.Endpoints, ","),
		dataDirectory:     h.getPath("objects"),
		credentialsFile:   h.getPath("credentials"),
		collectInterval:   200 * time.Millisecond,
		lifecycleDay:      h.lifecycleDay,
		connectionLimit:   h.connectionLimit,
		relabelledBuckets: relabelledBuckets,
	}
	require.NoError(h.t, os.WriteFile(
		selected.credentialsFile,
		[]byte("ACME acme-secret acme\nOTHER other-secret other\n"),
		0o600,
	))
	addresses, result := make(chan net.Addr), make(chan error)
	ctx, cancel := context.WithCancel(h.t.Context())
	h.t.Cleanup(cancel)
	go func() { result <- runGateway(ctx, selected, func(address net.Addr) { addresses <- address }) }()
	select {
	case address := <-addresses:
		h.gatewayURL = "http://" + address.String()
		h.stopGateway = sync.OnceFunc(func() {
			cancel()
			assert.NoError(h.t, <-result)
		})
		h.t.Cleanup(h.stopGateway)
		h.s3 = h.newS3Client("ACME", "acme-secret")
	case err := <-result:
		h.t.Fatalf("gateway stopped: %v", err)
	}
}

// newS3Client reads no AWS configuration, so it contacts only the gateway.
func (h *harness) newS3Client(accessKey, secret string) *s3.Client {
	return s3.New(s3.Options{
		BaseEndpoint: &h.gatewayURL, Region: s3Region, UsePathStyle: true,
		Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
			return aws.Credentials{AccessKeyID: accessKey, SecretAccessKey: secret}, nil
		}),
	})
}

func (h *harness) newCLICommand(arguments ...string) *exec.Cmd {
	endpoints := strings.Join(h.region.Endpoints, ",")
	return exec.Command(h.binary, append(arguments, "--output", "json", "--endpoints", endpoints)...)
}

func (h *harness) runCLI(arguments ...string) []byte {
	return runCommand(h.t, h.newCLICommand(arguments...))
}

func (h *harness) countFiles(directories ...string) (count int) {
	for _, directory := range directories {
		entries, err := os.ReadDir(h.getPath("objects/" + directory))
		assert.NoError(h.t, err)
		count += len(entries)
	}
	return count
}

// waitUntilBlobCount also waits until each blob has one label, and no write is unresolved.
func (h *harness) waitUntilBlobCount(expected int) {
	h.waitUntil(fmt.Sprintf("the collector leaves %d blobs", expected), func() bool {
		return h.countFiles(incomingDirectory, unresolvedDirectory) == 0 &&
			h.countFiles(blobsDirectory) == expected && h.countFiles(ownersDirectory) == expected
	})
}

func (h *harness) putObject(key, content string, input s3.PutObjectInput) (*s3.PutObjectOutput, error) {
	input.Bucket, input.Key, input.Body = testBucket, &key, strings.NewReader(content)
	return h.s3.PutObject(h.t.Context(), &input)
}

func (h *harness) readObject(key string, input s3.GetObjectInput) (string, error) {
	input.Bucket, input.Key = testBucket, &key
	output, err := h.s3.GetObject(h.t.Context(), &input)
	if err != nil {
		return "", err
	}
	defer output.Body.Close()
	content, err := io.ReadAll(output.Body)
	return string(content), err
}

// emptyBucket alternates listing and deleting versions, as S3 clients do.
func (h *harness) emptyBucket() {
	pages := s3.NewListObjectVersionsPaginator(h.s3, &s3.ListObjectVersionsInput{Bucket: testBucket})
	for pages.HasMorePages() {
		page := requireResult(pages.NextPage(h.t.Context()))(h.t)
		var deletion types.Delete
		for _, version := range page.Versions {
			deletion.Objects = append(deletion.Objects, types.ObjectIdentifier{
				Key:       version.Key,
				VersionId: version.VersionId,
			})
		}
		for _, marker := range page.DeleteMarkers {
			deletion.Objects = append(deletion.Objects, types.ObjectIdentifier{
				Key:       marker.Key,
				VersionId: marker.VersionId,
			})
		}
		if len(deletion.Objects) > 0 {
			require.Empty(h.t,
				requireResult(h.s3.DeleteObjects(h.t.Context(), &s3.DeleteObjectsInput{
					Bucket: testBucket,
					Delete: &deletion,
				}))(h.t).Errors,
			)
		}
	}
}
