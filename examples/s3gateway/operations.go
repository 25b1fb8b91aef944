package main

import (
	"net/http"
	"slices"
	"strings"
)

// nameSet holds names of query parameters, headers or form fields. An element that ends in "*" is a prefix.
type nameSet []string

func parseNames(lists ...string) nameSet { return strings.Fields(strings.Join(lists, " ")) }

func (s nameSet) containsName(name string) bool {
	return slices.ContainsFunc(s, func(element string) bool {
		prefix, isPrefix := strings.CutSuffix(element, "*")
		return name == element || (isPrefix && strings.HasPrefix(name, prefix))
	})
}

type resourceKind int

const (
	serviceResource resourceKind = iota
	bucketResource
	objectResource
)

// operation lists the inputs that the gateway implements for one S3 operation.
type operation struct {
	name     string
	method   string
	resource resourceKind
	// selectors are the query parameters, or copySourceHeader, that make versitygw route a request to the operation.
	selectors nameSet
	// parameters and headers are optional, as are commonParameters and commonHeaders. Header names are lowercase.
	parameters, headers nameSet
}

const (
	copySourceHeader     = "x-amz-copy-source"
	lockEnabledHeader    = "x-amz-bucket-object-lock-enabled"
	metadataHeaderPrefix = "x-amz-meta-"

	etagConditionHeaders = "if-match if-none-match"
	lockHeaders          = "x-amz-object-lock-mode x-amz-object-lock-retain-until-date x-amz-object-lock-legal-hold"
	attributeHeaders     = "x-amz-meta-* x-amz-tagging x-amz-storage-class x-amz-acl " + lockHeaders
	checksumHeaders      = "x-amz-checksum-* x-amz-sdk-checksum-algorithm"
	chunkingHeaders      = "x-amz-trailer x-amz-decoded-content-length"
	copyHeaders          = "x-amz-copy-source x-amz-copy-source-if-match x-amz-copy-source-if-none-match " +
		"x-amz-copy-source-if-modified-since x-amz-copy-source-if-unmodified-since x-amz-source-expected-bucket-owner"
	listingParameters = "prefix delimiter encoding-type"
	// responseHeaders have no effect in a request. s3cmd repeats them from a HEAD.
	responseHeaders = "x-amz-tagging-count x-amz-mp-parts-count x-amz-request-id x-amz-id-2"
)

var (
	// significantHeaders can change the meaning of a request. Other headers are stored or have no effect.
	significantHeaders = parseNames("x-amz-* if-* range content-range")
	repeatableHeaders  = parseNames("x-amz-meta-* x-amz-object-attributes")
	// commonHeaders are checked by versitygw, describe the client, or at most waive a restriction.
	commonHeaders = parseNames("x-amz-date x-amz-content-sha256 x-amz-security-token x-amz-expected-bucket-owner",
		"x-amz-user-agent x-amz-api-version x-amz-te x-amz-request-payer x-amz-bypass-governance-retention",
		responseHeaders)
	// commonParameters include those of Signature Version 2, for which versitygw has a specific error.
	commonParameters = parseNames("X-Amz-Algorithm X-Amz-Credential X-Amz-Date X-Amz-Expires X-Amz-SignedHeaders",
		"X-Amz-Signature X-Amz-Security-Token X-Amz-Content-Sha256 AWSAccessKeyId Signature Expires")
	formFields = parseNames("key bucket policy x-amz-algorithm x-amz-credential x-amz-date x-amz-signature",
		"x-amz-security-token success_action_redirect success_action_status x-ignore-* acl x-amz-acl tagging",
		"cache-control content-disposition content-encoding content-language content-type content-md5 expires",
		"x-amz-meta-* x-amz-storage-class x-amz-checksum-*", lockHeaders)

	readParameters = parseNames("versionId partNumber response-cache-control response-content-disposition",
		"response-content-encoding response-content-language response-content-type response-expires")
	readHeaders = parseNames(etagConditionHeaders,
		"if-modified-since if-unmodified-since if-range range x-amz-checksum-mode")
	listingHeaders    = parseNames("x-amz-optional-object-attributes")
	documentHeaders   = parseNames(checksumHeaders)
	versionParameters = parseNames("versionId")
)

