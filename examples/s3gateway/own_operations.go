package main

import (
	"context"
	"net/http"

	"github.com/gofiber/fiber/v3"
	"github.com/versity/versitygw/s3api/controllers"
	"github.com/versity/versitygw/s3api/middlewares"
	"github.com/versity/versitygw/s3api/utils"
)

// ownHandler executes an operation that versitygw authenticates, but then refuses. It writes a successful response.
type ownHandler func(ctx context.Context, bucket, key string) error

// findOwnHandler returns nil if versitygw executes the request.
func (g *gateway) findOwnHandler(ctx context.Context) ownHandler {
	switch getOperationName(ctx) {
	case "PutBucketLifecycleConfiguration":
		return g.putLifecycle
	case "GetBucketLifecycleConfiguration":
		return g.getLifecycle
	case "DeleteBucketLifecycle":
		return g.deleteLifecycle
	case "PutObjectRetention":
		if isRetentionRemoval(getExchange(ctx).Request.Body()) {
			return g.removeRetention
		}
	}
	return nil
}

// readLifecycleBody verifies the hash and the checksums of a body that versitygw's route has not read.
func readLifecycleBody(ctx fiber.Ctx) error {
	if getOperationName(ctx.RequestCtx()) != "PutBucketLifecycleConfiguration" {
		return nil
	}
	const isStreamed, requiresBody, requiresChecksum = false, true, false
	if err := middlewares.ReadRequestBody(middlewares.PutObjectRetentionBodyLimit)(ctx); err != nil { // 1 MiB
		return err
	}
	return middlewares.VerifyChecksums(isStreamed, requiresBody, requiresChecksum)(ctx)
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
	path := ctx.Locals(pathKey{}).(resourcePath)
	exchange.Response.ResetBody()
	exchange.SetStatusCode(http.StatusOK)
	err := readLifecycleBody(ctx)
	if err == nil {
		err = handle(exchange, path.bucket, path.key)
	}
	if err == nil {
		return nil
	}
	return controllers.WrapMiddleware(func(fiber.Ctx) error { return err }, nil, nil)(ctx)
}
