package cellindexv1

import "slices"

// These are in the years 1973 and 2100. They exclude times in seconds and in microseconds.
const (
	MinLastModifiedMs = 100_000_000_000
	MaxLastModifiedMs = 4_102_444_800_000
)

// IsPlausibleTime reports whether an import accepts lastModifiedMs, which is 0 for an absent time.
func IsPlausibleTime(lastModifiedMs int64) bool {
	return lastModifiedMs == 0 || (lastModifiedMs >= MinLastModifiedMs && lastModifiedMs <= MaxLastModifiedMs)
}

// HasPlausibleTimes reports whether PutVersion accepts version and its parts without allow_any_time.
func HasPlausibleTimes(version *ObjectVersion) bool {
	return IsPlausibleTime(version.LastModifiedMs) &&
		!slices.ContainsFunc(version.Parts, func(part *Part) bool { return !IsPlausibleTime(part.GetLastModifiedMs()) })
}
