package main

import (
	"context"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/s3response"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// errUnsupportedCondition keeps a deletion from ignoring a size or time condition.
var errUnsupportedCondition = convertError(cellindexv1.NewError(cellindexv1.Error_NOT_IMPLEMENTED,
	"a deletion can be conditional on the ETag, but not on the size or modification time"))

func (g *gateway) DeleteObject(ctx context.Context, input *s3.DeleteObjectInput) (*s3.DeleteObjectOutput, error) {
	if input.IfMatchSize != nil || input.IfMatchLastModifiedTime != nil {
		return nil, errUnsupportedCondition
	}
	response, err := g.index.DeleteObject(ctx, &cellindexv1.DeleteObjectRequest{
		Account: g.getAccount(ctx), Bucket: *input.Bucket, Key: *input.Key,
		VersionId: aws.ToString(input.VersionId), IfMatch: aws.ToString(input.IfMatch),
	})
	return &s3.DeleteObjectOutput{VersionId: omitZero(response.GetVersionId()), DeleteMarker: omitZero(response.GetDeleteMarker())}, convertError(err)
}

func (g *gateway) DeleteObjects(ctx context.Context, input *s3.DeleteObjectsInput) (output s3response.DeleteResult, err error) {
	request := &cellindexv1.DeleteObjectsRequest{Account: g.getAccount(ctx), Bucket: *input.Bucket}
	for _, object := range input.Delete.Objects {
		if object.Size != nil || object.LastModifiedTime != nil {
			return output, errUnsupportedCondition
		}
		request.Objects = append(request.Objects, &cellindexv1.ObjectIdentifier{
			Key: aws.ToString(object.Key), VersionId: aws.ToString(object.VersionId), IfMatch: aws.ToString(object.ETag),
		})
	}
	response, err := g.index.DeleteObjects(ctx, request)
	for _, result := range response.GetResults() {
		if result.Error != nil {
			failure := describeError(result.Error)
			output.Error = append(output.Error, types.Error{
				Key: &result.Key, VersionId: omitZero(result.VersionId), Code: &failure.Code, Message: &failure.Description,
			})
			continue
		}
		output.Deleted = append(output.Deleted, types.DeletedObject{
			Key: &result.Key, VersionId: omitZero(result.VersionId),
			DeleteMarker: omitZero(result.DeleteMarker), DeleteMarkerVersionId: omitZero(result.DeleteMarkerVersionId),
		})
	}
	return output, convertError(err)
}
