package main

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/testing/bench/harness"
	"github.com/vokara/cellindex/internal/testing/bench/workload"
)

// schema orders the columns by alignment, and leaves room in each page for updates without an index write.
const schema = `
	CREATE TABLE objects (
		size         bigint NOT NULL,
		modified     timestamptz NOT NULL DEFAULT now(),
		bucket_id    integer NOT NULL,
		key          text COLLATE "C" NOT NULL,
		etag         text NOT NULL,
		location     bytea NOT NULL,
		content_type text NOT NULL,
		PRIMARY KEY (bucket_id, key)
	) WITH (fillfactor = 90);
	CREATE TABLE garbage (
		sequence  bigint GENERATED ALWAYS AS IDENTITY (CACHE 100) PRIMARY KEY,
		size      bigint NOT NULL,
		removed   timestamptz NOT NULL DEFAULT now(),
		bucket_id integer NOT NULL,
		location  bytea NOT NULL
	);
	CREATE EXTENSION pg_prewarm`

// preloadDataset leaves each replica as in a steady state: vacuumed, cached and with recycled WAL segments.
func (c *cluster) preloadDataset(ctx context.Context, dataset *workload.Dataset) error {
	if err := c.executeStatements(ctx, primaryIndex, schema); err != nil {
		return err
	}
	if err := c.copyObjects(ctx, dataset); err != nil {
		return fmt.Errorf("copy objects: %w", err)
	}
	// Without recycled segments, commits wait while the standbys fill each new one with zeros.
	// pg_switch_wal skips an empty segment, hence the message.
	const commitMessage = "SELECT pg_logical_emit_message(true, 'preload', '')"
	statements := slices.Concat(
		[]string{"VACUUM (FREEZE, ANALYZE) objects"},
		slices.Repeat([]string{commitMessage, "SELECT pg_switch_wal()"}, max(*walSegmentCount, 0)))
	// A segment is recycled once both standbys have it, and on a standby once that has replayed the checkpoint.
	for _, step := range [][]string{append(statements, commitMessage), {"CHECKPOINT", commitMessage}} {
		if err := c.executeStatements(ctx, primaryIndex, step...); err != nil {
			return err
		}
		if err := c.WaitForStart(ctx); err != nil {
			return err
		}
	}
	for replicaIndex := range harness.MemberCount {
		err := c.executeStatements(ctx, replicaIndex,
			"CHECKPOINT", "SELECT pg_prewarm('objects'), pg_prewarm('objects_pkey')")
		if err != nil {
			return err
		}
	}
	return nil
}

// copyObjects inserts in key order, so that a listing reads adjacent rows.
func (c *cluster) copyObjects(ctx context.Context, dataset *workload.Dataset) error {
	connection := c.adminConnections[primaryIndex]
	c.bucketIDs = map[string]int32{}
	for bucketIndex, bucket := range dataset.Buckets {
		c.bucketIDs[bucket.Name] = int32(bucketIndex)
	}
	var remaining []*cellindexv1.PutObjectRequest
	nextBucketIndex := 0
	columns := []string{"bucket_id", "key", "size", "etag", "location", "content_type"}
	_, err := connection.CopyFrom(ctx, pgx.Identifier{"objects"}, columns, pgx.CopyFromFunc(func() ([]any, error) {
		if len(remaining) == 0 {
			if nextBucketIndex == len(dataset.Buckets) {
				return nil, nil
			}
			remaining = listSortedObjects(dataset, nextBucketIndex)
			nextBucketIndex++
		}
		put := remaining[0]
		remaining = remaining[1:]
		return []any{c.bucketIDs[put.Bucket], put.Key, put.Size, put.Etag, put.Location, put.ContentType}, nil
	}))
	return err
}

func listSortedObjects(dataset *workload.Dataset, bucketIndex int) (puts []*cellindexv1.PutObjectRequest) {
	for objectIndex := range dataset.Buckets[bucketIndex].ObjectCount {
		puts = append(puts, dataset.NewPreloadRequest(bucketIndex, objectIndex).GetPutObject())
	}
	slices.SortFunc(puts, func(a, b *cellindexv1.PutObjectRequest) int { return strings.Compare(a.Key, b.Key) })
	return puts
}

// auditReplicas checks that every replica has each written location once: as an object or as garbage.
func (c *cluster) auditReplicas(ctx context.Context, preloadedCount int) error {
	if err := c.WaitForStart(ctx); err != nil {
		return err
	}
	expectedCount := int64(preloadedCount) + c.acknowledgedPutCount.Load()
	for replicaIndex, connection := range c.adminConnections {
		var rowCount int64
		const query = "SELECT (SELECT count(*) FROM objects) + (SELECT count(*) FROM garbage)"
		if err := connection.QueryRow(ctx, query).Scan(&rowCount); err != nil {
			return err
		}
		// A write that timed out during a search for the highest rate may have been committed.
		if rowCount < expectedCount || rowCount > expectedCount+c.failedPutCount.Load() {
			return fmt.Errorf("replica %d of PostgreSQL has %d objects and garbage records, expected %d",
				replicaIndex, rowCount, expectedCount)
		}
	}
	return nil
}
