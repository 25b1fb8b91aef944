package changes

import (
	"context"
	"fmt"
	"math/rand/v2"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// writer makes every kind of change, and ignores failures: the export decides what has happened.
type writer struct {
	*Load
	name          string
	random        *rand.Rand
	locationCount int
}

func (w *writer) allocateLocation() []byte {
	w.locationCount++
	return fmt.Append(nil, "changes-", w.name, "-", w.locationCount)
}

func (w *writer) mutateBucket(ctx context.Context) {
	key := ChooseKey(w.random)
	var body cellindexv1.RequestBody
	switch choice := w.random.IntN(64); {
	case choice == 0:
		body = &cellindexv1.PutBucketVersioningRequest{Account: Account, Bucket: Bucket, Enabled: w.random.IntN(2) == 0}
	case choice < 8:
		body = &cellindexv1.DeleteObjectRequest{Account: Account, Bucket: Bucket, Key: key}
	case choice < 14:
		body = &cellindexv1.PutObjectTaggingRequest{
			Account: Account, Bucket: Bucket, Key: key,
			Tags: []*cellindexv1.Tag{{Key: w.name, Value: fmt.Sprint(choice)}},
		}
	case choice < 24:
		body = w.prepareDeletion(ctx, key)
	case choice < 29:
		body = w.prepareRelocation(ctx, key)
	case choice < 34:
		body = w.prepareCompletion(ctx, key)
	default:
		w.putObject(ctx, key)
		return
	}
	_, _ = w.Client.Do(ctx, body.Envelope())
}

func (w *writer) putObject(ctx context.Context, key string) {
	request := &cellindexv1.PutObjectRequest{
		Account: Account, Bucket: Bucket, Key: key, Location: w.allocateLocation(),
		UserMetadata: map[string]string{"writer": w.name},
	}
	if _, err := w.Client.PutObject(ctx, request); err == nil {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.acknowledgedLocations = append(w.acknowledgedLocations, string(request.Location))
	}
}

// prepareDeletion removes some versions of key and of the keys after it.
func (w *writer) prepareDeletion(ctx context.Context, key string) cellindexv1.RequestBody {
	page, _ := w.Client.ListObjectVersions(ctx, &cellindexv1.ListObjectVersionsRequest{
		Account: Account, Bucket: Bucket, KeyMarker: key, MaxKeys: new(int32(8)),
	})
	request := &cellindexv1.DeleteObjectsRequest{
		Account: Account, Bucket: Bucket, Objects: []*cellindexv1.ObjectIdentifier{{Key: key, VersionId: "null"}},
	}
	for _, listed := range page.GetVersions() {
		if w.random.IntN(2) == 0 {
			request.Objects = append(request.Objects,
				&cellindexv1.ObjectIdentifier{Key: listed.Key, VersionId: listed.VersionId})
		}
	}
	return request
}

func (w *writer) prepareRelocation(ctx context.Context, key string) cellindexv1.RequestBody {
	current, _ := w.Client.GetObject(ctx,
		&cellindexv1.GetObjectRequest{Account: Account, Bucket: Bucket, Key: key, PartNumber: 1})
	request := &cellindexv1.UpdateObjectLocationRequest{
		Account: Account, Bucket: Bucket, Key: key,
		ExpectedLocation: current.GetObject().GetLocation(), Location: w.allocateLocation(),
	}
	if parts := current.GetParts(); len(parts) > 0 {
		request.ExpectedLocation = parts[0].Location
	}
	return request
}

func (w *writer) prepareCompletion(ctx context.Context, key string) cellindexv1.RequestBody {
	const etag = "0123456789abcdef0123456789abcdef"
	upload, _ := w.Client.CreateMultipartUpload(ctx,
		&cellindexv1.CreateMultipartUploadRequest{Account: Account, Bucket: Bucket, Key: key})
	_, _ = w.Client.UploadPart(ctx, &cellindexv1.UploadPartRequest{
		Account: Account, Bucket: Bucket, Key: key, UploadId: upload.GetUploadId(),
		PartNumber: 1, Size: 1, Etag: etag, Location: w.allocateLocation(),
	})
	return &cellindexv1.CompleteMultipartUploadRequest{
		Account: Account, Bucket: Bucket, Key: key, UploadId: upload.GetUploadId(),
		Parts: []*cellindexv1.CompletedPart{{PartNumber: 1, Etag: etag}},
	}
}
