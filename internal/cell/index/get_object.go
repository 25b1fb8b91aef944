package index

import (
	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/prefetch"
	"github.com/vokara/cellindex/internal/base/routing"
)

// getObjectReply holds the nested messages of a response in one allocation.
type getObjectReply struct {
	envelope cellindexv1.Response
	body     cellindexv1.Response_GetObject
	response cellindexv1.GetObjectResponse
	object   cellindexv1.Object
}

// QueueResponse adds response, which may be nil, to queue. That of a GET includes its nested messages.
func QueueResponse(queue *prefetch.Queue, response *cellindexv1.Response) {
	prefetch.AddEnclosing[getObjectReply](queue, response)
}

func (r *Reader) getObject(
	view kv.Reader,
	scope Scope,
	request *cellindexv1.GetObjectRequest,
) (*cellindexv1.Response, error) {
	partition := scope.getPartition()
	target, err := r.findRequestedEntry(view, partition, scope.Epoch, request)
	if err != nil {
		return nil, err
	}
	if err := target.checkReadConditions(request); err != nil {
		return nil, err
	}
	reply := new(getObjectReply)
	reply.envelope.Body, reply.body.GetObject, reply.response.Object = &reply.body, &reply.response, &reply.object
	if err := target.describeObject(request.Key, &reply.object); err != nil {
		return nil, err
	}
	if request.IncludeConfigurationRevision {
		if reply.response.ConfigurationRevision, err = readDocumentRevision(view, partition); err != nil {
			return nil, err
		}
	}
	if request.PartNumber != 0 || request.Range != nil {
		parts := partSet{reader: view, routingKey: partition.First, key: request.Key, upload: target.upload}
		reply.response.Parts, err = selectParts(parts, target.partCount, request)
		if err != nil {
			return nil, err
		}
	}
	return &reply.envelope, nil
}

// findRequestedEntry reads one storage key in the common case: the current
// version of a key in a recently read bucket.
func (r *Reader) findRequestedEntry(
	view kv.Reader,
	partition routing.Span,
	epoch routing.Epoch,
	request *cellindexv1.GetObjectRequest,
) (entry, error) {
	routingKey := partition.First
	names := bindNames(view, partition, epoch, request.Account, request.Bucket)
	readCurrentFirst := request.VersionId == "" && r.names.contains(names)
	if readCurrentFirst {
		if current, err := readEntry(view, encodeCurrentKey(routingKey, request.Key)); err != nil || current.found {
			return current, err
		}
	}
	var bucket bucketReader
	if err := bucket.open(view, partition, request.Account, request.Bucket); err != nil {
		return entry{}, err
	}
	if request.VersionId == "" {
		bucket.narrowDependencies(request.Key)
	}
	if readCurrentFirst {
		return bucket.findLatestMarker(request.Key)
	}
	r.names.add(names)
	return bucket.findEntry(request.Key, request.VersionId)
}

// dependOnHeader keeps a follower's read from waiting for the writes to other keys, which all change the
// bucket's counters. Call it directly after open, if the read uses no field outside the record's header.
func (b *bucketReader) dependOnHeader() {
	const typicalHeaderSize = 64
	if reads, isRecorded := b.reader.(*kv.ReadSet); isRecorded {
		reads.NarrowLastGet(b.encodeHeader(make([]byte, 0, typicalHeaderSize)))
	}
}

// narrowDependencies is dependOnHeader for a read of the latest entry of key. Such a read also uses
// deleteMarkerCount, but only to skip reading the key's marker.
func (b *bucketReader) narrowDependencies(key string) {
	b.dependOnHeader()
	if reads, isRecorded := b.reader.(*kv.ReadSet); isRecorded {
		reads.AddKey(encodeHistoryKey(b.routingKey, key, latestMarkerSlot))
	}
}

// checkIsReadable returns S3's error for a GET of a missing entry or a delete marker.
func (e *entry) checkIsReadable(key, versionID string) error {
	if versionID != "" {
		return e.checkIsObject(key, versionID, cellindexv1.Error_METHOD_NOT_ALLOWED)
	}
	return e.checkIsObject(key, versionID, cellindexv1.Error_NO_SUCH_KEY)
}

func (e *entry) checkReadConditions(request *cellindexv1.GetObjectRequest) error {
	if err := e.checkIsReadable(request.Key, request.VersionId); err != nil {
		return err
	}
	if err := e.checkIfMatch(request.Key, request.VersionId, request.IfMatch); err != nil {
		return err
	}
	return e.checkIfNoneMatch(request.Key, request.IfNoneMatch, cellindexv1.Error_NOT_MODIFIED)
}

// describeObject fills object from v.
func (v *version) describeObject(key string, object *cellindexv1.Object) error {
	decoded, err := decodeAttributes(v.attributes)
	object.Key = key
	object.VersionId = v.formatID()
	object.Size = v.size
	object.Etag = v.etag.String()
	object.Location = v.location
	object.LastModifiedMs = v.lastModifiedMs
	object.PartCount = int32(v.partCount)
	object.WriteId = int64(v.writeID())
	object.ContentType = decoded.contentType
	object.SystemMetadata = decoded.system
	object.UserMetadata = decoded.user
	object.Tags = decoded.tags
	object.Retention, object.LegalHold = decoded.extended.GetRetention(), decoded.extended.GetLegalHold()
	object.FrontEndAttributes = decoded.extended.GetFrontEndAttributes()
	return err
}
