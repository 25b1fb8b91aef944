package bench

import (
	"errors"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

const overloadRetryDelay = 200 * time.Millisecond

// bulkTarget repeats refused calls until their deadline, because the generators
// of a bulk load together exceed what a cell admits.
type bulkTarget struct {
	Target
}

func (t bulkTarget) Submit(request *cellindexv1.Request, deadline time.Time, done func(*cellindexv1.Response, error)) {
	t.Target.Submit(request, deadline, func(response *cellindexv1.Response, err error) {
		if errors.Is(err, cellindexv1.Error_OVERLOADED) && time.Until(deadline) > overloadRetryDelay {
			time.AfterFunc(overloadRetryDelay, func() { t.Submit(request, deadline, done) })
			return
		}
		done(response, err)
	})
}
