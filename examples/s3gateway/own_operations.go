package main

import (
	"context"
	"net/http"
	"net/url"
	"strings"

	"github.com/gofiber/fiber/v3"
	"github.com/versity/versitygw/s3api/controllers"
	"github.com/versity/versitygw/s3api/utils"
)

// ownHandler executes an operation that versitygw authenticates, but then refuses. It writes a successful response.
type ownHandler func(ctx context.Context, bucket, key string) error

// findOwnHandler returns nil if versitygw executes the request.
func (g *gateway) findOwnHandler(ctx context.Context) ownHandler {
	exchange := getExchange(ctx)
	if getOperationName(ctx) == "PutObjectRetention" && isRetentionRemoval(exchange.Request.Body()) {
		return func(ctx context.Context, bucket, key string) error {
			return g.PutObjectRetention(ctx, bucket, key, string(exchange.QueryArgs().Peek("versionId")), nil)
		}
	}
	return nil
}

// serveOwnOperation is the middleware that replaces such a refusal.
func (g *gateway) serveOwnOperation(ctx fiber.Ctx) error {
	// versitygw sets the ACL after it has checked the signature, the names and the expected owner.
	if err := ctx.Next(); err != nil || !utils.ContextKeyParsedAcl.IsSet(ctx) {
		return err
	}
	exchange := ctx.RequestCtx()
	handle := g.findOwnHandler(exchange)
	if handle == nil {
		return nil
	}
	path, _ := url.PathUnescape(string(exchange.URI().PathOriginal())) // checkRequest has checked it.
	bucket, key, _ := strings.Cut(strings.TrimPrefix(path, "/"), "/")
	exchange.Response.ResetBody()
	exchange.SetStatusCode(http.StatusOK)
	if err := handle(exchange, bucket, key); err != nil {
		return controllers.WrapMiddleware(func(fiber.Ctx) error { return err }, nil, nil)(ctx)
	}
	return nil
}
