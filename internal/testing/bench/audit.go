package bench

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/vokara/cellindex/internal/testing/bench/workload"
)

const (
	// listChunkSize is 20 pages, so little of the last page goes to waste.
	listChunkSize   = 20_000
	listConcurrency = 8
	// getSampleInterval is the distance between the objects that AuditByListing also gets.
	getSampleInterval = 500
)

// Audit reads a share of the preloaded objects and checks every field of each.
func Audit(ctx context.Context, target Target, dataset *workload.Dataset, share Share, progress ProgressFunc) error {
	chunks := listChunks(dataset, share, chunkSize)
	return runObjectCalls(ctx, target, chunks, progress, workload.NewGenerator(dataset, 0).NewAuditCall)
}

// AuditByListing is a faster Audit for large buckets. It checks the key, ETag and
// size of each object, and the fields that LIST omits for a sample. It is about six
// times faster, and not the default because it checks less: see journal/bulk-load-and-audit.md.
func AuditByListing(
	ctx context.Context, target Target, dataset *workload.Dataset, share Share, progress ProgressFunc,
) error {
	chunks, generator := listChunks(dataset, share, listChunkSize), workload.NewGenerator(dataset, 0)
	// In the order of their keys, the chunks of all generators would load one partition at a time.
	rand.Shuffle(len(chunks), func(i, j int) { chunks[i], chunks[j] = chunks[j], chunks[i] })
	slices.SortStableFunc(chunks, func(a, b chunk) int { return a.bucketIndex - b.bucketIndex })
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(listConcurrency)
	for current := range iterateChunks(chunks, progress) {
		var gets []workload.Call
		for objectIndex := current.first; objectIndex < current.end; objectIndex += getSampleInterval {
			gets = append(gets, generator.NewAuditCall(current.bucketIndex, objectIndex))
		}
		group.Go(func() error {
			err := runCalls(groupContext, target, slices.Values(gets))
			audit := dataset.NewListAudit(current.bucketIndex, current.first, current.end)
			for err == nil && !audit.IsComplete() {
				err = runCall(groupContext, target, audit.NewCall())
			}
			return err
		})
		if groupContext.Err() != nil {
			break
		}
	}
	if err := cmp.Or(group.Wait(), ctx.Err()); err != nil {
		return err
	}
	progress(countObjects(chunks), countObjects(chunks))
	return nil
}

func runCall(ctx context.Context, target Target, call workload.Call) error {
	return cmp.Or(call.Check(awaitCall(bulkTarget{target, ctx}, call.Request, bulkTimeout)), ctx.Err())
}
