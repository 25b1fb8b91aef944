package replicadir

import (
	"cmp"
	"slices"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/storage"
	"github.com/vokara/cellindex/internal/storage/raftlog"
)

// InspectFunc describes in inspection what the files of a state machine hold after termStarts have shortened log.
// It lists only the buckets in span.
type InspectFunc func(
	log *raftlog.Log, store *storage.Store, span routing.Span, termStarts []*peerpb.TermStart,
	inspection *peerpb.ReplicaInspection,
) error

// Inspect fills inspection, which must have the replica's manifest, for the span and the term starts of target.
func (f *Files) Inspect(
	inspectReplica InspectFunc, target *peerpb.HostTarget, inspection *peerpb.ReplicaInspection,
) error {
	span, err := routing.ParseSpan(cmp.Or(target.ContentSpan, routing.FullSpan.Proto()))
	if err != nil {
		return err
	}
	return inspectReplica(f.Log, f.Store, span, SelectTermStarts(target.TermStarts, inspection.Manifest), inspection)
}

// SelectTermStarts returns those that belong to the incarnation of manifest.
func SelectTermStarts(termStarts []*peerpb.TermStart, manifest *peerpb.ReplicaManifest) []*peerpb.TermStart {
	return slices.DeleteFunc(slices.Clone(termStarts), func(start *peerpb.TermStart) bool {
		return start.Incarnation != manifest.GetCell().GetIncarnation()
	})
}
