package interfaces

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/internal/testing/devcluster"
	"github.com/vokara/cellindex/internal/testing/devcluster/devtest"
)

// loadConcurrency is the number of calls in flight while data is loaded.
const loadConcurrency = 512

func TestMain(m *testing.M) { devtest.Main(m) }

// region loads the data of shapes. Loading happens lazily, on the goroutines of
// whichever benchmark needs the data first, so a failure panics.
type region struct {
	*devtest.Region
	client    *client.Client
	callCount atomic.Int64
}

func startRegion(t testing.TB) *region {
	started := devtest.Start(t, devcluster.Config{Layout: devcluster.Layout{CellCount: 4}})
	return &region{Region: started, client: started.NewClient()}
}

func (r *region) executeRequest(body request) response {
	result, err := r.client.Do(context.Background(), body.Envelope())
	if err != nil {
		panic(fmt.Errorf("load data: %w", err))
	}
	return result
}

// load executes count requests concurrently, and builds them in order.
func (r *region) load(count int, buildRequest func(i int) request) {
	var group errgroup.Group
	group.SetLimit(loadConcurrency)
	for i := range count {
		body := buildRequest(i)
		group.Go(func() error {
			r.executeRequest(body)
			return nil
		})
	}
	_ = group.Wait()
}

// declareBucket returns a function that creates and fills the bucket on its first call.
func (r *region) declareBucket(name string, count int, buildRequest func(bucket string, i int) request) func() string {
	return sync.OnceValue(func() string {
		r.executeRequest(&cellindexv1.CreateBucketRequest{Account: account, Bucket: name})
		r.load(count, func(i int) request { return buildRequest(name, i) })
		return name
	})
}
