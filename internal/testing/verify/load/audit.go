package load

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/testing/verify/history"
)

// audit reads everything that the run left in the bucket. It fails, and is
// repeated, if a write with an unknown outcome commits meanwhile.
func (b *bucket) audit(ctx context.Context) error {
	if err := b.collectGarbage(ctx); err != nil {
		return err
	}
	b.result.AuditTime = b.recorder.readClock()
	usageRequest := &cellindexv1.GetBucketUsageRequest{Account: b.account, Bucket: b.name}
	before, err := b.executeRequest(ctx, usageRequest)
	b.result.Cell = b.recorder.config.Clients[0].Locate(b.account, b.name).String()
	if errors.Is(err, cellindexv1.Error_NO_SUCH_BUCKET) {
		b.result.Usage = &history.Usage{} // The check reports every write as lost.
		return nil
	}
	if err := cmp.Or(err, b.auditVersions(ctx), b.auditUploads(ctx)); err != nil {
		return err
	}
	after, err := b.executeRequest(ctx, usageRequest)
	if err != nil || b.isShared {
		return err
	}
	if !before.EqualVT(after) {
		return fmt.Errorf("usage changed from %v to %v during the audit", before, after)
	}
	usage := after.GetGetBucketUsage()
	b.result.Usage = &history.Usage{
		ObjectCount:            usage.ObjectCount,
		NoncurrentVersionCount: usage.NoncurrentVersionCount,
		DeleteMarkerCount:      usage.DeleteMarkerCount,
		PartCount:              usage.PartCount,
		GarbageRecordCount:     usage.GarbageRecordCount,
	}
	return nil
}

func (b *bucket) auditVersions(ctx context.Context) error {
	b.result.Versions = nil
	request := &cellindexv1.ListObjectVersionsRequest{Account: b.account, Bucket: b.name, Prefix: b.getPrefix()}
	for isTruncated := true; isTruncated; {
		response, err := b.executeRequest(ctx, request)
		if err != nil {
			return err
		}
		page := response.GetListObjectVersions()
		versions := make([]history.Version, len(page.Versions))
		var group errgroup.Group
		for i, listed := range page.Versions {
			versions[i] = history.Version{
				Key:            listed.Key,
				VersionID:      listed.VersionId,
				ETag:           listed.Etag,
				IsLatest:       listed.IsLatest,
				IsDeleteMarker: listed.DeleteMarker,
			}
			if !listed.DeleteMarker {
				group.Go(func() error { return b.readLocations(ctx, &versions[i]) })
			}
		}
		if err := group.Wait(); err != nil {
			return err
		}
		b.result.Versions = append(b.result.Versions, versions...)
		isTruncated = page.IsTruncated
		request.KeyMarker = page.NextKeyMarker
		request.VersionIdMarker = page.NextVersionIdMarker
	}
	return nil
}

func (b *bucket) readLocations(ctx context.Context, version *history.Version) error {
	response, err := b.executeRequest(ctx, &cellindexv1.GetObjectRequest{
		Account:   b.account,
		Bucket:    b.name,
		Key:       version.Key,
		VersionId: version.VersionID,
		Range:     &cellindexv1.ByteRange{},
	})
	version.Locations = listLocations(response.GetGetObject().GetParts())
	if version.Locations == nil {
		version.Locations = []string{string(response.GetGetObject().GetObject().GetLocation())}
	}
	return err
}

func listLocations(parts []*cellindexv1.Part) (locations []string) {
	for _, part := range parts {
		locations = append(locations, string(part.Location))
	}
	return locations
}

func (b *bucket) auditUploads(ctx context.Context) error {
	b.result.OpenPartLocations = nil
	request := &cellindexv1.ListMultipartUploadsRequest{Account: b.account, Bucket: b.name, Prefix: b.getPrefix()}
	for isTruncated := true; isTruncated; {
		response, err := b.executeRequest(ctx, request)
		if err != nil {
			return err
		}
		page := response.GetListMultipartUploads()
		for _, upload := range page.Uploads {
			parts, err := b.executeRequest(ctx, &cellindexv1.ListPartsRequest{
				Account: b.account, Bucket: b.name, Key: upload.Key, UploadId: upload.UploadId,
			})
			if err != nil {
				return err
			}
			locations := listLocations(parts.GetListParts().Parts)
			b.result.OpenPartLocations = append(b.result.OpenPartLocations, locations...)
		}
		isTruncated = page.IsTruncated
		request.KeyMarker = page.NextKeyMarker
		request.UploadIdMarker = page.NextUploadIdMarker
	}
	return nil
}
