package main

import (
	"cmp"
	"context"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"github.com/gofiber/fiber/v3"
	"github.com/valyala/fasthttp"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"
)

// checkRequest refuses a request that has an input outside its operation's lists. It runs before versitygw's
// router, which takes a request with an unknown subresource or header for a plain PUT, GET or DELETE.
func checkRequest(ctx fiber.Ctx) error {
	request := ctx.Request()
	headers := headerValues{}
	for name, value := range request.Header.All() {
		if err := headers.addValue(string(name), string(value)); err != nil {
			return err
		}
	}
	path, err := parseResourcePath(string(request.URI().PathOriginal()))
	if err != nil {
		return err
	}
	selected, err := findOperation(request, path.getKind(), headers)
	if err != nil {
		return err
	}
	ctx.Locals(operationKey{}, selected.name)
	ctx.Locals(pathKey{}, path)
	if err := selected.checkQuery(request.URI().QueryArgs(), headers); err != nil {
		return err
	}
	for name, value := range headers {
		if err := selected.checkHeader(name, value); err != nil {
			return err
		}
	}
	return checkChunking(ctx, headers)
}

// headerValues holds the significantHeaders of a request by lowercase name.
type headerValues map[string]string

func (h headerValues) addValue(name, value string) error {
	name = strings.ToLower(name)
	if _, isRepeated := h[name]; isRepeated && !repeatableHeaders.containsName(name) {
		return newInvalidArgument("header %s occurs more than once", name)
	}
	if significantHeaders.containsName(name) {
		h[name] = value
	}
	return nil
}

func findOperation(request *fasthttp.Request, resource resourceKind, headers headerValues) (operation, error) {
	isAbsent := func(selector string) bool {
		if selector == copySourceHeader {
			_, isPresent := headers[selector]
			return !isPresent
		}
		return !request.URI().QueryArgs().Has(selector)
	}
	for _, candidate := range operations {
		if candidate.method == string(request.Header.Method()) && candidate.resource == resource &&
			!slices.ContainsFunc(candidate.selectors, isAbsent) {
			return candidate, nil
		}
	}
	return operation{}, newNotImplemented("no supported %s operation has this path and query", request.Header.Method())
}

// resourcePath is the decoded path of a request. It is parsed once, because versitygw overwrites the escaped one.
type resourcePath struct{ bucket, key string }

func parseResourcePath(escapedPath string) (resourcePath, error) {
	path, err := url.PathUnescape(escapedPath)
	bucket, key, _ := strings.Cut(strings.TrimPrefix(path, "/"), "/")
	if err != nil || (bucket == "" && key != "") {
		return resourcePath{}, s3err.GetAPIError(s3err.ErrInvalidURI)
	}
	return resourcePath{bucket, key}, nil
}

func (p resourcePath) getKind() resourceKind {
	switch {
	case p.bucket == "":
		return serviceResource
	case p.key == "":
		return bucketResource
	}
	return objectResource
}

// checkQuery adds to headers those that the query carries.
func (o operation) checkQuery(query *fasthttp.Args, headers headerValues) (err error) {
	for rawName, rawValue := range query.All() {
		name, value := string(rawName), string(rawValue)
		switch {
		case len(query.PeekMulti(name)) > 1:
			err = newInvalidArgument("query parameter %q occurs more than once", name)
		case isHeaderParameter(name):
			if err = o.checkHeaderParameter(strings.ToLower(name), value); err == nil {
				err = headers.addValue(name, value)
			}
		case o.selectors.containsName(name) || o.parameters.containsName(name) || commonParameters.containsName(name):
			err = checkValue(name, value)
		case !strings.HasPrefix(name, "x-"): // S3 reserves this prefix for annotations such as x-id.
			err = newNotImplemented("query parameter %q is not supported in this %s request", name, o.method)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// checkHeaderParameter refuses a header that versitygw reads before copyQueryToHeaders runs.
func (o operation) checkHeaderParameter(name, value string) error {
	isChecksum := slices.Contains(checksumTypes, utils.HashType(strings.TrimPrefix(name, checksumHeaderPrefix)))
	if name == copySourceHeader || (isChecksum && !o.parameters.containsName(name)) {
		return newNotImplemented("%s is not supported in the query; send it as a signed header", name)
	}
	if strings.ContainsFunc(name+value, unicode.IsControl) || strings.ContainsAny(name, " :") {
		return newInvalidArgument("query parameter %q with value %q is not a valid header", name, value)
	}
	return nil
}

func (o operation) checkHeader(name, value string) error {
	isETagCondition := name == "if-match" || name == "if-none-match"
	isRead := o.method == fasthttp.MethodGet || o.method == fasthttp.MethodHead
	switch {
	case !o.headers.containsName(name) && !commonHeaders.containsName(name):
		return newNotImplemented("header %s is not supported in %s", name, o.name)
	case value == "" && (strings.HasPrefix(name, "if-") || strings.HasPrefix(name, copySourceHeader)):
		return newInvalidArgument("header %s is empty", name)
	case isETagCondition && !isRead && !singleETagPattern.MatchString(value):
		return newNotImplemented("header %s is %q, but %s supports only one strong ETag or *", name, value, o.name)
	}
	return checkValue(name, value)
}

func checkValue(name, value string) error {
	if _, err := strconv.ParseInt(value, 10, 32); err != nil && name == "partNumber" { // versitygw would truncate it.
		return s3err.GetInvalidArgumentErr(s3err.InvalidArgPartNumber, value)
	}
	if name == "versionId" && value == "" { // The index would take it for the current version.
		return s3err.GetInvalidArgumentErr(s3err.InvalidArgEmptyVersionId, "")
	}
	if name == lockEnabledHeader && !strings.EqualFold(value, "true") && !strings.EqualFold(value, "false") {
		return newInvalidArgument("%s is %q, expected true or false", name, value)
	}
	if supported, isRestricted := supportedValues[name]; isRestricted && !slices.Contains(supported, value) {
		return newNotImplemented("%s is %q, expected one of %q", name, value, supported)
	}
	return nil
}

// checkChunking refuses an aws-chunked body that versitygw would store with its framing or without its trailer.
func checkChunking(ctx fiber.Ctx, headers headerValues) error {
	payloadType := cmp.Or(headers["x-amz-content-sha256"], ctx.Query("X-Amz-Content-Sha256"))
	isChunked := strings.HasPrefix(payloadType, "STREAMING-")
	decodedLength := headers["x-amz-decoded-content-length"]
	switch {
	case isChunked && utils.IsPresignedURLAuth(ctx):
		return newNotImplemented("a presigned URL does not support %s; send the body without aws-chunked", payloadType)
	case !isChunked && decodedLength != "" && decodedLength != ctx.Get("Content-Length"):
		return newInvalidArgument("x-amz-decoded-content-length requires a STREAMING value of x-amz-content-sha256")
	case headers["x-amz-trailer"] != "" && !strings.HasSuffix(payloadType, "-TRAILER"):
		return newInvalidArgument("x-amz-trailer requires a TRAILER value of x-amz-content-sha256")
	}
	return nil
}

// checkFormFields is the part of checkRequest that needs the body of a POST upload.
func checkFormFields(ctx context.Context) error {
	for name, value := range getFormFields(ctx) {
		if !formFields.containsName(name) {
			return newNotImplemented("form field %q is not supported", name)
		}
		if strings.Contains(value, "${filename}") { // versitygw discards the name of the file.
			return newNotImplemented("form field %q has ${filename}, which is not supported; send the full name", name)
		}
		if err := checkValue(name, value); err != nil {
			return err
		}
	}
	return nil
}
