package main

import (
	"cmp"
	"context"
	"encoding/xml"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// convertDeletion maps a time condition, which has whole seconds, to the milliseconds of
// the version that satisfies it. The index then checks that this version is still there.
func (g *gateway) convertDeletion(
	ctx context.Context, bucket string, object types.ObjectIdentifier,
) (*cellindexv1.ObjectIdentifier, error) {
	converted := &cellindexv1.ObjectIdentifier{
		Key: aws.ToString(object.Key), VersionId: aws.ToString(object.VersionId), IfMatchSize: object.Size,
	}
	if object.ETag != nil {
		converted.IfMatch = cmp.Or(*object.ETag, `""`)
	}
	if object.LastModifiedTime == nil {
		return converted, nil
	}
	converted.IfMatchLastModifiedMs = new(object.LastModifiedTime.UnixMilli())
	stored, err := callIndex(ctx, g.index.GetObject, &cellindexv1.GetObjectRequest{
		Account: g.getAccount(ctx), Bucket: bucket, Key: converted.Key, VersionId: converted.VersionId,
	})
	if cellindexv1.AsError(err).GetOutcome() == cellindexv1.Error_REJECTED {
		return converted, nil // The deletion meets the same state.
	}
	if err == nil && convertTime(stored.Object.LastModifiedMs).Unix() == object.LastModifiedTime.Unix() {
		converted.IfMatchLastModifiedMs = &stored.Object.LastModifiedMs
	}
	return converted, convertError(err)
}

// deleteObjects returns one result for each of objects. As in S3, only an ETag
// condition on the current version fails if there is nothing to delete.
func (g *gateway) deleteObjects(
	ctx context.Context, bucket string, objects ...types.ObjectIdentifier,
) ([]*cellindexv1.DeleteResult, error) {
	request := &cellindexv1.DeleteObjectsRequest{
		Account: g.getAccount(ctx), Bucket: bucket, BypassGovernance: bypassesGovernance(ctx),
	}
	for _, object := range objects {
		converted, err := g.convertDeletion(ctx, bucket, object)
		if err != nil {
			return nil, err
		}
		request.Objects = append(request.Objects, converted)
	}
	response, err := callIndex(ctx, g.index.DeleteObjects, request)
	for i, result := range response.GetResults() {
		reason := result.Error.GetReason()
		isAbsent := reason == cellindexv1.Error_NO_SUCH_KEY && objects[i].ETag == nil
		switch {
		case isAbsent && result.VersionId != "" && result.Error.DeleteMarker:
			result.Error = cellindexv1.Errorf(cellindexv1.Error_NOT_IMPLEMENTED,
				"version %q is a delete marker; delete it without a condition", result.VersionId)
		case isAbsent || reason == cellindexv1.Error_NO_SUCH_VERSION:
			result.Error = nil
		}
	}
	return response.GetResults(), convertError(err)
}

func (g *gateway) DeleteObject(ctx context.Context, input *s3.DeleteObjectInput) (*s3.DeleteObjectOutput, error) {
	results, err := g.deleteObjects(ctx, *input.Bucket, types.ObjectIdentifier{
		Key:              input.Key,
		VersionId:        input.VersionId,
		ETag:             omitZero(getConditions(ctx).ifMatch),
		Size:             input.IfMatchSize,
		LastModifiedTime: input.IfMatchLastModifiedTime,
	})
	if err != nil {
		return nil, err
	}
	result := results[0]
	if result.Error != nil {
		return nil, describeError(result.Error)
	}
	return &s3.DeleteObjectOutput{
		VersionId:    omitZero(cmp.Or(result.DeleteMarkerVersionId, result.VersionId)),
		DeleteMarker: omitZero(result.DeleteMarker),
	}, nil
}

func (g *gateway) DeleteObjects(
	ctx context.Context, input *s3.DeleteObjectsInput,
) (output s3response.DeleteResult, _ error) {
	var requested s3response.DeleteObjects
	if err := xml.Unmarshal(getConditions(ctx).deleteDocument, &requested); err != nil {
		return output, s3err.GetAPIError(s3err.ErrMalformedXML)
	}
	err := checkElements(getConditions(ctx).deleteDocument,
		"Quiet", "Object*", "Object/Key", "Object/VersionId", "Object/ETag", "Object/Size", "Object/LastModifiedTime")
	if err != nil {
		return output, err
	}
	for _, object := range requested.Objects {
		if object.VersionId != nil && *object.VersionId == "" {
			return output, newInvalidArgument("the VersionId of key %q is empty", aws.ToString(object.Key))
		}
	}
	results, err := g.deleteObjects(ctx, *input.Bucket, requested.Objects...)
	for _, result := range results {
		if result.Error != nil {
			failure := describeError(result.Error)
			output.Error = append(output.Error, types.Error{
				Key:       &result.Key,
				VersionId: omitZero(result.VersionId),
				Code:      &failure.Code,
				Message:   &failure.Description,
			})
			continue
		}
		output.Deleted = append(output.Deleted, types.DeletedObject{
			Key: &result.Key, VersionId: omitZero(result.VersionId),
			DeleteMarker: omitZero(result.DeleteMarker), DeleteMarkerVersionId: omitZero(result.DeleteMarkerVersionId),
		})
	}
	return output, err
}
