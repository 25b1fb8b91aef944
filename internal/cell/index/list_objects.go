package index

import (
	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/routing"
)

func answerListObjects(
	view kv.Reader,
	scope Scope,
	request *cellindexv1.ListObjectsRequest,
) (*cellindexv1.Response, error) {
	partition := scope.getPartition()
	bucket := bucketReader{reader: view, routingKey: partition.First, start: partition.StartKey}
	bucket.end = partition.EndKey
	response, err := bucket.listObjects(request)
	if err != nil {
		return nil, err
	}
	if err := bucket.open(view, partition, request.Account, request.Bucket); err != nil {
		return nil, err
	}
	bucket.dependOnHeader()
	if request.IncludeConfigurationRevision {
		response.ConfigurationRevision = bucket.documentRevision
	}
	return response.Envelope(), nil
}

func (b *bucketReader) listObjects(
	request *cellindexv1.ListObjectsRequest,
) (_ *cellindexv1.ListObjectsResponse, err error) {
	query := b.newListing(request.Prefix, request.Delimiter, request.StartAfter, request.MaxKeys)
	if request.ContinuationToken != "" {
		if query.marker, err = decodeContinuationToken(request.ContinuationToken); err != nil {
			return nil, err
		}
	}
	iterator, err := kv.NewCachedIterator(b.reader, query.encodeBounds(currentKeyspace))
	if err != nil {
		return nil, err
	}
	objects := &objectCursor{
		iterator:   iterator,
		routingKey: b.routingKey,
		marker:     query.marker,
		result:     newSummaryEncoder(),
	}
	objects.result.details = newDetailsEncoder(request.IncludeDetails)
	found, err := query.collectPage(objects)
	if err != nil {
		return nil, err
	}
	response := &cellindexv1.ListObjectsResponse{
		CommonPrefixes: found.commonPrefixes, IsTruncated: found.isTruncated, NextPartitionKey: found.nextPartitionKey,
	}
	objects.result.attachSummaries(response)
	if found.isTruncated {
		response.NextMarker = found.lastCommonPrefix
		if response.NextMarker == "" {
			response.NextMarker = objects.result.getLastKey()
		}
		response.NextContinuationToken = encodeContinuationToken(response.NextMarker)
	}
	return response, nil
}

// objectCursor iterates over current versions.
type objectCursor struct {
	iterator   kv.Iterator
	routingKey routing.Key
	marker     string
	result     summaryEncoder
}

func (c *objectCursor) seekStart() bool { return c.seek(c.marker + "\x00") }
func (c *objectCursor) next() bool      { return c.iterator.Next() }
func (c *objectCursor) key() []byte     { return c.iterator.Key()[keyPrefixSize:] }
func (c *objectCursor) isFull() bool    { return c.result.isFull() }
func (c *objectCursor) close() error    { return c.iterator.Close() }

func (c *objectCursor) seek(key string) bool {
	return c.iterator.SeekGE(encodeCurrentKey(c.routingKey, key))
}

func (c *objectCursor) collect() error {
	var current version
	if err := current.decode(c.iterator.Value()); err != nil {
		return err
	}
	const isLatest = false // Only ListObjectVersions sets it.
	c.result.addSummary(c.key(), &current, isLatest)
	return nil
}
