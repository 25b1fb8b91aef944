package bench

import (
	"context"
	"errors"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

const overloadRetryDelay = 200 * time.Millisecond

// bulkTarget repeats refused calls, because the generators of a bulk load
// together exceed what a cell admits. A refusal shows that the cell is alive, so
// each attempt gets a new deadline.
type bulkTarget struct {
	Target
	ctx context.Context
}

func (t bulkTarget) Submit(request *cellindexv1.Request, deadline time.Time, done func(*cellindexv1.Response, error)) {
	t.Target.Submit(request, deadline, func(response *cellindexv1.Response, err error) {
		if errors.Is(err, cellindexv1.Error_OVERLOADED) && t.ctx.Err() == nil {
			time.AfterFunc(overloadRetryDelay, func() { t.Submit(request, time.Now().Add(bulkTimeout), done) })
			return
		}
		done(response, err)
	})
}
