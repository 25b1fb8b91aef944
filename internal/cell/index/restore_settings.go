package index

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
)

// Invariant: only the first step of a restore changes a setting. Without RestoresSettings, it changes only what the
// restored versions need in an existing bucket, and gives a deleted bucket no document with lifecycle rules.

// isLifecycleDocument reports whether a front end deletes versions by document, whose value is opaque to the index.
func isLifecycleDocument(document *cellindexv1.BucketDocument) bool {
	return strings.Contains(document.Name, "lifecycle")
}

// selectConfiguration returns the result of the first step for current, which is empty unless the bucket exists.
func (r *BucketRestore) selectConfiguration(
	current *cellindexv1.BucketConfiguration, exists, restoresSettings bool,
) *cellindexv1.BucketConfiguration {
	next := r.earlierConfiguration.CloneVT()
	switch {
	case restoresSettings:
	case !exists:
		next.Documents = slices.DeleteFunc(next.Documents, isLifecycleDocument)
	default:
		next.Documents, next.ObjectLock = current.Documents, current.ObjectLock
		if r.earlierConfiguration.ObjectLock.GetEnabled() && !current.ObjectLock.GetEnabled() {
			next.ObjectLock = &cellindexv1.ObjectLockConfiguration{Enabled: true}
		}
		if current.Versioning != cellindexv1.Bucket_UNVERSIONED {
			next.Versioning = current.Versioning
		}
	}
	if next.Versioning == cellindexv1.Bucket_UNVERSIONED && current.Versioning != next.Versioning {
		// An unversioned bucket can have no history, which a concurrent write may have added.
		next.Versioning = cellindexv1.Bucket_SUSPENDED
	}
	keepObjectLock(current, next)
	return next
}

// planSettings returns the configuration after the first step, and lists the differences in plan.
func (r *BucketRestore) planSettings(
	current *bucketReader, plan *cellindexv1.BucketRestorePlan,
) (_ *cellindexv1.BucketConfiguration, err error) {
	stored := &cellindexv1.BucketConfiguration{}
	if current.exists {
		if stored, err = current.readConfiguration(); err != nil {
			return nil, err
		}
	}
	next := r.selectConfiguration(stored, current.exists, r.RestoresSettings)
	plan.ChangedSettings = describeSettingChanges(stored, next)
	if r.restoresChangeFeed(current) {
		plan.ChangedSettings = append(plan.ChangedSettings, "enable the change feed")
	}
	plan.OmittedSettings = describeSettingChanges(next, r.selectConfiguration(stored, current.exists, true))
	return next, nil
}

// PlanSettings lists in plan what the first step would do to the settings in view. Only the first partition has any.
func (r *BucketRestore) PlanSettings(view kv.Reader, plan *cellindexv1.BucketRestorePlan) error {
	var current bucketReader
	if err := current.loadRecord(view, r.GetStart()); err != nil || r.StartKey != "" {
		return err
	}
	_, err := r.planSettings(&current, plan)
	return err
}

// restoresChangeFeed is true only if a recovery has lost the bucket's record, and with it the setting of the feed.
func (r *BucketRestore) restoresChangeFeed(current *bucketReader) bool {
	return current.generation == 0 && r.earlier[0].feed.isEnabled
}

// restoreBucket creates a deleted bucket again, and sets the configuration. It keeps the generation, because bucket
// IDs never decrease.
func (r *BucketRestore) restoreBucket(b *bucketWriter, plan *cellindexv1.BucketRestorePlan) error {
	next, err := r.planSettings(&b.bucketReader, plan)
	if err != nil {
		return err
	}
	earlier := r.earlier[0]
	if !b.exists {
		b.markExisting()
		b.recordStateChange()
	}
	if r.restoresChangeFeed(&b.bucketReader) {
		b.setChangeFeed(true)
	}
	if earlier.demotionCount > b.demotionCount { // It is no change of role, which would confirm an owner.
		b.demotionCount = earlier.demotionCount
		b.recordStateChange()
	}
	b.account, b.name, b.creationTimeMs = earlier.account, earlier.name, earlier.creationTimeMs
	b.generation, b.modified = max(b.generation, earlier.generation), true
	return b.updateConfiguration(func(*cellindexv1.BucketConfiguration) *cellindexv1.BucketConfiguration {
		return next
	})
}

// describeSettingChanges returns one imperative phrase for each difference.
func describeSettingChanges(before, after *cellindexv1.BucketConfiguration) (changes []string) {
	if before.Versioning != after.Versioning {
		changes = append(changes, fmt.Sprintf("change versioning from %v to %v", before.Versioning, after.Versioning))
	}
	if after.ObjectLock.GetEnabled() && !before.ObjectLock.GetEnabled() {
		changes = append(changes, "enable Object Lock")
	}
	ruleBefore := newRetentionRule(before.ObjectLock.GetDefaultRetention())
	if ruleAfter := newRetentionRule(after.ObjectLock.GetDefaultRetention()); ruleBefore != ruleAfter {
		changes = append(changes,
			fmt.Sprintf("change the default retention from %s to %s", ruleBefore.format(), ruleAfter.format()))
	}
	for _, document := range after.Documents {
		if position, isFound := searchDocuments(before.Documents, document.Name); !isFound {
			changes = append(changes, fmt.Sprintf("add document %q", document.Name))
		} else if !bytes.Equal(before.Documents[position].Value, document.Value) {
			changes = append(changes, fmt.Sprintf("replace document %q", document.Name))
		}
	}
	for _, document := range before.Documents {
		if _, isFound := searchDocuments(after.Documents, document.Name); !isFound {
			changes = append(changes, fmt.Sprintf("delete document %q", document.Name))
		}
	}
	return changes
}

func (r retentionRule) format() string {
	switch {
	case r.days != 0:
		return fmt.Sprintf("%v for %d days", r.mode, r.days)
	case r.years != 0:
		return fmt.Sprintf("%v for %d years", r.mode, r.years)
	default:
		return "none"
	}
}
