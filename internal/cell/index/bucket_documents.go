package index

import (
	"cmp"
	"regexp"
	"slices"
	"strings"

	"google.golang.org/protobuf/reflect/protoreflect"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/routing"
)

// The limits bound the configuration record, which each change rewrites and sends to every partition.
const (
	maxDocumentCount     = 16
	maxTotalDocumentSize = 256 << 10
)

var documentNamePattern = regexp.MustCompile(`^[a-z0-9._-]{1,64}$`)

// getDocumentRevision returns the revision that the API shows. It is 0 without documents, so that
// no other bucket spends bytes on its copy in the bucketRecord.
func getDocumentRevision(configuration *cellindexv1.BucketConfiguration) uint64 {
	if len(configuration.GetDocuments()) == 0 {
		return 0
	}
	return configuration.Revision
}

// readDocumentRevision is for a read that has found the bucket.
func readDocumentRevision(view kv.Reader, partition routing.Span) (uint64, error) {
	var bucket bucketReader
	if err := bucket.load(view, partition); err != nil {
		return 0, err
	}
	bucket.dependOnHeader()
	return bucket.documentRevision, nil
}

// addDocumentRevision sets the field configuration_revision of response, if it has one. response may be nil.
func (r *bucketRecord) addDocumentRevision(response *cellindexv1.Response) {
	if r.documentRevision == 0 || response == nil {
		return
	}
	envelope := response.ProtoReflect()
	body := envelope.Mutable(envelope.WhichOneof(envelope.Descriptor().Oneofs().Get(0))).Message()
	if field := body.Descriptor().Fields().ByName("configuration_revision"); field != nil {
		body.Set(field, protoreflect.ValueOfUint64(r.documentRevision))
	}
}

// checkRevision evaluates the condition in field, unless expected is nil.
func (r *bucketRecord) checkRevision(field string, expected *uint64) error {
	if expected == nil || *expected == r.documentRevision {
		return nil
	}
	return cellindexv1.Errorf(cellindexv1.Error_PRECONDITION_FAILED,
		"the configuration of bucket %q has revision %d, but %s is %d", r.name, r.documentRevision, field, *expected)
}

func searchDocuments(sorted []*cellindexv1.BucketDocument, name string) (index int, found bool) {
	return slices.BinarySearchFunc(sorted, name, func(document *cellindexv1.BucketDocument, name string) int {
		return strings.Compare(document.Name, name)
	})
}

func answerGetBucketConfiguration(
	b bucketReader, _ Scope, request *cellindexv1.GetBucketConfigurationRequest,
) (*cellindexv1.Response, error) {
	stored, err := b.readConfiguration()
	if err != nil {
		return nil, err
	}
	response := &cellindexv1.GetBucketConfigurationResponse{Revision: b.documentRevision}
	if index, found := searchDocuments(stored.Documents, request.Name); found {
		response.Value = stored.Documents[index].Value
	}
	return response.Envelope(), nil
}

func (b *bucketWriter) putBucketConfiguration(
	request *cellindexv1.PutBucketConfigurationRequest,
) (*cellindexv1.Response, error) {
	if b.protocolVersion < configurationProtocolVersion {
		return nil, newProtocolVersionError("PutBucketConfiguration", configurationProtocolVersion)
	}
	next, err := b.readConfiguration()
	if err != nil {
		return nil, err
	}
	index, found := searchDocuments(next.Documents, request.Name)
	if found {
		next.Documents = slices.Delete(next.Documents, index, index+1)
	}
	if len(request.Value) > 0 {
		added := &cellindexv1.BucketDocument{Name: request.Name, Value: request.Value}
		next.Documents = slices.Insert(next.Documents, index, added)
	}
	if err := cmp.Or(b.checkRevision("if_revision", request.IfRevision), checkDocuments(next.Documents)); err != nil {
		return nil, err
	}
	err = b.updateConfiguration(func(*cellindexv1.BucketConfiguration) *cellindexv1.BucketConfiguration { return next })
	if err != nil {
		return nil, err
	}
	return (&cellindexv1.PutBucketConfigurationResponse{Revision: b.documentRevision}).Envelope(), nil
}

func checkDocumentName(name string) error {
	if !documentNamePattern.MatchString(name) {
		return newInvalidArgument(`name is %s, expected 1 to 64 characters of a-z, 0-9, ".", "_" and "-"`,
			quoteValue(name))
	}
	return nil
}

func checkGetBucketConfiguration(m *cellindexv1.GetBucketConfigurationRequest) error {
	return checkDocumentName(m.Name)
}

func checkPutBucketConfiguration(m *cellindexv1.PutBucketConfigurationRequest) error {
	return cmp.Or(checkDocumentName(m.Name), checkSize("value", len(m.Value), 0, maxTotalDocumentSize))
}

// checkDocuments checks all documents of a bucket.
func checkDocuments(documents []*cellindexv1.BucketDocument) error {
	totalSize, previousName := 0, ""
	for i, document := range documents {
		err := cmp.Or(
			checkDocumentName(document.GetName()),
			checkSize("value", len(document.GetValue()), 1, maxTotalDocumentSize),
			checkNoUnknownFields(document.ProtoReflect().GetUnknown()))
		if err == nil && document.Name <= previousName {
			err = newInvalidArgument("name is %q, expected one above the preceding %q", document.Name, previousName)
		}
		if err != nil {
			return qualifyField("documents", i, err)
		}
		totalSize, previousName = totalSize+len(document.Value), document.Name
	}
	if len(documents) > maxDocumentCount || totalSize > maxTotalDocumentSize {
		return newInvalidArgument("documents would have %d entries of %d bytes in total, expected at most %d and %d",
			len(documents), totalSize, maxDocumentCount, maxTotalDocumentSize)
	}
	return nil
}
