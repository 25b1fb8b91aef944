package main

import (
	"cmp"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/jackc/pgx/v5"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// A statement for several calls takes one array per column. A single call has a cheaper statement without arrays.
const (
	objectColumns = "size, etag, location, content_type, modified"
	keyArrays     = "unnest($1::integer[], $2::text[]) WITH ORDINALITY AS calls (bucket_id, key, position)"
	matchesKeys   = `objects.bucket_id = calls.bucket_id AND objects.key = calls.key COLLATE "C"`

	getOneStatement  = "SELECT 1::bigint, " + objectColumns + " FROM objects WHERE bucket_id = $1 AND key = $2"
	getManyStatement = "SELECT position, " + objectColumns + " FROM " + keyArrays + " JOIN objects ON " + matchesKeys

	listStatement = `SELECT key, size, etag, modified FROM objects
		WHERE bucket_id = $1 AND key >= $2 AND key > $3 AND key < $4 ORDER BY key LIMIT $5`

	beginWrite    = "WITH previous AS ("
	recordGarbage = ` RETURNING old.bucket_id, old.size, old.location)
		INSERT INTO garbage (bucket_id, size, location) SELECT * FROM previous WHERE location IS NOT NULL`

	insertObjects  = "INSERT INTO objects (bucket_id, key, size, etag, location, content_type) "
	replaceObjects = " ON CONFLICT (bucket_id, key) DO UPDATE SET (" + objectColumns + `) =
		(excluded.size, excluded.etag, excluded.location, excluded.content_type, excluded.modified)`

	putOneStatement  = beginWrite + insertObjects + "VALUES ($1, $2, $3, $4, $5, $6)" + replaceObjects + recordGarbage
	putManyStatement = beginWrite + insertObjects +
		"SELECT * FROM unnest($1::integer[], $2::text[], $3::bigint[], $4::text[], $5::bytea[], $6::text[])" +
		replaceObjects + recordGarbage

	deleteOneStatement  = beginWrite + "DELETE FROM objects WHERE bucket_id = $1 AND key = $2" + recordGarbage
	deleteManyStatement = beginWrite + "DELETE FROM objects USING " + keyArrays + " WHERE " + matchesKeys +
		recordGarbage
)

func (c *call) getKey() string {
	return cmp.Or(c.request.GetGetObject().GetKey(), c.request.GetPutObject().GetKey(),
		c.request.GetDeleteObject().GetKey())
}

func compareKeys(a, b *call) int {
	return cmp.Or(cmp.Compare(a.bucketID, b.bucketID), strings.Compare(a.getKey(), b.getKey()))
}

func collectKeys(calls []*call) (bucketIDs []int32, keys []string) {
	for _, queued := range calls {
		bucketIDs, keys = append(bucketIDs, queued.bucketID), append(keys, queued.getKey())
	}
	return bucketIDs, keys
}

// queueByKey queues the statement that suits the number of calls, with their bucket IDs and keys as arguments.
func queueByKey(batch *pgx.Batch, calls []*call, oneStatement, manyStatement string) *pgx.QueuedQuery {
	if len(calls) == 1 {
		return batch.Queue(oneStatement, calls[0].bucketID, calls[0].getKey())
	}
	bucketIDs, keys := collectKeys(calls)
	return batch.Queue(manyStatement, bucketIDs, keys)
}

func queueGets(batch *pgx.Batch, calls []*call) {
	queueByKey(batch, calls, getOneStatement, getManyStatement).Query(func(rows pgx.Rows) error {
		var position int64
		var modified time.Time
		for rows.Next() {
			object := &cellindexv1.Object{}
			err := rows.Scan(&position, &object.Size, &object.Etag, &object.Location, &object.ContentType, &modified)
			if err != nil {
				return err
			}
			answered := calls[position-1]
			object.Key, object.LastModifiedMs = answered.getKey(), modified.UnixMilli()
			answered.response = (&cellindexv1.GetObjectResponse{Object: object}).Envelope()
		}
		return rows.Err()
	})
}

func queueLists(batch *pgx.Batch, calls []*call) {
	for _, queued := range calls {
		request := queued.request.GetListObjects()
		maxKeys, prefixEnd := int(request.GetMaxKeys()), request.Prefix+string(utf8.MaxRune)
		query := batch.Queue(listStatement, queued.bucketID, request.Prefix, request.StartAfter, prefixEnd, maxKeys+1)
		query.Query(func(rows pgx.Rows) error {
			objects := make([]*cellindexv1.ObjectSummary, 0, maxKeys+1)
			var modified time.Time
			for rows.Next() {
				object := &cellindexv1.ObjectSummary{}
				if err := rows.Scan(&object.Key, &object.Size, &object.Etag, &modified); err != nil {
					return err
				}
				object.LastModifiedMs = modified.UnixMilli()
				objects = append(objects, object)
			}
			queued.response = (&cellindexv1.ListObjectsResponse{
				Objects: objects[:min(len(objects), maxKeys)], IsTruncated: len(objects) > maxKeys,
			}).Envelope()
			return rows.Err()
		})
	}
}

// queueWrites locks the rows of PUTs in key order, which prevents deadlocks between batches. A DELETE
// removes a key that no concurrent call writes, so the order of its locks is irrelevant.
func queueWrites(batch *pgx.Batch, calls []*call) {
	var puts, deletes []*call
	for _, queued := range calls {
		if queued.request.GetPutObject() != nil {
			puts = append(puts, queued)
		} else {
			deletes = append(deletes, queued)
		}
	}
	if len(deletes) > 0 {
		queueByKey(batch, deletes, deleteOneStatement, deleteManyStatement)
	}
	slices.SortStableFunc(puts, compareKeys)
	// A statement may write a row only once, so each further PUT of a key goes to a later one.
	for len(puts) > 0 {
		var distinct, repeated []*call
		for i, put := range puts {
			if i > 0 && compareKeys(puts[i-1], put) == 0 {
				repeated = append(repeated, put)
			} else {
				distinct = append(distinct, put)
			}
		}
		queueDistinctPuts(batch, distinct)
		puts = repeated
	}
}

func queueDistinctPuts(batch *pgx.Batch, calls []*call) {
	if put := calls[0].request.GetPutObject(); len(calls) == 1 {
		batch.Queue(putOneStatement, calls[0].bucketID, put.Key, put.Size, put.Etag, put.Location, put.ContentType)
		return
	}
	var sizes []int64
	var etags, contentTypes []string
	var locations [][]byte
	for _, queued := range calls {
		put := queued.request.GetPutObject()
		sizes, locations = append(sizes, put.Size), append(locations, put.Location)
		etags, contentTypes = append(etags, put.Etag), append(contentTypes, put.ContentType)
	}
	bucketIDs, keys := collectKeys(calls)
	batch.Queue(putManyStatement, bucketIDs, keys, sizes, etags, locations, contentTypes)
}
