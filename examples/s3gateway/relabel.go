package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"strings"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// relabelBucket makes each key of the bucket at address the owner of the blobs that its versions reference.
// It is idempotent, and must not run beside the collector.
func (g *gateway) relabelBucket(ctx context.Context, address string) error {
	account, bucket, hasBucket := strings.Cut(address, "/")
	if !hasBucket {
		return errors.New("expected ACCOUNT/BUCKET")
	}
	current, err := g.index.GetBucket(ctx, &cellindexv1.GetBucketRequest{Account: account, Bucket: bucket})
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
			if err := g.relabelVersion(ctx, relabelled, version.VersionId); err != nil {
				return fmt.Errorf("version %q of key %q: %w", version.VersionId, version.Key, err)
			}
		}
		if !page.IsTruncated {
			return nil
		}
		request.KeyMarker, request.VersionIdMarker = page.NextKeyMarker, page.NextVersionIdMarker
	}
}

func (g *gateway) relabelVersion(ctx context.Context, relabelled label, versionID string) error {
	request := &cellindexv1.GetObjectRequest{
		Account: relabelled.Account, Bucket: relabelled.Bucket, Key: relabelled.Key, VersionId: versionID,
	}
	for {
		response, err := g.index.GetObject(ctx, request)
		if err != nil {
			return err
		}
		location := response.Object.Location
		if len(response.Parts) > 0 {
			location = response.Parts[0].Location
		}
		if len(location) > 0 {
			if err := g.blobs.relabelBlob(string(location), relabelled); err != nil {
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
func (s blobStore) relabelBlob(location string, relabelled label) error {
	err := s.statBlob(location)
	if errors.Is(err, errForeignLocation) || errors.Is(err, fs.ErrNotExist) {
		slog.Warn("a location is not in --data-dir", "key", relabelled.Key, "location", location)
		return nil
	}
	if err != nil {
		return err
	}
	stored, err := s.readLabel(ownersDirectory, location)
	if err == nil && stored.owner == relabelled.owner && stored.BucketID == relabelled.BucketID {
		return nil
	}
	return s.replaceLabel(ownersDirectory, location, relabelled)
}
