package simulation

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/internal/base/routing"
)

const (
	account, bucket, key = "acme", "photos", "key"
	// faultedCell is the cell at which directed faults are aimed.
	faultedCell routing.CellID = 1
	// faultDuration exceeds the timeout of a call, so a call that waits for the fault to end fails.
	faultDuration = client.DefaultCallTimeout + 2*time.Second
)

// bulkWriter writes to a bucket that is not part of the checked history.
type bulkWriter struct {
	client *client.Client
}

const bulkName = "bulk"

func newBulkWriter(region *Region) bulkWriter {
	writer := bulkWriter{region.NewClient(bulkName)}
	_, err := writer.client.CreateBucket(region.t.Context(), &cellindexv1.CreateBucketRequest{
		Account: bulkName, Bucket: bulkName,
	})
	require.NoError(region.t, err)
	return writer
}

// startBurst writes enough that the bucket's cell flushes a memtable and truncates its log.
func (w bulkWriter) startBurst() (wait func()) {
	const objectCount = 2500
	metadata := map[string]string{"padding": strings.Repeat("m", 2000)}
	var pending sync.WaitGroup
	pending.Add(objectCount)
	for i := range objectCount {
		request := &cellindexv1.PutObjectRequest{
			Account: bulkName, Bucket: bulkName, Key: fmt.Sprintf("%01000d", i), Etag: bulkName, UserMetadata: metadata,
		}
		w.client.Start(request.Envelope(), client.DefaultCallTimeout, func(*cellindexv1.Response, error) {
			pending.Done()
		})
	}
	return pending.Wait
}

func requireNoFailedCall(t *testing.T, load *Load) {
	t.Helper()
	total := load.RequireValidHistory().Total
	require.Zero(t, total.FailedCallCount, total.FirstFailure)
	t.Logf("the slowest call took %v of simulated time", total.SlowestCall)
}
