package main

import (
	"context"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/s3response"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

func (g *gateway) ListObjects(ctx context.Context, input *s3.ListObjectsInput) (s3response.ListObjectsResult, error) {
	page, err := g.index.ListObjects(ctx, &cellindexv1.ListObjectsRequest{
		Account: g.getAccount(ctx), Bucket: *input.Bucket, Prefix: aws.ToString(input.Prefix), Delimiter: aws.ToString(input.Delimiter),
		MaxKeys: input.MaxKeys, StartAfter: aws.ToString(input.Marker),
	})
	if err != nil {
		return s3response.ListObjectsResult{}, convertError(err)
	}
	return s3response.ListObjectsResult{
		Name: input.Bucket, Prefix: input.Prefix, Delimiter: input.Delimiter, MaxKeys: input.MaxKeys, Marker: input.Marker,
		Contents: convertObjects(page.Objects), CommonPrefixes: convertPrefixes(page.CommonPrefixes),
		IsTruncated: &page.IsTruncated, NextMarker: omitZero(page.NextMarker),
	}, nil
}

func (g *gateway) ListObjectsV2(ctx context.Context, input *s3.ListObjectsV2Input) (s3response.ListObjectsV2Result, error) {
	page, err := g.index.ListObjects(ctx, &cellindexv1.ListObjectsRequest{
		Account: g.getAccount(ctx), Bucket: *input.Bucket, Prefix: aws.ToString(input.Prefix), Delimiter: aws.ToString(input.Delimiter),
		MaxKeys: input.MaxKeys, StartAfter: aws.ToString(input.StartAfter), ContinuationToken: aws.ToString(input.ContinuationToken),
	})
	if err != nil {
		return s3response.ListObjectsV2Result{}, convertError(err)
	}
	return s3response.ListObjectsV2Result{
		Name: input.Bucket, Prefix: input.Prefix, Delimiter: input.Delimiter, MaxKeys: input.MaxKeys,
		StartAfter: input.StartAfter, ContinuationToken: input.ContinuationToken,
		Contents: convertObjects(page.Objects), CommonPrefixes: convertPrefixes(page.CommonPrefixes),
		KeyCount:    new(int32(len(page.Objects) + len(page.CommonPrefixes))),
		IsTruncated: &page.IsTruncated, NextContinuationToken: omitZero(page.NextContinuationToken),
	}, nil
}

func (g *gateway) ListObjectVersions(ctx context.Context, input *s3.ListObjectVersionsInput) (s3response.ListVersionsResult, error) {
	page, err := g.index.ListObjectVersions(ctx, &cellindexv1.ListObjectVersionsRequest{
		Account: g.getAccount(ctx), Bucket: *input.Bucket, Prefix: aws.ToString(input.Prefix), Delimiter: aws.ToString(input.Delimiter),
		MaxKeys: input.MaxKeys, KeyMarker: aws.ToString(input.KeyMarker), VersionIdMarker: aws.ToString(input.VersionIdMarker),
	})
	if err != nil {
		return s3response.ListVersionsResult{}, convertError(err)
	}
	result := s3response.ListVersionsResult{
		Name: input.Bucket, Prefix: input.Prefix, Delimiter: input.Delimiter, MaxKeys: input.MaxKeys,
		KeyMarker: input.KeyMarker, VersionIdMarker: input.VersionIdMarker, CommonPrefixes: convertPrefixes(page.CommonPrefixes),
		IsTruncated: &page.IsTruncated, NextKeyMarker: omitZero(page.NextKeyMarker), NextVersionIdMarker: omitZero(page.NextVersionIdMarker),
	}
	for _, version := range page.Versions {
		lastModified := convertTime(version.LastModifiedMs)
		if version.DeleteMarker {
			result.DeleteMarkers = append(result.DeleteMarkers, s3response.DeleteMarkerEntry{
				Key: &version.Key, VersionId: &version.VersionId, IsLatest: &version.IsLatest, LastModified: lastModified,
			})
			continue
		}
		result.Versions = append(result.Versions, s3response.ObjectVersion{
			Key: &version.Key, VersionId: &version.VersionId, IsLatest: &version.IsLatest, LastModified: lastModified,
			ETag: quoteETag(version.Etag), Size: &version.Size, StorageClass: convertStorageClass[types.ObjectVersionStorageClass](version.StorageClass),
		})
	}
	return result, nil
}

func convertObjects(summaries []*cellindexv1.ObjectSummary) (objects []s3response.Object) {
	for _, summary := range summaries {
		objects = append(objects, s3response.Object{
			Key: &summary.Key, ETag: quoteETag(summary.Etag), Size: &summary.Size, LastModified: convertTime(summary.LastModifiedMs),
			StorageClass: convertStorageClass[types.ObjectStorageClass](summary.StorageClass),
		})
	}
	return objects
}

func convertPrefixes(prefixes []string) (converted []types.CommonPrefix) {
	for _, prefix := range prefixes {
		converted = append(converted, types.CommonPrefix{Prefix: &prefix})
	}
	return converted
}
