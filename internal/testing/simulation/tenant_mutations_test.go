package simulation

import (
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"slices"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
)

// mutatedKeyCount is small, so that most writes replace or follow an earlier one.
const mutatedKeyCount = 3

func formatKey(index int) string { return fmt.Sprintf("key-%03d", index) }

// mutateBucket makes a random write, and checks that no other key has changed.
func (t *tenant) mutateBucket(ctx context.Context, bucket *bucketHistory) (err error) {
	key, previous := formatKey(t.random.IntN(mutatedKeyCount)), bucket.getLatestState().versions
	located := slices.DeleteFunc(slices.Clone(previous), func(version *cellindexv1.ObjectVersion) bool {
		return version.Key != key || version.DeleteMarker
	})
	id, changedKeys := t.allocateID(), []string{key}
	switch choice := t.random.IntN(20); {
	case choice == 0:
		changedKeys, err = t.deleteAllVersions(ctx, bucket)
	case choice < 4:
		err = t.executeMutation(ctx, &cellindexv1.DeleteObjectRequest{
			Account: account, Bucket: bucket.name, RequestId: id, Key: key,
		})
	case choice < 9:
		err = t.uploadMultipartObject(ctx, bucket.name, key)
	case choice < 15 && len(located) > 0:
		version := chooseRandomElement(t.random, located)
		err = t.executeMutation(ctx, &cellindexv1.UpdateObjectLocationRequest{
			Account: account, Bucket: bucket.name, RequestId: id, Key: key, VersionId: version.VersionId,
			ExpectedLocation: listLocations(version)[0], Location: []byte(id),
		})
	default:
		err = t.executeMutation(ctx, &cellindexv1.PutObjectRequest{
			Account: account, Bucket: bucket.name, RequestId: id, Key: key, Size: 1, Etag: id, Location: []byte(id),
		})
	}
	if err := errors.Join(err, t.recordState(ctx, bucket, previous, changedKeys...)); err != nil {
		return fmt.Errorf("write to %s: %w", bucket.name, err)
	}
	return nil
}

// executeMutation requires a request ID in body, which makes its repetitions idempotent.
func (t *tenant) executeMutation(ctx context.Context, body cellindexv1.RequestBody) error {
	return retryCall(ctx, func() error {
		_, err := sendWholeRequest(ctx, t.client, body.Envelope())
		return err
	})
}

// sendWholeRequest also returns the error of a DeleteObjects entry whose partition has not answered.
func sendWholeRequest(
	ctx context.Context, sender *client.Client, request *cellindexv1.Request,
) (*cellindexv1.Response, error) {
	response, err := sender.Do(ctx, request)
	for _, result := range response.GetDeleteObjects().GetResults() {
		if result.Error != nil && result.Error.Outcome != cellindexv1.Error_REJECTED {
			return nil, result.Error
		}
	}
	return response, err
}

func (t *tenant) deleteAllVersions(ctx context.Context, bucket *bucketHistory) (deletedKeys []string, _ error) {
	request := &cellindexv1.DeleteObjectsRequest{Account: account, Bucket: bucket.name, RequestId: t.allocateID()}
	for _, version := range bucket.getLatestState().versions {
		deletedKeys = append(deletedKeys, version.Key)
		request.Objects = append(request.Objects,
			&cellindexv1.ObjectIdentifier{Key: version.Key, VersionId: version.VersionId})
	}
	if len(deletedKeys) == 0 {
		return nil, nil
	}
	return deletedKeys, t.executeMutation(ctx, request)
}

func (t *tenant) uploadMultipartObject(ctx context.Context, bucket, key string) error {
	creation := &cellindexv1.CreateMultipartUploadRequest{
		Account: account, Bucket: bucket, RequestId: t.allocateID(), Key: key,
	}
	var created *cellindexv1.CreateMultipartUploadResponse
	err := retryCall(ctx, func() (err error) {
		created, err = t.client.CreateMultipartUpload(ctx, creation)
		return err
	})
	if err != nil {
		return err
	}
	location := []byte(t.allocateID())
	etag := fmt.Sprintf("%x", md5.Sum(location))
	err = t.executeMutation(ctx, &cellindexv1.UploadPartRequest{
		Account: account, Bucket: bucket, RequestId: t.allocateID(), Key: key, UploadId: created.UploadId,
		PartNumber: 1, Size: 1, Etag: etag, Location: location,
	})
	if err != nil {
		return err
	}
	return t.executeMutation(ctx, &cellindexv1.CompleteMultipartUploadRequest{
		Account: account, Bucket: bucket, RequestId: t.allocateID(), Key: key, UploadId: created.UploadId,
		Parts: []*cellindexv1.CompletedPart{{PartNumber: 1, Etag: etag}},
	})
}
