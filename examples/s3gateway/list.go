package main

import (
	"cmp"
	"context"
	"encoding/xml"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/versity/versitygw/s3response"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// Each listing returns an empty result to versitygw, and replaces its document.

func (g *gateway) ListObjects(
	ctx context.Context, input *s3.ListObjectsInput,
) (empty s3response.ListObjectsResult, _ error) {
	encoder := g.newListingEncoder(ctx)
	document, page, err := g.listObjects(ctx, encoder, &s3.ListObjectsV2Input{
		Bucket:     input.Bucket,
		Prefix:     input.Prefix,
		Delimiter:  input.Delimiter,
		MaxKeys:    input.MaxKeys,
		StartAfter: input.Marker,
	})
	if err != nil {
		return empty, err
	}
	// S3 does not URL-encode Prefix in this version of the listing, so clients do not decode it.
	document.Prefix = escapeKey(aws.ToString(input.Prefix))
	document.Marker = encoder.encodeKey(aws.ToString(input.Marker))
	document.NextMarker = encoder.encodeOptionalKey(page.NextMarker)
	return empty, replaceDocument(ctx, document)
}

func (g *gateway) ListObjectsV2(
	ctx context.Context, input *s3.ListObjectsV2Input,
) (empty s3response.ListObjectsV2Result, _ error) {
	encoder := g.newListingEncoder(ctx)
	if !aws.ToBool(input.FetchOwner) {
		encoder.owner = nil
	}
	document, page, err := g.listObjects(ctx, encoder, input)
	if err != nil {
		return empty, err
	}
	if getExchange(ctx).QueryArgs().Has("continuation-token") {
		document.ContinuationToken = input.ContinuationToken
	}
	document.NextContinuationToken = omitZero(page.NextContinuationToken)
	document.StartAfter = encoder.encodeOptionalKey(aws.ToString(input.StartAfter))
	document.KeyCount = new(int32(len(page.Objects) + len(page.CommonPrefixes)))
	return empty, replaceDocument(ctx, document)
}

// listObjects returns the part of the document that both versions of the listing share.
func (g *gateway) listObjects(
	ctx context.Context, encoder listingEncoder, input *s3.ListObjectsV2Input,
) (*listingDocument, *cellindexv1.ListObjectsResponse, error) {
	request := &cellindexv1.ListObjectsRequest{
		Account:           g.getAccount(ctx),
		Bucket:            *input.Bucket,
		Prefix:            aws.ToString(input.Prefix),
		Delimiter:         aws.ToString(input.Delimiter),
		MaxKeys:           input.MaxKeys,
		StartAfter:        aws.ToString(input.StartAfter),
		ContinuationToken: aws.ToString(input.ContinuationToken),
	}
	page, err := callIndex(ctx, g.index.ListObjects, request)
	if err != nil {
		return nil, nil, convertError(err)
	}
	document := encoder.newDocument("ListBucketResult", request, page)
	document.Name, document.MaxKeys = input.Bucket, input.MaxKeys
	for _, object := range page.Objects {
		document.Entries = append(document.Entries, encoder.encodeObject("Contents", object))
	}
	return document, page, nil
}

// endOfKeyMarker stands for an empty version_id_marker, because some S3 clients would keep their previous one.
const endOfKeyMarker = "0000000000000000"

func (g *gateway) ListObjectVersions(
	ctx context.Context, input *s3.ListObjectVersionsInput,
) (empty s3response.ListVersionsResult, _ error) {
	request := &cellindexv1.ListObjectVersionsRequest{
		Account:         g.getAccount(ctx),
		Bucket:          *input.Bucket,
		Prefix:          aws.ToString(input.Prefix),
		Delimiter:       aws.ToString(input.Delimiter),
		MaxKeys:         input.MaxKeys,
		KeyMarker:       aws.ToString(input.KeyMarker),
		VersionIdMarker: aws.ToString(input.VersionIdMarker),
	}
	if request.VersionIdMarker == endOfKeyMarker {
		request.VersionIdMarker = ""
	}
	page, err := callIndex(ctx, g.index.ListObjectVersions, request)
	if err != nil {
		return empty, convertError(err)
	}
	encoder := g.newListingEncoder(ctx)
	document := encoder.newDocument("ListVersionsResult", request, page)
	document.Name, document.MaxKeys = input.Bucket, input.MaxKeys
	document.KeyMarker, document.VersionIDMarker = encoder.encodeKey(request.KeyMarker), input.VersionIdMarker
	document.NextKeyMarker = encoder.encodeOptionalKey(page.NextKeyMarker)
	document.NextVersionIDMarker = omitZero(page.NextVersionIdMarker)
	if count := len(page.Versions); count > 0 && page.Versions[count-1].Key == page.NextKeyMarker {
		document.NextVersionIDMarker = new(cmp.Or(page.NextVersionIdMarker, endOfKeyMarker))
	}
	for _, version := range page.Versions {
		entry := encoder.encodeObject("Version", version)
		entry.VersionID, entry.IsLatest = &version.VersionId, &version.IsLatest
		document.Entries = append(document.Entries, entry)
	}
	return empty, replaceDocument(ctx, document)
}

func (g *gateway) ListMultipartUploads(
	ctx context.Context, input *s3.ListMultipartUploadsInput,
) (empty s3response.ListMultipartUploadsResult, _ error) {
	request := &cellindexv1.ListMultipartUploadsRequest{
		Account:        g.getAccount(ctx),
		Bucket:         *input.Bucket,
		Prefix:         aws.ToString(input.Prefix),
		Delimiter:      aws.ToString(input.Delimiter),
		MaxUploads:     input.MaxUploads,
		KeyMarker:      aws.ToString(input.KeyMarker),
		UploadIdMarker: aws.ToString(input.UploadIdMarker),
	}
	page, err := callIndex(ctx, g.index.ListMultipartUploads, request)
	if err != nil {
		return empty, convertError(err)
	}
	encoder := g.newListingEncoder(ctx)
	document := encoder.newDocument("ListMultipartUploadsResult", request, page)
	document.Bucket, document.MaxUploads = input.Bucket, input.MaxUploads
	document.KeyMarker, document.UploadIDMarker = encoder.encodeKey(request.KeyMarker), &request.UploadIdMarker
	document.NextKeyMarker = encoder.encodeKey(page.NextKeyMarker)
	document.NextUploadIDMarker = &page.NextUploadIdMarker
	for _, upload := range page.Uploads {
		document.Entries = append(document.Entries, listedEntry{
			XMLName:      xml.Name{Local: "Upload"},
			Key:          encoder.encodeKey(upload.Key),
			UploadID:     &upload.UploadId,
			Initiated:    formatListingTime(upload.InitiatedMs),
			StorageClass: new(cmp.Or(upload.StorageClass, defaultStorageClass)),
			Owner:        encoder.owner,
			Initiator:    encoder.owner,
		})
	}
	return empty, replaceDocument(ctx, document)
}
