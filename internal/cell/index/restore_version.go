package index

import (
	"errors"
	"slices"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
)

func (b *bucketWriter) restoreVersion(requested *VersionRestore) error {
	changes, err := b.planVersionRestore(requested)
	if err == nil && len(changes) > 0 {
		err = b.applyVersionChanges(requested.key, changes...)
	}
	if requested.IsLocked = errors.Is(err, cellindexv1.Error_OBJECT_LOCKED); requested.IsLocked {
		return nil
	}
	if err != nil || len(changes) == 0 || requested.restored == nil || !b.isVersioned() {
		return err
	}
	return b.restoreAlias(requested.key, requested.restored)
}

// planVersionRestore returns no change if the version is as requested.
func (b *bucketReader) planVersionRestore(requested *VersionRestore) ([]versionChange, error) {
	existing, isRestored, err := b.findChangedEntry(requested)
	if err != nil || isRestored || (!existing.found && requested.restored == nil) {
		return nil, err
	}
	changes := []versionChange{{cause: causeRestore, before: existing.getIfFound(), restoredParts: requested.parts}}
	if requested.restored != nil {
		changes[0].after = &entry{version: *requested.restored, found: true, isLatest: true}
	}
	if !b.isVersioned() {
		return changes, nil
	}
	return b.addHistoryChanges(requested.key, changes)
}

// addHistoryChanges appends what the only element of changes implies for the other entries of key.
// It also decides whether the restored version is the latest.
func (b *bucketReader) addHistoryChanges(key string, changes []versionChange) ([]versionChange, error) {
	restored := changes[0].after
	isRemoved := func(candidate *entry) bool {
		return slices.ContainsFunc(changes, func(change versionChange) bool {
			return change.before != nil && change.before.sequence == candidate.sequence
		})
	}
	newest, err := b.findLatest(key)
	if err == nil && restored != nil {
		// A later import can have given the sequence to a version with another ID.
		other := newest
		if other.found && other.sequence > restored.sequence {
			other, err = readEntry(b.reader, encodeHistoryKey(b.routingKey, key, restored.sequence))
		}
		if other.found && other.sequence == restored.sequence && !isRemoved(&other) {
			changes = append(changes, versionChange{cause: causeRestore, before: &other})
		}
	}
	for err == nil && newest.found && isRemoved(&newest) {
		newest, err = b.findOlderEntry(key, newest.sequence, nil)
	}
	if err != nil || !newest.found {
		return changes, err
	}
	moved := newest
	moved.isLatest = restored == nil || newest.sequence > restored.sequence
	if restored != nil {
		restored.isLatest = !moved.isLatest
	}
	switch {
	case moved.isLatest == newest.isLatest:
		return changes, nil
	case moved.isLatest:
		return append(changes, versionChange{cause: causePromotion, before: &newest, after: &moved}), nil
	default:
		return append(changes, versionChange{cause: causeSupersession, before: &newest, after: &moved}), nil
	}
}

func (b *bucketWriter) copyParts(parts kv.Batch, destination partSet) error {
	prefix := destination.encodePrefixes().getWrittenKey()
	for part, err := range parts.All() {
		if err != nil {
			return err
		}
		b.writer.Set(append(prefix, part.Key...), part.Value)
	}
	return nil
}

// restoreAlias undoes what a later import or a deletion of the bucket has done to the ID of restored.
func (b *bucketWriter) restoreAlias(key string, restored *version) error {
	if restored.isNull {
		return nil
	}
	resolved, err := b.resolveVersionID("version_id", key, restored.formatID())
	if err != nil && !errors.Is(err, cellindexv1.Error_INVALID_ARGUMENT) {
		return err
	}
	if resolved != restored.sequence {
		b.set(encodeAliasKey(b.routingKey, key, restored.formatID()), appendInteger(b.valueBuffer, restored.sequence))
	}
	return nil
}
