package index

import cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"

// putObjectReply holds the nested messages of a response in one allocation.
type putObjectReply struct {
	envelope cellindexv1.Response
	body     cellindexv1.Response_PutObject
	response cellindexv1.PutObjectResponse
}

func (b *bucketWriter) putObject(request *cellindexv1.PutObjectRequest) (*cellindexv1.Response, error) {
	latest, err := b.findLatest(request.Key)
	if err != nil {
		return nil, err
	}
	if err := b.checkPutConditions(request, latest); err != nil {
		return nil, err
	}
	requested := getPutAttributes(request)
	if err := b.checkIsStorable(requested.extended); err != nil {
		return nil, err
	}
	encoded := requested.encode(b.attributeBuffer)
	b.attributeBuffer = encoded[:0]
	var next entry
	next.size, next.etag = request.Size, parseETag(request.Etag)
	next.location, next.attributes = request.Location, encoded
	if err := b.addVersion(causePut, request.Key, &latest, &next); err != nil {
		return nil, err
	}
	reply := new(putObjectReply)
	reply.envelope.Body, reply.body.PutObject = &reply.body, &reply.response
	reply.response.VersionId, reply.response.LastModifiedMs = next.formatID(), next.lastModifiedMs
	reply.response.WriteId = int64(next.writeID())
	return &reply.envelope, nil
}

func getPutAttributes(m *cellindexv1.PutObjectRequest) attributes {
	extended := newExtendedAttributes(m.Retention, m.LegalHold, m.FrontEndAttributes)
	return attributes{m.ContentType, m.SystemMetadata, m.UserMetadata, m.Tags, extended}
}
