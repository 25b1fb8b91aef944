package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

const checksumHeaderPrefix = "x-amz-checksum-"

// checksumTypes are the suffixes of checksumHeaderPrefix that carry a checksum.
var checksumTypes = []utils.HashType{
	utils.HashTypeCRC32, utils.HashTypeCRC32C, utils.HashTypeCRC64NVME, utils.HashTypeMd5, utils.HashTypeSha1,
	utils.HashTypeSha256, utils.HashTypeSha512, utils.HashTypeXXHASH3, utils.HashTypeXXHASH64, utils.HashTypeXXHASH128,
}

// checksum is what a client expects of some bytes. An empty value expects nothing.
type checksum struct {
	hashType utils.HashType
	value    string
}

// getChecksum returns the checksum in the headers or the form. versitygw refuses a request that has several.
func getChecksum(ctx context.Context) checksum {
	for _, hashType := range checksumTypes {
		name := checksumHeaderPrefix + string(hashType)
		if value := cmp.Or(getHeader(ctx, name), getFormFields(ctx)[name]); value != "" {
			return checksum{hashType, value}
		}
	}
	return checksum{}
}

func listPartChecksums(part types.CompletedPart) (checksums []checksum) {
	for i, value := range []*string{ // The order is that of checksumTypes.
		part.ChecksumCRC32, part.ChecksumCRC32C, part.ChecksumCRC64NVME, part.ChecksumMD5, part.ChecksumSHA1,
		part.ChecksumSHA256, part.ChecksumSHA512, part.ChecksumXXHASH3, part.ChecksumXXHASH64, part.ChecksumXXHASH128,
	} {
		if aws.ToString(value) != "" {
			checksums = append(checksums, checksum{checksumTypes[i], *value})
		}
	}
	return checksums
}

// newVerifyingReader returns a reader that fails at the end of content unless every checksum matches.
func newVerifyingReader(content io.Reader, checksums ...checksum) (_ io.Reader, err error) {
	for _, expected := range checksums {
		if expected.value != "" {
			if content, err = utils.NewHashReader(content, expected.value, expected.hashType); err != nil {
				return nil, err
			}
		}
	}
	return content, nil
}

// newUploadReader adds the checks that versitygw leaves to its backend: all but trailers and the Content-MD5 header.
func newUploadReader(ctx context.Context, body io.Reader) (io.Reader, error) {
	formDigest := checksum{utils.HashTypeContentMD5, getFormFields(ctx)["content-md5"]}
	return newVerifyingReader(requestBody{body}, getChecksum(ctx), formDigest)
}

// requestBody reports a body that ends before its Content-Length as the client's error.
type requestBody struct{ io.Reader }

func (b requestBody) Read(buffer []byte) (int, error) {
	size, err := b.Reader.Read(buffer)
	if errors.Is(err, io.ErrUnexpectedEOF) {
		err = s3err.GetAPIError(s3err.ErrIncompleteBody)
	}
	return size, err
}

// verifyCompletion compares the size and the checksums in input with the uploaded parts. A part that is
// replaced afterwards fails the index's comparison of ETags.
func (g *gateway) verifyCompletion(ctx context.Context, input *s3.CompleteMultipartUploadInput) error {
	listedParts, objectChecksum := input.MultipartUpload.Parts, getChecksum(ctx)
	hasExpectation := input.MpuObjectSize != nil || objectChecksum.value != ""
	for _, part := range listedParts {
		hasExpectation = hasExpectation || len(listPartChecksums(part)) > 0
	}
	if !hasExpectation {
		return nil
	}
	partsByNumber, err := g.fetchUploadedParts(ctx, input)
	if cellindexv1.AsError(err).GetReason() == cellindexv1.Error_NO_SUCH_UPLOAD {
		return nil // The completion changes nothing: it repeats an earlier result, or fails.
	}
	if err != nil {
		return convertError(err)
	}
	v := uploadVerifier{g.blobs, owner{g.getAccount(ctx), *input.Bucket, *input.Key}}
	var parts []*cellindexv1.Part
	var size int64
	for _, listed := range listedParts {
		part := partsByNumber[aws.ToInt32(listed.PartNumber)]
		if part == nil || strings.Trim(part.Etag, `"`) != strings.Trim(aws.ToString(listed.ETag), `"`) {
			return convertError(cellindexv1.Errorf(cellindexv1.Error_INVALID_PART,
				"the upload has no part %d with ETag %q", aws.ToInt32(listed.PartNumber), aws.ToString(listed.ETag)))
		}
		if len(parts) > 0 && part.PartNumber <= parts[len(parts)-1].PartNumber {
			return s3err.GetAPIError(s3err.ErrInvalidPartOrder)
		}
		part.Offset, size, parts = size, size+part.Size, append(parts, part)
		if err := v.verifyPart(part, listPartChecksums(listed)); err != nil {
			return err
		}
	}
	if input.MpuObjectSize != nil && *input.MpuObjectSize != size {
		return newInvalidRequest("x-amz-mp-object-size is %d, but the parts have %d bytes", *input.MpuObjectSize, size)
	}
	return v.verifyObjectChecksum(parts, objectChecksum, input.ChecksumType)
}

