package main

import (
	"context"
	"encoding/xml"
	"net/http"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// These name the documents in a bucket's configuration. Each holds the XML that S3 returns for it.
const tagsDocument, lifecycleDocument = "s3.tags", "s3.lifecycle"

// putDocument removes the document if encoded is empty.
func (g *gateway) putDocument(ctx context.Context, bucket, name string, encoded []byte) error {
	_, err := callIndex(ctx, g.index.PutBucketConfiguration, &cellindexv1.PutBucketConfigurationRequest{
		Account: g.getAccount(ctx), Bucket: bucket, Name: name, Value: encoded,
	})
	return convertError(err)
}

// serveDocument makes a document the body of the response, or fails with absenceCode.
func (g *gateway) serveDocument(ctx context.Context, bucket, name, absenceCode string) error {
	response, err := callIndex(ctx, g.index.GetBucketConfiguration,
		&cellindexv1.GetBucketConfigurationRequest{Account: g.getAccount(ctx), Bucket: bucket, Name: name})
	if err != nil {
		return convertError(err)
	}
	if len(response.Value) == 0 {
		return newS3Error(absenceCode, http.StatusNotFound, "bucket %q has no such configuration", bucket)
	}
	replaceBody(ctx, response.Value)
	return nil
}

func (g *gateway) GetBucketTagging(ctx context.Context, bucket string) (map[string]string, error) {
	return nil, g.serveDocument(ctx, bucket, tagsDocument, "NoSuchTagSet")
}

func (g *gateway) PutBucketTagging(ctx context.Context, bucket string, tags map[string]string) error {
	if err := checkElements(getExchange(ctx).Request.Body(), taggingElements...); err != nil {
		return err
	}
	if len(tags) == 0 {
		return g.DeleteBucketTagging(ctx, bucket)
	}
	encoded, err := xml.Marshal(newTaggingDocument(convertTags(tags)))
	if err != nil {
		return err
	}
	return g.putDocument(ctx, bucket, tagsDocument, encoded)
}

func (g *gateway) DeleteBucketTagging(ctx context.Context, bucket string) error {
	return g.putDocument(ctx, bucket, tagsDocument, nil)
}
