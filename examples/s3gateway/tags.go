package main

import (
	"context"

	"github.com/versity/versitygw/s3response"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

var taggingElements = []string{"TagSet/Tag*", "TagSet/Tag/Key", "TagSet/Tag/Value"}

func (g *gateway) GetObjectTagging(ctx context.Context, bucket, key, versionID string) (map[string]string, error) {
	response, err := callIndex(ctx, g.index.GetObjectTagging, &cellindexv1.GetObjectTaggingRequest{
		Account: g.getAccount(ctx), Bucket: bucket, Key: key, VersionId: versionID,
	})
	if err != nil {
		return nil, convertError(err)
	}
	// A map would lose the order of the tags.
	return nil, replaceDocument(ctx, newTaggingDocument(response.Tags))
}

func newTaggingDocument(tags []*cellindexv1.Tag) (document s3response.Tagging) {
	for _, tag := range tags {
		document.TagSet.Tags = append(document.TagSet.Tags, s3response.Tag{Key: tag.Key, Value: tag.Value})
	}
	return document
}

func (g *gateway) PutObjectTagging(ctx context.Context, bucket, key, versionID string, tags map[string]string) error {
	if err := checkElements(getExchange(ctx).Request.Body(), taggingElements...); err != nil {
		return err
	}
	_, err := callIndex(ctx, g.index.PutObjectTagging, &cellindexv1.PutObjectTaggingRequest{
		Account: g.getAccount(ctx), Bucket: bucket, Key: key, VersionId: versionID, Tags: convertTags(tags),
	})
	return convertError(err)
}

func (g *gateway) DeleteObjectTagging(ctx context.Context, bucket, key, versionID string) error {
	return g.PutObjectTagging(ctx, bucket, key, versionID, nil)
}
