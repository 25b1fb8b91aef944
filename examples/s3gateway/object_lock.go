package main

import (
	"context"
	"encoding/json"
	"encoding/xml"
	"errors"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/auth"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// Before a write or deletion, versitygw reads the locks to check them by its own clock. That would race and cost
// further calls, so each getter here reports no lock unless the request asks for it. The index checks at commit.

var errNoLock = s3err.GetAPIError(s3err.ErrNoSuchObjectLockConfiguration)

func bypassesGovernance(ctx context.Context) bool {
	return strings.EqualFold(getHeader(ctx, "X-Amz-Bypass-Governance-Retention"), "true")
}

// convertMode returns NONE for "". versitygw has refused other unknown modes.
func convertMode[Mode ~string](mode Mode) cellindexv1.ObjectRetention_Mode {
	return cellindexv1.ObjectRetention_Mode(cellindexv1.ObjectRetention_Mode_value[string(mode)])
}

// convertLock returns the fields of a write.
func convertLock(
	mode types.ObjectLockMode, end *time.Time, hold types.ObjectLockLegalHoldStatus,
) (retention *cellindexv1.ObjectRetention, hasLegalHold bool) {
	if mode != "" {
		retention = &cellindexv1.ObjectRetention{Mode: convertMode(mode), RetainUntilMs: end.UnixMilli()}
	}
	return retention, hold == types.ObjectLockLegalHoldStatusOn
}

// hasLockParameters reports whether the request sets the lock of a new version.
func hasLockParameters(ctx context.Context) bool {
	for _, name := range parseNames(lockHeaders) {
		if getHeader(ctx, name) != "" || getFormFields(ctx)[name] != "" {
			return true
		}
	}
	return false
}

func (g *gateway) getObjectLock(
	ctx context.Context, bucket string,
) (*cellindexv1.GetObjectLockConfigurationResponse, error) {
	response, err := callIndex(ctx, g.index.GetObjectLockConfiguration,
		&cellindexv1.GetObjectLockConfigurationRequest{Account: g.getAccount(ctx), Bucket: bucket})
	return response, convertError(err)
}

func (g *gateway) GetObjectLockConfiguration(ctx context.Context, bucket string) ([]byte, error) {
	notFound := s3err.GetAPIError(s3err.ErrObjectLockConfigurationNotFound)
	if getOperationName(ctx) != "GetObjectLockConfiguration" && !hasLockParameters(ctx) {
		return nil, notFound
	}
	response, err := g.getObjectLock(ctx, bucket)
	if err != nil {
		return nil, err
	}
	if !response.Enabled {
		return nil, notFound
	}
	configuration := auth.BucketLockConfig{Enabled: true}
	if rule := response.DefaultRetention; rule != nil {
		configuration.DefaultRetention = &types.DefaultRetention{
			Mode:  types.ObjectLockRetentionMode(rule.Mode.String()),
			Days:  omitZero(rule.Days),
			Years: omitZero(rule.Years),
		}
	}
	return json.Marshal(configuration)
}

func (g *gateway) PutObjectLockConfiguration(ctx context.Context, bucket string, encoded []byte) error {
	err := checkElements(getExchange(ctx).Request.Body(), "ObjectLockEnabled",
		"Rule/DefaultRetention/Mode", "Rule/DefaultRetention/Days", "Rule/DefaultRetention/Years")
	if err != nil {
		return err
	}
	var configuration auth.BucketLockConfig
	if err := json.Unmarshal(encoded, &configuration); err != nil {
		return err
	}
	request := &cellindexv1.PutObjectLockConfigurationRequest{Account: g.getAccount(ctx), Bucket: bucket, Enabled: true}
	if rule := configuration.DefaultRetention; rule != nil {
		request.DefaultRetention = &cellindexv1.DefaultRetention{
			Mode: convertMode(rule.Mode), Days: aws.ToInt32(rule.Days), Years: aws.ToInt32(rule.Years),
		}
	}
	_, err = callIndex(ctx, g.index.PutObjectLockConfiguration, request)
	return convertError(err)
}

// getLockedVersion fails in a bucket without Object Lock.
func (g *gateway) getLockedVersion(ctx context.Context, bucket, key, versionID string) (*cellindexv1.Object, error) {
	switch lock, err := g.getObjectLock(ctx, bucket); {
	case err != nil:
		return nil, err
	case !lock.Enabled:
		return nil, newInvalidRequest("bucket %q has no Object Lock", bucket)
	}
	response, err := callIndex(ctx, g.index.GetObject,
		&cellindexv1.GetObjectRequest{Account: g.getAccount(ctx), Bucket: bucket, Key: key, VersionId: versionID})
	return response.GetObject(), convertError(err)
}

func (g *gateway) GetObjectRetention(ctx context.Context, bucket, key, versionID string) ([]byte, error) {
	if getOperationName(ctx) != "GetObjectRetention" {
		return nil, errNoLock
	}
	object, err := g.getLockedVersion(ctx, bucket, key, versionID)
	if err != nil {
		return nil, err
	}
	if object.Retention == nil {
		return nil, errNoLock
	}
	return json.Marshal(types.ObjectLockRetention{
		Mode:            types.ObjectLockRetentionMode(object.Retention.Mode.String()),
		RetainUntilDate: convertTime(object.Retention.RetainUntilMs),
	})
}

func (g *gateway) GetObjectLegalHold(ctx context.Context, bucket, key, versionID string) (*bool, error) {
	if getOperationName(ctx) != "GetObjectLegalHold" {
		return nil, errNoLock
	}
	object, err := g.getLockedVersion(ctx, bucket, key, versionID)
	return new(object.GetLegalHold()), err
}

// PutObjectRetention reads the request's document itself, because it also serves removeRetention.
func (g *gateway) PutObjectRetention(ctx context.Context, bucket, key, versionID string, _ []byte) error {
	document := getExchange(ctx).Request.Body()
	if err := checkElements(document, "Mode", "RetainUntilDate"); err != nil {
		return err
	}
	var retention s3response.PutObjectRetentionInput
	if err := xml.Unmarshal(document, &retention); err != nil {
		return s3err.GetAPIError(s3err.ErrMalformedXML)
	}
	request := &cellindexv1.PutObjectRetentionRequest{
		Account: g.getAccount(ctx), Bucket: bucket, Key: key, VersionId: versionID,
		Mode: convertMode(retention.Mode), BypassGovernance: bypassesGovernance(ctx),
	}
	if retention.Mode != "" {
		request.RetainUntilMs = retention.RetainUntilDate.UnixMilli()
	}
	_, err := callIndex(ctx, g.index.PutObjectRetention, request)
	return convertObjectError(err)
}

func (g *gateway) removeRetention(ctx context.Context, bucket, key string) error {
	return g.PutObjectRetention(ctx, bucket, key, string(getExchange(ctx).QueryArgs().Peek("versionId")), nil)
}

// isRetentionRemoval reports whether document is an empty retention, which versitygw refuses.
func isRetentionRemoval(document []byte) bool {
	return checkElements(document) == nil && xml.Unmarshal(document, &s3response.PutObjectRetentionInput{}) == nil
}

func (g *gateway) PutObjectLegalHold(ctx context.Context, bucket, key, versionID string, isEnabled bool) error {
	if err := checkElements(getExchange(ctx).Request.Body(), "Status"); err != nil {
		return err
	}
	_, err := callIndex(ctx, g.index.PutObjectLegalHold, &cellindexv1.PutObjectLegalHoldRequest{
		Account: g.getAccount(ctx), Bucket: bucket, Key: key, VersionId: versionID, Enabled: isEnabled,
	})
	return convertObjectError(err)
}

// convertObjectError is convertError for a call that changes the lock of a version.
func convertObjectError(err error) error {
	if errors.Is(err, cellindexv1.Error_INVALID_BUCKET_STATE) {
		return newInvalidRequest("%v", err)
	}
	return convertError(err)
}