// operations are the supported ones. The first whose method, resource and selectors match a request applies.
var operations = []operation{
	{"ListBuckets", http.MethodGet, serviceResource, nil,
		parseNames("prefix continuation-token max-buckets bucket-region"), nil},

	{"PutBucketVersioning", http.MethodPut, bucketResource, parseNames("versioning"), nil, documentHeaders},
	{"PutObjectLockConfiguration", http.MethodPut, bucketResource, parseNames("object-lock"), nil,
		parseNames(checksumHeaders, "x-amz-bucket-object-lock-token")},
	{"PutBucketTagging", http.MethodPut, bucketResource, parseNames("tagging"), nil, documentHeaders},
	{"GetBucketTagging", http.MethodGet, bucketResource, parseNames("tagging"), nil, nil},
	{"DeleteBucketTagging", http.MethodDelete, bucketResource, parseNames("tagging"), nil, nil},
	{"PutBucketLifecycleConfiguration", http.MethodPut, bucketResource, parseNames("lifecycle"), nil, documentHeaders},
	{"GetBucketLifecycleConfiguration", http.MethodGet, bucketResource, parseNames("lifecycle"), nil, nil},
	{"DeleteBucketLifecycle", http.MethodDelete, bucketResource, parseNames("lifecycle"), nil, nil},
	{"CreateBucket", http.MethodPut, bucketResource, nil, nil,
		parseNames(checksumHeaders, "x-amz-acl x-amz-object-ownership", lockEnabledHeader)},
	{"HeadBucket", http.MethodHead, bucketResource, nil, nil, nil},
	{"DeleteBucket", http.MethodDelete, bucketResource, nil, nil, nil},
	{"GetBucketLocation", http.MethodGet, bucketResource, parseNames("location"), nil, nil},
	{"GetBucketVersioning", http.MethodGet, bucketResource, parseNames("versioning"), nil, nil},
	{"GetBucketPolicy", http.MethodGet, bucketResource, parseNames("policy"), nil, nil},
	{"GetObjectLockConfiguration", http.MethodGet, bucketResource, parseNames("object-lock"), nil, nil},
	{"GetBucketAcl", http.MethodGet, bucketResource, parseNames("acl"), nil, nil},
	{"ListMultipartUploads", http.MethodGet, bucketResource, parseNames("uploads"),
		parseNames(listingParameters, "max-uploads key-marker upload-id-marker"), nil},
	{"ListObjectVersions", http.MethodGet, bucketResource, parseNames("versions"),
		parseNames(listingParameters, "max-keys key-marker version-id-marker"), listingHeaders},
	{"ListObjectsV2", http.MethodGet, bucketResource, parseNames("list-type"),
		parseNames(listingParameters, "max-keys continuation-token start-after fetch-owner"), listingHeaders},
	{"ListObjects", http.MethodGet, bucketResource, nil,
		parseNames(listingParameters, "max-keys marker"), listingHeaders},
	{"DeleteObjects", http.MethodPost, bucketResource, parseNames("delete"), nil, documentHeaders},
	{"PostObject", http.MethodPost, bucketResource, nil, nil, nil},

	{"HeadObject", http.MethodHead, objectResource, nil, readParameters, readHeaders},
	{"GetObjectTagging", http.MethodGet, objectResource, parseNames("tagging"), versionParameters, nil},
	{"GetObjectRetention", http.MethodGet, objectResource, parseNames("retention"), versionParameters, nil},
	{"GetObjectLegalHold", http.MethodGet, objectResource, parseNames("legal-hold"), versionParameters, nil},
	{"GetObjectAttributes", http.MethodGet, objectResource, parseNames("attributes"), versionParameters,
		parseNames("x-amz-object-attributes x-amz-max-parts x-amz-part-number-marker")},
	{"ListParts", http.MethodGet, objectResource, parseNames("uploadId"),
		parseNames("max-parts part-number-marker"), nil},
	{"GetObject", http.MethodGet, objectResource, nil, readParameters, readHeaders},
	{"DeleteObjectTagging", http.MethodDelete, objectResource, parseNames("tagging"), versionParameters, nil},
	{"AbortMultipartUpload", http.MethodDelete, objectResource, parseNames("uploadId"), nil, nil},
	{"DeleteObject", http.MethodDelete, objectResource, nil, versionParameters,
		parseNames("if-match x-amz-if-match-size x-amz-if-match-last-modified-time")},
	{"CompleteMultipartUpload", http.MethodPost, objectResource, parseNames("uploadId"), nil,
		parseNames(etagConditionHeaders, checksumHeaders, "x-amz-mp-object-size")},
	{"CreateMultipartUpload", http.MethodPost, objectResource, parseNames("uploads"), nil,
		parseNames(attributeHeaders, "x-amz-checksum-algorithm x-amz-checksum-type x-amz-sdk-checksum-algorithm",
			"x-amz-metadata-directive")},
	{"PutObjectTagging", http.MethodPut, objectResource, parseNames("tagging"), versionParameters, documentHeaders},
	{"PutObjectRetention", http.MethodPut, objectResource, parseNames("retention"), versionParameters, documentHeaders},
	{"PutObjectLegalHold", http.MethodPut, objectResource, parseNames("legal-hold"), versionParameters,
		documentHeaders},
	{"UploadPartCopy", http.MethodPut, objectResource, parseNames("uploadId partNumber", copySourceHeader), nil,
		parseNames(copyHeaders, "x-amz-copy-source-range")},
	{"UploadPart", http.MethodPut, objectResource, parseNames("uploadId partNumber"), parseNames(checksumHeaders),
		parseNames(checksumHeaders, chunkingHeaders)},
	{"CopyObject", http.MethodPut, objectResource, parseNames(copySourceHeader), nil,
		parseNames(etagConditionHeaders, attributeHeaders, copyHeaders,
			"x-amz-metadata-directive x-amz-tagging-directive x-amz-checksum-algorithm")},
	{"PutObject", http.MethodPut, objectResource, nil, parseNames(checksumHeaders),
		parseNames(etagConditionHeaders, attributeHeaders, checksumHeaders, chunkingHeaders)},
}

// privateACLs grant nothing to another account, which is true of every bucket and object.
var privateACLs = []string{"", "private", "bucket-owner-read", "bucket-owner-full-control"}

// supportedValues restricts query parameters, headers and form fields by name.
var supportedValues = map[string][]string{"list-type": {"2"}, "x-amz-acl": privateACLs, "acl": privateACLs}
