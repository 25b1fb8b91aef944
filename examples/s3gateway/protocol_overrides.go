package main

import (
	"bytes"
	"context"
	"encoding/xml"
	"net/http"

	"github.com/gofiber/fiber/v3"
	"github.com/valyala/fasthttp"
	"github.com/versity/versitygw/s3err"
)

// This file covers what versitygw's backend interface cannot express.

const s3Namespace = "http://s3.amazonaws.com/doc/2006-03-01/"

// These are the keys of a request's user values.
type (
	documentKey   struct{}
	conditionsKey struct{}
)

// getExchange returns the request and response behind the context of a backend method.
func getExchange(ctx context.Context) *fasthttp.RequestCtx { return ctx.(*fasthttp.RequestCtx) }

// replaceDocument makes the XML of document the body of a successful response.
func replaceDocument(ctx context.Context, document any) error {
	encoded, err := xml.Marshal(document)
	getExchange(ctx).SetUserValue(documentKey{}, append([]byte(xml.Header), encoded...))
	return err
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
			response.SetBodyRaw(bytes.Replace(response.Body(), []byte(tooManyTags.Code), []byte("InvalidTag"), 1))
		}
	}
	return err
}

// conditions holds the ETag conditions of a deletion or a completion.
type conditions struct {
	ifMatch, ifNoneMatch string
	// deleteDocument is the body of a DeleteObjects request.
	deleteDocument []byte
}

// extractConditions removes the ETag conditions from a request whose signature has
// been checked, because versitygw refuses several that the index supports.
func extractConditions(ctx context.Context) {
	exchange := getExchange(ctx)
	isBatchDeletion := exchange.IsPost() && exchange.QueryArgs().Has("delete")
	isCompletion := exchange.IsPost() && exchange.QueryArgs().Has("uploadId")
	if ctx.Value(conditionsKey{}) != nil || (!exchange.IsDelete() && !isBatchDeletion && !isCompletion) {
		return
	}
	extractHeader := func(name string) string {
		defer exchange.Request.Header.Del(name)
		return string(exchange.Request.Header.Peek(name))
	}
	extracted := conditions{ifMatch: extractHeader("If-Match"), ifNoneMatch: extractHeader("If-None-Match")}
	if isBatchDeletion {
		extracted.deleteDocument = bytes.Clone(exchange.Request.Body())
		exchange.Request.SetBody(bytes.ReplaceAll(extracted.deleteDocument, []byte("ETag>"), []byte("Skip>")))
	}
	exchange.SetUserValue(conditionsKey{}, extracted)
}

func getConditions(ctx context.Context) conditions { return ctx.Value(conditionsKey{}).(conditions) }
