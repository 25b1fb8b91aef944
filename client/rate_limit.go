package client

import (
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
)

// rateLimitPause costs no throughput, because a node accumulates a second of unused allowance.
const rateLimitPause = 100 * time.Millisecond

// rateLimitCache is the part of a session that repeats the cell's RATE_LIMITED answers
// for up to rateLimitPause. A refusal by the node costs it almost as much as a read.
type rateLimitCache struct {
	refusals   map[refusalKey]*cellindexv1.Error
	expiryTime time.Duration
}

// refusalKey includes the account, because a span-scoped request can choose another account's routing key.
type refusalKey struct {
	account string
	key     routing.Key
}

func (r *rateLimitCache) addRefusal(c *call, now time.Duration) {
	if r.refusals == nil || now >= r.expiryTime {
		*r = rateLimitCache{make(map[refusalKey]*cellindexv1.Error), now + rateLimitPause}
	}
	r.refusals[refusalKey{c.account, c.key}] = c.failure
}

// findRefusal returns nil if the cell must decide.
func (r *rateLimitCache) findRefusal(c *call, now time.Duration) *cellindexv1.Error {
	if now >= r.expiryTime {
		r.refusals = nil
	}
	return r.refusals[refusalKey{c.account, c.key}]
}
