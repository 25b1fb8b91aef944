package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"strings"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// relabelBucket adds each key of the bucket at address to the owners of the blobs that its versions reference.
// It is idempotent, and must not run beside the collector.
func (g *gateway) relabelBucket(ctx context.Context, address string) error {
	account, bucket, hasBucket := strings.Cut(address, "/")
	if !hasBucket {
		return errors.New("expected ACCOUNT/BUCKET")
	}
	return g.visitLocations(ctx, account, bucket, func(location string, added label) error {
		return g.relabelBlob(ctx, location, added)
	})
}

// locationVisitor receives a location, and a label for the key that references it.
type locationVisitor func(location string, referrer label) error

// visitLocations calls visit for each location of each version of a bucket.
func (g *gateway) visitLocations(ctx context.Context, account, bucket string, visit locationVisitor) error {
	current, err := callPaced(ctx, g.index.GetBucket, &cellindexv1.GetBucketRequest{Account: account, Bucket: bucket})
	if err != nil {
		return err
	}
	relabelled := newLabel(owner{Account: account, Bucket: bucket}, current)
	if err := g.blobs.registerBucket(relabelled); err != nil {
		return err
	}
	for request := (&cellindexv1.ListObjectVersionsRequest{Account: account, Bucket: bucket}); ; {
		page, err := callPaced(ctx, g.index.ListObjectVersions, request)
		if err != nil {
			return err
		}
		for _, version := range page.Versions {
			if version.DeleteMarker {
				continue
			}
			relabelled.Key = version.Key
			if err := g.visitVersion(ctx, relabelled, version.VersionId, visit); err != nil {
				return fmt.Errorf("version %q of key %q: %w", version.VersionId, version.Key, err)
			}
		}
		if !page.IsTruncated {
			return nil
		}
		request.KeyMarker, request.VersionIdMarker = page.NextKeyMarker, page.NextVersionIdMarker
	}
}

// deletionReasons mean that a listed version is gone.
var deletionReasons = []cellindexv1.Error_Reason{
	cellindexv1.Error_NO_SUCH_KEY, cellindexv1.Error_NO_SUCH_VERSION, cellindexv1.Error_METHOD_NOT_ALLOWED,
}

func (g *gateway) visitVersion(ctx context.Context, relabelled label, versionID string, visit locationVisitor) error {
	request := &cellindexv1.GetObjectRequest{
		Account: relabelled.Account, Bucket: relabelled.Bucket, Key: relabelled.Key, VersionId: versionID,
	}
	for {
		response, err := callPaced(ctx, g.index.GetObject, request)
		if slices.Contains(deletionReasons, cellindexv1.AsError(err).GetReason()) {
			return nil
		}
		if err != nil {
			return err
		}
		location := response.Object.Location
		if len(response.Parts) > 0 {
			location = response.Parts[0].Location
		}
		if len(location) > 0 {
			if err := visit(string(location), relabelled); err != nil {
				return err
			}
		}
		if request.PartNumber == response.Object.PartCount {
			return nil
		}
		request.PartNumber++
	}
}

// relabelBlob skips a location that is not in the store, whose download fails in any case.
func (g *gateway) relabelBlob(ctx context.Context, location string, added label) error {
	err := g.blobs.statBlob(location)
	if errors.Is(err, errForeignLocation) || errors.Is(err, fs.ErrNotExist) {
		slog.Warn("a location is not in --data-dir", "key", added.Key, "location", location)
		return nil
	}
	if err != nil {
		return err
	}
	owners, err := g.blobs.readOwners(location)
	if err != nil || slices.ContainsFunc(owners, added.hasSameOwner) {
		return err
	}
	// The label of an older blob must stay open to the owners that labelOlderBlobs has yet to find.
	added.IsInferred = isOlderBlob(owners)
	kept := []label{added}
	for _, earlier := range owners {
		if isLost, err := g.hasLostReference(ctx, location, earlier); err != nil {
			return err
		} else if !isLost && earlier.owner != added.owner {
			kept = append(kept, earlier)
		}
	}
	return g.blobs.replaceLabel(ownersDirectory, location, joinOwners(kept))
}

func (l label) hasSameOwner(other label) bool {
	return l.owner == other.owner && l.BucketID == other.BucketID
}

// hasLostReference reports whether the index will never release location for earlier, as after a recovery.
func (g *gateway) hasLostReference(ctx context.Context, location string, earlier label) (bool, error) {
	// An import under the bucket's own name changes its ID, and keeps its labels.
	current, err := callPaced(ctx, g.index.GetBucket, &cellindexv1.GetBucketRequest{
		Account: earlier.Account, Bucket: earlier.Bucket, Key: earlier.Key, OmitSpanTime: true,
	})
	if err == nil {
		earlier.BucketID = current.Bucket.BucketId
	} else if !errors.Is(err, cellindexv1.Error_NO_SUCH_BUCKET) {
		return false, err
	}
	response, err := callPaced(ctx, g.index.ResolveLocation, earlier.newResolveRequest(location))
	switch {
	case errors.Is(err, cellindexv1.Error_NO_SUCH_BUCKET):
		return current == nil, nil
	case cellindexv1.AsError(err).GetOutcome() == cellindexv1.Error_REJECTED &&
		!errors.Is(err, cellindexv1.Error_RATE_LIMITED):
		return false, nil // As in a standby. Missing evidence keeps the owner.
	}
	return response.GetState() == cellindexv1.ResolveLocationResponse_UNREFERENCED, err
}
