package faults

import (
	"context"
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/internal/testing/devcluster"
	"github.com/vokara/cellindex/internal/testing/devcluster/devtest"
)

func TestCheckThenActRacesHaveOneWinnerAcrossFailovers(t *testing.T) {
	t.Parallel()
	region := devtest.Start(t, devcluster.Config{Layout: devcluster.Layout{CellCount: 1}})
	r := racers{region.NewClient(), region.NewClient()}

	racing, stopRacing := context.WithCancel(t.Context())
	defer stopRacing()
	var races errgroup.Group
	for worker := range 4 {
		races.Go(func() (err error) {
			for round := 0; err == nil && racing.Err() == nil; round++ {
				err = r.runRound(t.Context(), "acme", fmt.Sprintf("race-%d-%d", worker, round))
			}
			return err
		})
	}
	for range 3 {
		leader := findVoters(region, faultedCell)[0]
		leader.Kill()
		region.WaitForCell(faultedCell)
		require.NoError(t, leader.Start())
		region.WaitUntil(devcluster.IsFullyReplicated)
	}
	stopRacing()
	require.NoError(t, races.Wait())
}

type racers [2]*client.Client

func (r racers) runRound(ctx context.Context, account, bucket string) error {
	create := &cellindexv1.CreateBucketRequest{Account: account, Bucket: bucket}
	if err := r.checkOneWinner(ctx, create, create.CloneVT()); err != nil {
		return err
	}
	putIfAbsent := &cellindexv1.PutObjectRequest{
		Account: account, Bucket: bucket, Key: "key", Etag: "etag", IfNoneMatch: "*",
	}
	if err := r.checkOneWinner(ctx, putIfAbsent, putIfAbsent.CloneVT()); err != nil {
		return err
	}
	if err := r.raceCompletionWithAbort(ctx, account, bucket); err != nil {
		return err
	}
	remove := &cellindexv1.DeleteObjectRequest{Account: account, Bucket: bucket, Key: "key", IfMatch: "*"}
	if err := r.checkOneWinner(ctx, remove, remove.CloneVT()); err != nil {
		return err
	}
	return r.checkOneWinner(ctx, putIfAbsent, &cellindexv1.DeleteBucketRequest{Account: account, Bucket: bucket})
}

func (r racers) raceCompletionWithAbort(ctx context.Context, account, bucket string) error {
	const partETag = "0cc175b9c0f1b6a831c399e269772661"
	upload, err := r[0].CreateMultipartUpload(ctx, &cellindexv1.CreateMultipartUploadRequest{
		Account: account, Bucket: bucket, Key: "key",
	})
	if err != nil {
		return err
	}
	_, err = r[0].UploadPart(ctx, &cellindexv1.UploadPartRequest{
		Account:    account,
		Bucket:     bucket,
		Key:        "key",
		UploadId:   upload.UploadId,
		PartNumber: 1,
		Size:       1,
		Etag:       partETag,
		Location:   []byte(bucket),
	})
	if err != nil {
		return err
	}
	return r.checkOneWinner(ctx,
		&cellindexv1.AbortMultipartUploadRequest{
			Account: account, Bucket: bucket, Key: "key", UploadId: upload.UploadId,
		},
		&cellindexv1.CompleteMultipartUploadRequest{
			Account:  account,
			Bucket:   bucket,
			Key:      "key",
			UploadId: upload.UploadId,
			Parts:    []*cellindexv1.CompletedPart{{PartNumber: 1, Etag: partETag}},
		})
}

// checkOneWinner sends two requests that exclude each other at the same time.
func (r racers) checkOneWinner(ctx context.Context, first, second cellindexv1.RequestBody) error {
	var errs [2]error
	var calls sync.WaitGroup
	for i, request := range []cellindexv1.RequestBody{first, second} {
		calls.Go(func() { _, errs[i] = r[i].Do(ctx, request.Envelope()) })
	}
	calls.Wait()
	for i, err := range errs {
		if err == nil && cellindexv1.AsError(errs[1-i]).GetOutcome() == cellindexv1.Error_REJECTED {
			return nil
		}
	}
	return fmt.Errorf("{%v} and {%v} returned %v, expected one success and one rejection",
		first.Envelope(), second.Envelope(), errs)
}
