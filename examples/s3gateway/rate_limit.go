package main

import (
	"context"
	"errors"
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

	// A background task backs off for longer, so that requests get most of the allowance.
	minTaskBackoff, maxTaskBackoff = 20 * time.Millisecond, time.Second
	// taskRateLimitTimeout ends a task for whose next call the requests leave no allowance.
	taskRateLimitTimeout = 5 * time.Minute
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

// callPaced repeats a call of a background task after RATE_LIMITED. A task that restarted
// instead would stop at the same page of a long listing every time.
func callPaced[Request, Response any](
	ctx context.Context, method func(context.Context, Request) (Response, error), request Request,
) (Response, error) {
	deadline := time.Now().Add(taskRateLimitTimeout)
	for backoff := minTaskBackoff; ; backoff = min(2*backoff, maxTaskBackoff) {
		response, err := method(ctx, request)
		if !errors.Is(err, cellindexv1.Error_RATE_LIMITED) || time.Now().After(deadline) {
			return response, err
		}
		select {
		case <-ctx.Done():
			return response, err
		case <-time.After(backoff):
		}
	}
}
