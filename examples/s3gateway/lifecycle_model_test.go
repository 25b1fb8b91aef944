package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

const dayMs = int64(fullDay / time.Millisecond)

// modelRule is a lifecycle rule whose meaning shares no code with the gateway. A zero field is absent.
type modelRule struct {
	isDisabled, needsTag, removesMarkers, hasPastDate bool
	prefix                                            string
	sizeAbove, currentDays, noncurrentDays, keptCount int
}

func generateRules(random *rand.Rand) (rules []modelRule) {
	for range 1 + random.IntN(3) {
		rule := modelRule{isDisabled: random.IntN(10) == 0, prefix: []string{"", "", "", "a", "b"}[random.IntN(5)]}
		switch random.IntN(6) {
		case 0:
			rule.removesMarkers = true
		case 1:
			rule.hasPastDate = true
		case 2, 3:
			rule.currentDays = 1 + random.IntN(20)
		}
		if rule == (modelRule{isDisabled: rule.isDisabled, prefix: rule.prefix}) || random.IntN(3) > 0 {
			rule.noncurrentDays, rule.keptCount = 1+random.IntN(20), random.IntN(3)
		}
		if !rule.removesMarkers && random.IntN(2) == 0 {
			rule.needsTag, rule.sizeAbove = random.IntN(4) > 0, random.IntN(2)
		}
		rules = append(rules, rule)
	}
	return rules
}

func formatModelRules(rules []modelRule) string {
	formatIf := func(isPresent bool, format string, arguments ...any) string {
		if !isPresent {
			return ""
		}
		return fmt.Sprintf(format, arguments...)
	}
	document := "<LifecycleConfiguration>"
	for _, r := range rules {
		document += "<Rule><Status>" + map[bool]string{false: "Enabled", true: "Disabled"}[r.isDisabled] + "</Status>" +
			"<Filter><And><Prefix>" + r.prefix + "</Prefix>" +
			formatIf(r.needsTag, "<Tag><Key>t</Key><Value>1</Value></Tag>") +
			formatIf(r.sizeAbove > 0, "<ObjectSizeGreaterThan>%d</ObjectSizeGreaterThan>", r.sizeAbove) +
			"</And></Filter>" +
			formatIf(r.removesMarkers,
				"<Expiration><ExpiredObjectDeleteMarker>true</ExpiredObjectDeleteMarker></Expiration>") +
			formatIf(r.hasPastDate, "<Expiration><Date>2020-01-01T00:00:00Z</Date></Expiration>") +
			formatIf(r.currentDays > 0, "<Expiration><Days>%d</Days></Expiration>", r.currentDays) +
			formatIf(r.noncurrentDays > 0,
				"<NoncurrentVersionExpiration><NoncurrentDays>%d</NoncurrentDays>%s</NoncurrentVersionExpiration>",
				r.noncurrentDays,
				formatIf(r.keptCount > 0, "<NewerNoncurrentVersions>%d</NewerNoncurrentVersions>", r.keptCount)) +
			"</Rule>"
	}
	return document + "</LifecycleConfiguration>"
}

// keyHistory holds the entries of one key, newest first.
type keyHistory []*cellindexv1.ObjectSummary

// isDue reports whether r expires the entry at index.
func (r modelRule) isDue(history keyHistory, index int, now time.Time) bool {
	hasPassed := func(startMs int64, dayCount int) bool {
		return dayCount > 0 && now.UnixMilli()/dayMs > startMs/dayMs+int64(dayCount)
	}
	entry := history[index]
	switch {
	case r.isDisabled, !strings.HasPrefix(entry.Key, r.prefix), r.needsTag && len(entry.Details.GetTags()) == 0,
		r.sizeAbove > 0 && entry.Size <= int64(r.sizeAbove):
		return false
	case index > 0:
		newerVersions := slices.DeleteFunc(slices.Clone(history[1:index]), (*cellindexv1.ObjectSummary).GetDeleteMarker)
		return len(newerVersions) >= r.keptCount && hasPassed(history[index-1].LastModifiedMs, r.noncurrentDays)
	case entry.DeleteMarker:
		return len(history) == 1 && (r.removesMarkers || hasPassed(entry.LastModifiedMs, r.currentDays))
	default:
		return r.hasPastDate || hasPassed(entry.LastModifiedMs, r.currentDays)
	}
}

func isDueByAnyRule(rules []modelRule, history keyHistory, index int, now time.Time) bool {
	return slices.ContainsFunc(rules, func(rule modelRule) bool { return rule.isDue(history, index, now) })
}

func (h keyHistory) containsWrite(entry *cellindexv1.ObjectSummary) bool {
	return slices.ContainsFunc(h, func(other *cellindexv1.ObjectSummary) bool { return other.WriteId == entry.WriteId })
}

// listExpiredIndexes returns the entries of h that were removed or hidden by a delete marker on the way to after.
func (h keyHistory) listExpiredIndexes(after keyHistory) (indexes []int) {
	hasNewMarker := len(after) > 0 && !h.containsWrite(after[0])
	for index, entry := range h {
		isReplacedByMarker := hasNewMarker && index > 0 && entry.VersionId == after[0].VersionId // Both are "null".
		if (!after.containsWrite(entry) && !isReplacedByMarker) || (index == 0 && hasNewMarker) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}
