package main

import (
	"cmp"
	"context"
	"encoding/xml"
	"net/http"
	"slices"
	"strconv"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3response"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

const maxListedPartCount = 1000

// attributesDocument replaces that of versitygw, which omits zero values and repeats headers.
type attributesDocument struct {
	XMLName      xml.Name `xml:"GetObjectAttributesResponse"`
	Namespace    string   `xml:"xmlns,attr"`
	ETag         *string
	ObjectParts  *partsDocument
	StorageClass *string
	ObjectSize   *int64
}

type partsDocument struct {
	PartsCount, PartNumberMarker, NextPartNumberMarker, MaxParts int32
	IsTruncated                                                  bool
	Part                                                         []types.ObjectPart
}

func (g *gateway) GetObjectAttributes(
	ctx context.Context, input *s3.GetObjectAttributesInput,
) (s3response.GetObjectAttributesResponse, error) {
	selected, headers, err := g.selectContent(ctx,
		&s3.GetObjectInput{Bucket: input.Bucket, Key: input.Key, VersionId: input.VersionId})
	output := s3response.GetObjectAttributesResponse{VersionId: headers.VersionId, DeleteMarker: headers.DeleteMarker}
	if err != nil {
		return output, err
	}
	getExchange(ctx).Response.Header.Set("Last-Modified", selected.getHTTPTime().Format(http.TimeFormat))
	document := attributesDocument{Namespace: s3Namespace}
	for _, attribute := range input.ObjectAttributes {
		switch {
		case attribute == types.ObjectAttributesEtag:
			document.ETag = new(utils.TrimQuotes(selected.Etag))
		case attribute == types.ObjectAttributesObjectSize:
			document.ObjectSize = &selected.Size
		case attribute == types.ObjectAttributesStorageClass:
			document.StorageClass = new(cmp.Or(selected.SystemMetadata.GetStorageClass(), defaultStorageClass))
		case attribute == types.ObjectAttributesObjectParts && selected.PartCount > 0:
			if document.ObjectParts, err = g.describeParts(ctx, selected.objectVersion, input); err != nil {
				return output, err
			}
		}
	}
	return output, replaceDocument(ctx, document)
}

func (g *gateway) describeParts(
	ctx context.Context, version objectVersion, input *s3.GetObjectAttributesInput,
) (*partsDocument, error) {
	marker, err := strconv.ParseUint(cmp.Or(aws.ToString(input.PartNumberMarker), "0"), 10, 31)
	if err != nil || input.MaxParts == nil {
		return nil, newInvalidArgument("x-amz-part-number-marker and x-amz-max-parts must be non-negative integers")
	}
	parts, err := g.fetchAllParts(ctx, version)
	if err != nil {
		return nil, err
	}
	document := &partsDocument{
		PartsCount:       version.PartCount,
		PartNumberMarker: int32(marker),
		MaxParts:         min(*input.MaxParts, maxListedPartCount),
	}
	parts = slices.DeleteFunc(parts, func(part *cellindexv1.Part) bool { return part.PartNumber <= int32(marker) })
	document.IsTruncated = len(parts) > int(document.MaxParts)
	for _, part := range parts[:min(len(parts), int(document.MaxParts))] {
		document.Part = append(document.Part, types.ObjectPart{PartNumber: &part.PartNumber, Size: &part.Size})
		document.NextPartNumberMarker = part.PartNumber
	}
	return document, nil
}

// fetchAllParts adds to the result of fetchParts an empty last part, which overlaps no range.
func (g *gateway) fetchAllParts(ctx context.Context, version objectVersion) ([]*cellindexv1.Part, error) {
	parts, err := g.fetchParts(ctx, version, 0, version.Size)
	if err != nil || len(parts) == int(version.PartCount) {
		return parts, err
	}
	response, err := callIndex(ctx, g.index.GetObject, &cellindexv1.GetObjectRequest{
		Account: g.getAccount(ctx), Bucket: version.bucket, Key: version.Key, VersionId: version.VersionId,
		IfMatch: version.Etag, PartNumber: version.PartCount,
	})
	return append(parts, response.GetParts()...), convertError(err)
}
