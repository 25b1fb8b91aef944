package index

import (
	"cmp"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

const (
	maxDefaultRetentionYears = 100
	maxDefaultRetentionDays  = 365 * maxDefaultRetentionYears
	// maxRetainUntilMs is the end of the year 9999. It rejects times in microseconds.
	maxRetainUntilMs = 253_402_300_799_999
)

func checkRetentionMode(mode cellindexv1.ObjectRetention_Mode) error {
	if mode != cellindexv1.ObjectRetention_GOVERNANCE && mode != cellindexv1.ObjectRetention_COMPLIANCE {
		return newInvalidArgument("mode is %v, expected GOVERNANCE or COMPLIANCE", mode)
	}
	return nil
}

// checkRetention accepts nil. A time in seconds would be a retention that has ended, so it is refused.
func checkRetention(retention *cellindexv1.ObjectRetention) error {
	if retention == nil {
		return nil
	}
	err := cmp.Or(checkNoUnknownFields(retention.ProtoReflect().GetUnknown()), checkRetentionMode(retention.Mode))
	if end := retention.RetainUntilMs; err == nil && (end < minLastModifiedMs || end > maxRetainUntilMs) {
		return newInvalidArgument(
			"retain_until_ms is %d, expected Unix time in milliseconds, from %d (the year 1973) to %d (9999)",
			end, minLastModifiedMs, maxRetainUntilMs)
	}
	return err
}

func checkPutObjectRetention(m *cellindexv1.PutObjectRetentionRequest) error {
	return cmp.Or(checkVersionAddress(m.Key, m.VersionId), checkRetention(getRequestedRetention(m)))
}

func checkPutObjectLegalHold(m *cellindexv1.PutObjectLegalHoldRequest) error {
	return checkVersionAddress(m.Key, m.VersionId)
}

func checkPutObjectLockConfiguration(m *cellindexv1.PutObjectLockConfigurationRequest) error {
	return checkObjectLock(m.Enabled, m.DefaultRetention)
}

// checkObjectLock checks the fields of an ObjectLockConfiguration.
func checkObjectLock(isEnabled bool, rule *cellindexv1.DefaultRetention) error {
	if !isEnabled {
		return newInvalidArgument("enabled is false, expected true because Object Lock cannot be disabled")
	}
	if rule == nil {
		return nil
	}
	err := cmp.Or(
		checkNoUnknownFields(rule.ProtoReflect().GetUnknown()),
		checkRetentionMode(rule.Mode),
		checkRange("days", int64(rule.Days), 0, maxDefaultRetentionDays),
		checkRange("years", int64(rule.Years), 0, maxDefaultRetentionYears))
	if err == nil && (rule.Days == 0) == (rule.Years == 0) {
		err = newInvalidArgument("days is %d and years is %d, expected exactly one of them", rule.Days, rule.Years)
	}
	return qualifyMessageField("default_retention", err)
}

func checkImportedObjectLock(
	imported *cellindexv1.BucketConfiguration, versioning cellindexv1.Bucket_Versioning,
) error {
	const field = "configuration.object_lock"
	lock := imported.GetObjectLock()
	if lock == nil {
		return nil
	}
	if versioning != cellindexv1.Bucket_ENABLED {
		return newInvalidArgument("versioning is %v, expected ENABLED because %s is set", versioning, field)
	}
	return cmp.Or(
		checkNestedFields(field, lock),
		qualifyMessageField(field, checkObjectLock(lock.Enabled, lock.DefaultRetention)))
}

// CheckLocks follows the last version. configuration is that of the import, and may be nil.
func (c *ImportChecker) CheckLocks(configuration *cellindexv1.BucketConfiguration) error {
	if c.hasLockedVersion && !configuration.GetObjectLock().GetEnabled() {
		return newInvalidArgument("a version has a retention or legal hold, " +
			`but no line has "bucketConfiguration": {"objectLock": {"enabled": true}}`)
	}
	return nil
}
