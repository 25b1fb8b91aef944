package main

import (
	"bytes"
	"context"
	"encoding/xml"
	"net/http"
	"strings"

	"github.com/gofiber/fiber/v3"
	"github.com/valyala/fasthttp"
	"github.com/versity/versitygw/s3api/middlewares"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"
)

// This file covers what versitygw's backend interface cannot express.

const s3Namespace = "http://s3.amazonaws.com/doc/2006-03-01/"

// These are the keys of a request's user values.
type (
	documentKey   struct{}
	conditionsKey struct{}
	operationKey  struct{}
	pathKey       struct{}
)

// getExchange returns the request and response behind the context of a backend method.
func getExchange(ctx context.Context) *fasthttp.RequestCtx { return ctx.(*fasthttp.RequestCtx) }

// getOperationName returns that of the request's element of operations, or "" if there is none.
func getOperationName(ctx context.Context) string {
	name, _ := ctx.Value(operationKey{}).(string)
	return name
}

func getHeader(ctx context.Context, name string) string {
	return string(getExchange(ctx).Request.Header.Peek(name))
}

// getFormFields returns the fields of a POST upload by lowercase name, and nil for another request.
func getFormFields(ctx context.Context) map[string]string {
	form, _ := ctx.Value(string(utils.ContextKeyObjectPostResult)).(middlewares.PostObjectResult)
	return form.Fields
}

// replaceDocument makes the XML of document the body of a successful response.
func replaceDocument(ctx context.Context, document any) error {
	encoded, err := xml.Marshal(document)
	replaceBody(ctx, encoded)
	return err
}

// replaceBody is replaceDocument for encoded XML.
func replaceBody(ctx context.Context, encoded []byte) {
	getExchange(ctx).SetUserValue(documentKey{}, append([]byte(xml.Header), encoded...))
}

// correctResponse is the middleware that runs around every operation.
func correctResponse(ctx fiber.Ctx) error {
	err := ctx.Next()
	response := ctx.Response()
	switch response.StatusCode() {
	case http.StatusOK:
		if document, isReplaced := ctx.Locals(documentKey{}).([]byte); isReplaced {
			response.SetBodyRaw(document)
		}
	case http.StatusBadRequest:
		tooManyTags := s3err.GetAPIError(s3err.ErrObjectTaggingLimited)
		if bytes.Contains(response.Body(), []byte("<Message>"+tooManyTags.Description)) {
			replaceErrorCode(response, tooManyTags.Code, "InvalidTag")
		}
		if getOperationName(ctx.RequestCtx()) == "PutObjectLockConfiguration" {
			if bytes.Contains(response.Body(), []byte("retention period")) {
				replaceErrorCode(response, "InvalidArgument", "InvalidRetentionPeriod")
			}
		}
	}
	return err
}

func replaceErrorCode(response *fasthttp.Response, code, replacement string) {
	response.SetBodyRaw(bytes.Replace(response.Body(), []byte("<Code>"+code), []byte("<Code>"+replacement), 1))
}

// normalizeRequest rewrites a request once, after its signature has been checked.
func normalizeRequest(ctx context.Context) {
	if exchange := getExchange(ctx); ctx.Value(conditionsKey{}) == nil {
		copyQueryToHeaders(exchange)
		allowFormWithoutFinalLineEnd(exchange)
		exchange.SetUserValue(conditionsKey{}, extractConditions(exchange))
	}
}

// allowFormWithoutFinalLineEnd raises the maximum size of a POST upload's file. versitygw derives it from
// Content-Length, and subtracts a CRLF after the closing delimiter, which RFC 2046 makes optional.
func allowFormWithoutFinalLineEnd(exchange *fasthttp.RequestCtx) {
	key := string(utils.ContextKeyObjectPostResult)
	if form, isForm := exchange.UserValue(key).(middlewares.PostObjectResult); isForm {
		form.ProposedSize += int64(len("\r\n"))
		exchange.SetUserValue(key, form)
	}
}

// isHeaderParameter reports whether a query parameter stands for a header, as in a presigned URL.
func isHeaderParameter(name string) bool {
	return strings.HasPrefix(strings.ToLower(name), "x-amz-") && !commonParameters.containsName(name)
}

// copyQueryToHeaders is necessary because versitygw reads x-amz-* values only from headers.
func copyQueryToHeaders(exchange *fasthttp.RequestCtx) {
	for rawName, value := range exchange.QueryArgs().All() {
		name := string(rawName)
		// By default, the AWS SDK for JavaScript presigns an upload with the checksum of the absent body.
		isPlaceholder := name == "x-amz-sdk-checksum-algorithm" ||
			(name == "x-amz-checksum-crc32" && string(value) == "AAAAAA==")
		if isHeaderParameter(name) && !isPlaceholder {
			exchange.Request.Header.AddBytesV(name, value)
		}
	}
}

// addQueryMetadata completes the user metadata that versitygw has parsed from the headers as they were received.
func addQueryMetadata(ctx context.Context, metadata map[string]string) map[string]string {
	for parameter, value := range getExchange(ctx).QueryArgs().All() {
		name, isMetadata := strings.CutPrefix(strings.ToLower(string(parameter)), metadataHeaderPrefix)
		if earlier, isRepeated := metadata[name]; isMetadata && isRepeated {
			metadata[name] = earlier + "," + string(value)
		} else if isMetadata {
			metadata[name] = string(value)
		}
	}
	return metadata
}

// conditions holds the ETag conditions of a mutation.
type conditions struct {
	ifMatch, ifNoneMatch string
	// deleteDocument is the body of a DeleteObjects request.
	deleteDocument []byte
}

// extractConditions removes the ETag conditions from a mutation, because versitygw refuses
// several that the index supports, and drops the empty ETag.
func extractConditions(exchange *fasthttp.RequestCtx) conditions {
	if exchange.IsGet() || exchange.IsHead() {
		return conditions{}
	}
	extractHeader := func(name string) string {
		defer exchange.Request.Header.Del(name)
		return unquoteWildcard(getHeader(exchange, name))
	}
	extracted := conditions{ifMatch: extractHeader("If-Match"), ifNoneMatch: extractHeader("If-None-Match")}
	if exchange.IsPost() && exchange.QueryArgs().Has("delete") {
		extracted.deleteDocument = bytes.Clone(exchange.Request.Body())
		exchange.Request.SetBody(removeElements(extracted.deleteDocument, "ETag"))
	}
	return extracted
}

func getConditions(ctx context.Context) conditions { return ctx.Value(conditionsKey{}).(conditions) }
