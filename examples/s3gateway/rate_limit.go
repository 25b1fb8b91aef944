package main

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/valyala/fasthttp"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// A rate limit may refuse an S3 request only at its first call to a bucket. The later calls are retried.
// Otherwise the first calls of new requests would use up the allowance, and no request would complete.
const (
	// maxRateLimitBackoff is short, so that retries outnumber new requests. The client answers most of them itself.
	maxRateLimitBackoff = 4 * time.Millisecond
	// rateLimitTimeout leaves a write half of the time until its commit deadline.
	rateLimitTimeout = callTimeout / 2
)

// admissionKey is the key of a user value that is set once a call to bucket has passed the rate limits.
type admissionKey struct{ bucket string }

// callIndex calls method through retryIfAdmitted.
func callIndex[Request interface{ GetBucket() string }, Response any](
	ctx context.Context, method func(context.Context, Request) (Response, error), request Request,
) (Response, error) {
	return retryIfAdmitted(ctx, request.GetBucket(), func() (Response, error) { return method(ctx, request) })
}

// retryIfAdmitted repeats call after RATE_LIMITED, unless it is the first call of the S3 request to bucket.
func retryIfAdmitted[Result any](ctx context.Context, bucket string, call func() (Result, error)) (Result, error) {
	key := admissionKey{bucket}
	for deadline := time.Now().Add(rateLimitTimeout); ; time.Sleep(rand.N(maxRateLimitBackoff)) {
		result, err := call()
		if cellindexv1.AsError(err).GetReason() != cellindexv1.Error_RATE_LIMITED {
			if exchange, isRequest := ctx.(*fasthttp.RequestCtx); isRequest {
				exchange.SetUserValue(key, true)
			}
			return result, err
		}
		if ctx.Value(key) == nil || time.Now().After(deadline) {
			return result, err
		}
	}
}
