package simulation

import (
	"maps"
	"slices"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// modelDocuments are the names that a bucketModel covers. A restore revives no rules of the second.
var modelDocuments = []string{"policy", "s3.lifecycle"}

// bucketModel is what a client can read of the bulk bucket. The zero value is a deleted bucket.
type bucketModel struct {
	Exists     bool
	Versioning cellindexv1.Bucket_Versioning
	Documents  map[string]string
	// Versions has the newest version of each key first.
	Versions map[string][]modelVersion
}

type modelVersion struct {
	// ETag is empty in a delete marker.
	ETag   string
	IsNull bool
}

func newBucketModel() bucketModel {
	return bucketModel{Exists: true, Documents: map[string]string{}, Versions: map[string][]modelVersion{}}
}

func (m bucketModel) clone() bucketModel {
	m.Documents, m.Versions = maps.Clone(m.Documents), maps.Clone(m.Versions)
	return m
}

// writeKey is a PutObject, or a DeleteObject if etag is empty.
func (m bucketModel) writeKey(key, etag string) {
	added := modelVersion{etag, m.Versioning != cellindexv1.Bucket_ENABLED}
	isReplaced := func(existing modelVersion) bool { return existing.IsNull && added.IsNull }
	kept := slices.DeleteFunc(slices.Clone(m.Versions[key]), isReplaced)
	if m.Versions[key] = slices.Insert(kept, 0, added); etag == "" && m.Versioning == cellindexv1.Bucket_UNVERSIONED {
		delete(m.Versions, key)
	}
}

// applyRestore returns the result of a restore of m to earlier.
func (m bucketModel) applyRestore(earlier bucketModel) bucketModel {
	restored := earlier.clone()
	if !m.Exists {
		delete(restored.Documents, modelDocuments[1])
		return restored
	}
	if restored.Documents = maps.Clone(m.Documents); m.Versioning != cellindexv1.Bucket_UNVERSIONED {
		restored.Versioning = m.Versioning
	}
	return restored
}

// listVersions returns all versions of the bulk bucket.
func (p restoreProbe) listVersions() (versions []*cellindexv1.ObjectSummary) {
	request := &cellindexv1.ListObjectVersionsRequest{Account: bulkName, Bucket: bulkName}
	for {
		page, err := p.writer.client.ListObjectVersions(p.t.Context(), request.CloneVT())
		require.NoError(p.t, err)
		if versions = append(versions, page.Versions...); !page.IsTruncated {
			return versions
		}
		request.KeyMarker, request.VersionIdMarker = page.NextKeyMarker, page.NextVersionIdMarker
	}
}

func (p restoreProbe) readModel() bucketModel {
	ctx, client := p.t.Context(), p.writer.client
	described, err := client.GetBucket(ctx, &cellindexv1.GetBucketRequest{Account: bulkName, Bucket: bulkName})
	if cellindexv1.AsError(err).GetReason() == cellindexv1.Error_NO_SUCH_BUCKET {
		return bucketModel{}
	}
	require.NoError(p.t, err)
	actual := newBucketModel()
	actual.Versioning = described.Bucket.Versioning
	for _, name := range modelDocuments {
		document, err := client.GetBucketConfiguration(ctx,
			&cellindexv1.GetBucketConfigurationRequest{Account: bulkName, Bucket: bulkName, Name: name})
		require.NoError(p.t, err)
		if len(document.Value) > 0 {
			actual.Documents[name] = string(document.Value)
		}
	}
	for _, listed := range p.listVersions() {
		isNull := listed.VersionId == "" || listed.VersionId == "null"
		actual.Versions[listed.Key] = append(actual.Versions[listed.Key], modelVersion{listed.Etag, isNull})
	}
	return actual
}