func (g *gateway) fetchUploadedParts(
	ctx context.Context, input *s3.CompleteMultipartUploadInput,
) (map[int32]*cellindexv1.Part, error) {
	partsByNumber := map[int32]*cellindexv1.Part{}
	for marker := int32(0); ; {
		page, err := callIndex(ctx, g.index.ListParts, &cellindexv1.ListPartsRequest{
			Account: g.getAccount(ctx), Bucket: *input.Bucket, Key: *input.Key, UploadId: *input.UploadId,
			PartNumberMarker: marker,
		})
		for _, part := range page.GetParts() {
			partsByNumber[part.PartNumber] = part
		}
		if !page.GetIsTruncated() {
			return partsByNumber, err
		}
		marker = page.NextPartNumberMarker
	}
}

// uploadVerifier reads the parts of one upload.
type uploadVerifier struct {
	blobs    blobStore
	uploader owner
}

func (v uploadVerifier) verifyPart(part *cellindexv1.Part, checksums []checksum) error {
	for _, expected := range checksums {
		actual, err := v.computeChecksum(expected.hashType, part)
		if err != nil {
			return err
		}
		if actual != expected.value {
			return convertError(cellindexv1.Errorf(cellindexv1.Error_INVALID_PART,
				"part %d has %s checksum %q, expected %q", part.PartNumber, expected.hashType, actual, expected.value))
		}
	}
	return nil
}

// verifyObjectChecksum accepts both types of checksum if checksumType is empty, because an upload stores no type.
func (v uploadVerifier) verifyObjectChecksum(
	parts []*cellindexv1.Part, expected checksum, checksumType types.ChecksumType,
) error {
	if expected.value == "" {
		return nil
	}
	value, hasPartCount := strings.CutSuffix(expected.value, fmt.Sprint("-", len(parts)))
	if checksumType != types.ChecksumTypeComposite && !hasPartCount {
		if actual, err := v.computeChecksum(expected.hashType, parts...); err != nil || actual == value {
			return err
		}
	}
	if checksumType != types.ChecksumTypeFullObject {
		if actual, err := v.computeCompositeChecksum(expected.hashType, parts); err != nil || actual == value {
			return err
		}
	}
	return s3err.GetChecksumBadDigestErr(types.ChecksumAlgorithm(strings.ToUpper(string(expected.hashType))))
}

func (v uploadVerifier) computeCompositeChecksum(hashType utils.HashType, parts []*cellindexv1.Part) (string, error) {
	if hashType == utils.HashTypeCRC64NVME {
		return "", nil // S3 defines no composite form, so no value matches.
	}
	composite, err := utils.NewCompositeChecksumReader(hashType)
	if err != nil {
		return "", err
	}
	for _, part := range parts {
		value, err := v.computeChecksum(hashType, part)
		if err != nil {
			return "", err
		}
		if err := composite.Process(value); err != nil {
			return "", err
		}
	}
	return composite.Sum(), nil
}

// computeChecksum reads parts, whose offsets must be contiguous.
func (v uploadVerifier) computeChecksum(hashType utils.HashType, parts ...*cellindexv1.Part) (string, error) {
	last := parts[len(parts)-1]
	content := &contentReader{
		blobs: v.blobs, reader: v.uploader, parts: parts, offset: parts[0].Offset, end: last.Offset + last.Size,
	}
	defer content.Close()
	reader, err := utils.NewHashReader(content, "", hashType)
	if err != nil {
		return "", err
	}
	_, err = io.Copy(io.Discard, reader)
	return reader.Sum(), err
}
