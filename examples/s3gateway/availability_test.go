package main

import (
	"context"
	"encoding/json"
	"net/http"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestLostCellHoldsAtMostHalfOfTheConnections(t *testing.T) {
	const connectionLimit, requestCount = 40, 36
	h := newHarness(t)
	h.connectionLimit = connectionLimit
	h.startRegion()
	h.startGateway()
	for _, node := range h.region.Nodes {
		require.NoError(t, syscall.Kill(node.PID, syscall.SIGSTOP))
		defer func() { assert.NoError(t, syscall.Kill(node.PID, syscall.SIGCONT)) }()
	}
	// An unused connection would delay the gateway's shutdown.
	httpClient := &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
	var requests sync.WaitGroup
	defer requests.Wait()
	ctx, cancel := context.WithTimeout(t.Context(), callTimeout)
	defer cancel()
	sender, codes := h.newS3Client("ACME", "acme-secret"), make(chan string, requestCount)
	for range requestCount {
		requests.Go(func() {
			codes <- getErrorCode(sender.GetObject(ctx, &s3.GetObjectInput{Bucket: testBucket, Key: new("k")},
				func(o *s3.Options) { o.RetryMaxAttempts, o.HTTPClient = 1, httpClient }))
		})
	}
	for range requestCount - connectionLimit/2 {
		require.Equal(t, "ServiceUnavailable", <-codes)
	}
	require.NoError(t, ctx.Err(), "the refusals took callTimeout")
}

func TestKeyOfASplitBucketNeedsNoOtherPartition(t *testing.T) {
	h := newHarness(t)
	h.nodeCount = 6 // The two cells share no node.
	h.startRegion()
	h.startGateway()
	requireResult(h.s3.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: testBucket}))(t)
	h.runCLI("bucket", "split", testAccount+"/"+*testBucket, "--at", "m")
	requireResult(h.putObject("z", "old", s3.PutObjectInput{}))(t)
	requireResult(h.s3.PutBucketLifecycleConfiguration(t.Context(), &s3.PutBucketLifecycleConfigurationInput{
		Bucket: testBucket,
		LifecycleConfiguration: &types.BucketLifecycleConfiguration{Rules: []types.LifecycleRule{{
			Status: types.ExpirationStatusEnabled, Filter: &types.LifecycleRuleFilter{},
			Expiration: &types.LifecycleExpiration{Days: new(int32(3))},
		}}},
	}))(t)
	_, leader, followers := h.findReplicas()
	for _, node := range append(followers, leader) {
		h.killNode(node)
	}

	ctx, cancel := context.WithTimeout(t.Context(), callTimeout)
	defer cancel()
	head := requireResult(h.s3.HeadObject(ctx, &s3.HeadObjectInput{Bucket: testBucket, Key: new("z")}))(t)
	require.NotNil(t, head.Expiration)
	put := requireResult(h.s3.PutObject(ctx, &s3.PutObjectInput{Bucket: testBucket, Key: new("z")}))(t)
	require.NotNil(t, put.Expiration)
}

// sumAppliedIndexes returns the sum over the leaders of the data cells.
func (h *harness) sumAppliedIndexes() (sum uint64) {
	var status struct {
		Cells []struct {
			Replicas []struct {
				State        string
				AppliedIndex uint64 `json:",string"`
			}
		}
	}
	require.NoError(h.t, json.Unmarshal(h.runCLI("status"), &status))
	for _, cell := range status.Cells {
		for _, replica := range cell.Replicas {
			if replica.State == "leader" {
				sum += replica.AppliedIndex
			}
		}
	}
	require.NotZero(h.t, sum)
	return sum
}

func TestGetCommitsNoLogEntry(t *testing.T) {
	const readCount = 80
	h := startHarness(t)
	requireResult(h.putObject("k", "abc", s3.PutObjectInput{}))(t)
	previousSum := h.sumAppliedIndexes()
	for range readCount {
		time.Sleep(25 * time.Millisecond) // A cell logs its time again after 20 ms.
		require.Equal(t, "abc", requireResult(h.readObject("k", s3.GetObjectInput{}))(t))
	}
	// The cells also commit a few entries of their own.
	require.Less(t, h.sumAppliedIndexes(), previousSum+readCount/3)
}
