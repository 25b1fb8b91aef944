// Package replay applies a change feed to a copy of its bucket, and compares that with an export.
package replay

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

type versionAddress struct{ key, versionID string }

// Replica is the result of a replay. The zero value is an empty bucket.
type Replica struct {
	versions map[versionAddress]*cellindexv1.ObjectVersion
	// sequencers has that of the last change of each key.
	sequencers map[string]string
	// mayRepeat means that the replay began before the snapshot to which it applies.
	mayRepeat bool
}

// NewReplica starts from an export. Unless isExact, the changes can start before its snapshot.
func NewReplica(exported []*cellindexv1.ObjectVersion, isExact bool) *Replica {
	r := &Replica{mayRepeat: !isExact}
	for _, version := range exported {
		r.setVersion(removeFileFields(version))
	}
	return r
}

func removeFileFields(exported *cellindexv1.ObjectVersion) *cellindexv1.ObjectVersion {
	version := exported.CloneVT()
	version.IsLatest, version.NewerVersionCount, version.BucketVersioning, version.BucketVersionCount = nil, 0, 0, nil
	return version
}

func (r *Replica) setVersion(version *cellindexv1.ObjectVersion) {
	if r.versions == nil {
		r.versions = map[versionAddress]*cellindexv1.ObjectVersion{}
	}
	r.versions[versionAddress{version.Key, version.VersionId}] = version
}

// Apply returns an error for a change that is repeated, out of order, or impossible after the earlier ones.
func (r *Replica) Apply(change *cellindexv1.Change) error {
	if previous := r.sequencers[change.Key]; change.Sequencer <= previous {
		return fmt.Errorf("change {%v} follows sequencer %q, expected a lower one", change, previous)
	}
	if r.sequencers == nil {
		r.sequencers = map[string]string{}
	}
	r.sequencers[change.Key] = change.Sequencer
	address := versionAddress{change.Key, change.VersionId}
	needsEntry := change.Kind == cellindexv1.Change_DELETE || change.Kind == cellindexv1.Change_UPDATE
	if previous := r.versions[address]; needsEntry && !r.mayRepeat && previous.GetWriteId() != change.WriteId {
		return fmt.Errorf("change {%v} follows version {%v}, expected one with its write_id", change, previous)
	}
	switch change.Kind {
	case cellindexv1.Change_DELETE:
		delete(r.versions, address)
	case cellindexv1.Change_PUT, cellindexv1.Change_DELETE_MARKER, cellindexv1.Change_UPDATE:
		r.setVersion(change.Version)
	default:
	}
	return nil
}

// Compare returns the first difference from an export.
func (r *Replica) Compare(exported []*cellindexv1.ObjectVersion) error {
	replayed := slices.SortedFunc(maps.Values(r.versions), func(a, b *cellindexv1.ObjectVersion) int {
		return cmp.Or(cmp.Compare(a.Key, b.Key), cmp.Compare(b.WriteId, a.WriteId))
	})
	for i := range min(len(replayed), len(exported)) {
		if expected := removeFileFields(exported[i]); !expected.EqualVT(replayed[i]) {
			return fmt.Errorf("version %d of the replay is {%v}, expected {%v} as in the export",
				i, replayed[i], expected)
		}
	}
	if len(replayed) != len(exported) {
		return fmt.Errorf("the replay has %d versions, expected the %d of the export", len(replayed), len(exported))
	}
	return nil
}
