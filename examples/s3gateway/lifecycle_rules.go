package main

import (
	"cmp"
	"crypto/rand"
	"encoding/xml"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/versity/versitygw/s3err"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

const (
	fullDay             = 24 * time.Hour
	maxRuleCount        = 1000
	maxRuleIDLength     = 255
	maxKeptVersionCount = 100
	// maxRuleDayCount keeps a period within the range of time.Duration.
	maxRuleDayCount = 100_000
)

// lifecycleElements lack the transitions, because the gateway has one kind of storage.
var lifecycleElements = parseNames(
	"Rule* Rule/Filter/Tag* Rule/Filter/And/Tag*",
	"Rule/ID Rule/Status Rule/Prefix Rule/Filter/Prefix Rule/Filter/Tag/Key Rule/Filter/Tag/Value",
	"Rule/Filter/ObjectSizeGreaterThan Rule/Filter/ObjectSizeLessThan Rule/Filter/And/Prefix Rule/Filter/And/Tag/Key",
	"Rule/Filter/And/Tag/Value Rule/Filter/And/ObjectSizeGreaterThan Rule/Filter/And/ObjectSizeLessThan",
	"Rule/Expiration/Date Rule/Expiration/Days Rule/Expiration/ExpiredObjectDeleteMarker",
	"Rule/NoncurrentVersionExpiration/NoncurrentDays Rule/NoncurrentVersionExpiration/NewerNoncurrentVersions",
	"Rule/AbortIncompleteMultipartUpload/DaysAfterInitiation")

type lifecycleConfiguration struct {
	XMLName xml.Name        `xml:"LifecycleConfiguration"`
	Rules   []lifecycleRule `xml:"Rule"`
}

type lifecycleRule struct {
	ID, Status string
	Prefix     *string
	Filter     *lifecycleFilter
	Expiration *struct {
		Date                      *time.Time
		Days                      *int
		ExpiredObjectDeleteMarker *bool
	}
	NoncurrentVersionExpiration *struct {
		NoncurrentDays          int
		NewerNoncurrentVersions *int
	}
	AbortIncompleteMultipartUpload *struct{ DaysAfterInitiation int }
}

// lifecycleFilter is the conjunction of all its fields. The nil filter matches everything.
type lifecycleFilter struct {
	Prefix                                    *string
	Tags                                      []struct{ Key, Value string } `xml:"Tag"`
	ObjectSizeGreaterThan, ObjectSizeLessThan *sizeBound
	And                                       *lifecycleFilter
}

// sizeBound refuses an empty element, which encoding/xml would read as 0.
type sizeBound int64

// UnmarshalText implements encoding.TextUnmarshaler.
func (b *sizeBound) UnmarshalText(text []byte) error {
	parsed, err := strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64)
	*b = sizeBound(parsed)
	return err
}

// checkSchema is for new rules only, because stored ones must stay in effect.
func (f *lifecycleFilter) checkSchema(maxTagCount int) error {
	if f == nil {
		return nil
	}
	isNegative := func(bound *sizeBound) bool { return bound != nil && *bound < 0 }
	hasEmptyKey := slices.ContainsFunc(f.Tags, func(tag struct{ Key, Value string }) bool { return tag.Key == "" })
	switch {
	case len(f.Tags) > maxTagCount:
		return newMalformedXML("a Filter has %d Tag elements, expected them inside And", len(f.Tags))
	case f.And != nil && f.And.Prefix == nil && !f.And.dependsOnContent():
		return newMalformedXML("an And element is empty; an empty Filter matches every object")
	case hasEmptyKey || isNegative(f.ObjectSizeGreaterThan) || isNegative(f.ObjectSizeLessThan):
		return newInvalidArgument("a Filter has a Tag without a Key, or a negative size")
	}
	return f.And.checkSchema(math.MaxInt)
}

// parseLifecycle checks a request's document, and gives each rule an ID.
func parseLifecycle(document []byte) (parsed lifecycleConfiguration, _ error) {
	if err := checkElements(document, lifecycleElements...); err != nil {
		return parsed, err
	}
	if xml.Unmarshal(document, &parsed) != nil || len(parsed.Rules) == 0 || len(parsed.Rules) > maxRuleCount {
		return parsed, s3err.GetAPIError(s3err.ErrMalformedXML)
	}
	isUsed := map[string]bool{}
	for i := range parsed.Rules {
		rule := &parsed.Rules[i]
		rule.ID = cmp.Or(rule.ID, rand.Text())
		if isUsed[rule.ID] || utf8.RuneCountInString(rule.ID) > maxRuleIDLength {
			return parsed, newInvalidArgument("the ID of rule %d is repeated, or has over %d characters",
				i+1, maxRuleIDLength)
		}
		isUsed[rule.ID] = true
		if err := cmp.Or(rule.checkStructure(), rule.checkValues()); err != nil {
			return parsed, err
		}
	}
	return parsed, nil
}

func countTrue(values ...bool) int {
	return len(slices.DeleteFunc(values, func(value bool) bool { return !value }))
}

func (r *lifecycleRule) checkStructure() error {
	expiration := r.Expiration
	isAmbiguous := expiration != nil &&
		countTrue(expiration.Date != nil, expiration.Days != nil, expiration.ExpiredObjectDeleteMarker != nil) != 1
	if (r.Status != "Enabled" && r.Status != "Disabled") || (r.Prefix == nil) == (r.Filter == nil) || isAmbiguous {
		return s3err.GetAPIError(s3err.ErrMalformedXML)
	}
	selectsByKeyAlone := r.AbortIncompleteMultipartUpload != nil || r.removesMarkersAtOnce()
	switch {
	case expiration == nil && r.NoncurrentVersionExpiration == nil && r.AbortIncompleteMultipartUpload == nil:
		return newInvalidRequest("rule %q has no action", r.ID)
	case selectsByKeyAlone && r.Filter.dependsOnContent():
		return newInvalidRequest("rule %q has a tag or size filter, which no upload or delete marker matches", r.ID)
	default:
		return nil
	}
}

func (r *lifecycleRule) checkValues() (err error) {
	checkCount := func(element string, count *int, maximum int) {
		if count != nil && (*count < 1 || *count > maximum) {
			err = newInvalidArgument("%s of rule %q is %d, expected 1 to %d", element, r.ID, *count, maximum)
		}
	}
	if expiration := r.Expiration; expiration != nil {
		checkCount("Days", expiration.Days, maxRuleDayCount)
		if date := expiration.Date; date != nil && !date.Truncate(fullDay).Equal(*date) {
			return newInvalidArgument("Date of rule %q is %v, expected midnight UTC", r.ID, date)
		}
	}
	if noncurrent := r.NoncurrentVersionExpiration; noncurrent != nil {
		checkCount("NoncurrentDays", &noncurrent.NoncurrentDays, maxRuleDayCount)
		checkCount("NewerNoncurrentVersions", noncurrent.NewerNoncurrentVersions, maxKeptVersionCount)
	}
	if abort := r.AbortIncompleteMultipartUpload; abort != nil {
		checkCount("DaysAfterInitiation", &abort.DaysAfterInitiation, maxRuleDayCount)
	}
	return err
}

func (r *lifecycleRule) removesMarkersAtOnce() bool {
	return r.Expiration != nil && aws.ToBool(r.Expiration.ExpiredObjectDeleteMarker)
}

func (f *lifecycleFilter) dependsOnContent() bool {
	return f != nil &&
		(len(f.Tags) > 0 || f.ObjectSizeGreaterThan != nil || f.ObjectSizeLessThan != nil || f.And.dependsOnContent())
}

// ruleSubject is a version, a delete marker or an upload.
type ruleSubject struct {
	key  string
	size int64
	tags []*cellindexv1.Tag
}

func (f *lifecycleFilter) matchesSubject(subject ruleSubject) bool {
	if f == nil {
		return true
	}
	for _, required := range f.Tags {
		isEqual := func(tag *cellindexv1.Tag) bool { return tag.Key == required.Key && tag.Value == required.Value }
		if !slices.ContainsFunc(subject.tags, isEqual) {
			return false
		}
	}
	return strings.HasPrefix(subject.key, aws.ToString(f.Prefix)) && f.And.matchesSubject(subject) &&
		(f.ObjectSizeGreaterThan == nil || sizeBound(subject.size) > *f.ObjectSizeGreaterThan) &&
		(f.ObjectSizeLessThan == nil || sizeBound(subject.size) < *f.ObjectSizeLessThan)
}

// lifecycleSchedule computes when the enabled rules of a bucket act.
type lifecycleSchedule struct {
	rules []lifecycleRule
	day   time.Duration
}

// expiry has a nil rule if none applies.
type expiry struct {
	time time.Time
	rule *lifecycleRule
}

func (e expiry) isDue(now time.Time) bool { return e.rule != nil && !now.Before(e.time) }

// addDays rounds up to the next midnight UTC.
func (s lifecycleSchedule) addDays(startMs int64, dayCount int) time.Time {
	return time.UnixMilli(startMs).Add(time.Duration(dayCount+1) * s.day).Truncate(s.day).UTC()
}

// findEarliest considers the rules that match subject, and for which getTime returns a time.
func (s lifecycleSchedule) findEarliest(
	subject ruleSubject, getTime func(*lifecycleRule) *time.Time,
) (earliest expiry) {
	for i := range s.rules {
		rule := &s.rules[i]
		if rule.Status != "Enabled" || !strings.HasPrefix(subject.key, aws.ToString(rule.Prefix)) ||
			!rule.Filter.matchesSubject(subject) {
			continue
		}
		if end := getTime(rule); end != nil && (earliest.rule == nil || end.Before(earliest.time)) {
			earliest = expiry{*end, rule}
		}
	}
	return earliest
}

func (s lifecycleSchedule) findCurrentExpiry(subject ruleSubject, lastModifiedMs int64) expiry {
	return s.findEarliest(subject, func(rule *lifecycleRule) *time.Time {
		switch {
		case rule.Expiration == nil:
			return nil
		case rule.Expiration.Days != nil:
			return new(s.addDays(lastModifiedMs, *rule.Expiration.Days))
		default:
			return rule.Expiration.Date
		}
	})
}

// findNoncurrentExpiry takes the time of the next newer entry, and the number of newer noncurrent versions.
func (s lifecycleSchedule) findNoncurrentExpiry(subject ruleSubject, successorMs int64, newerCount int) expiry {
	return s.findEarliest(subject, func(rule *lifecycleRule) *time.Time {
		action := rule.NoncurrentVersionExpiration
		if action == nil || newerCount < aws.ToInt(action.NewerNoncurrentVersions) {
			return nil
		}
		return new(s.addDays(successorMs, action.NoncurrentDays))
	})
}

// findMarkerExpiry is for a delete marker that is the only entry of key.
func (s lifecycleSchedule) findMarkerExpiry(key string, lastModifiedMs int64) expiry {
	return s.findEarliest(ruleSubject{key: key}, func(rule *lifecycleRule) *time.Time {
		switch {
		case rule.removesMarkersAtOnce():
			return new(time.UnixMilli(lastModifiedMs))
		case rule.Expiration != nil && rule.Expiration.Days != nil:
			return new(s.addDays(lastModifiedMs, *rule.Expiration.Days))
		default:
			return nil
		}
	})
}

func (s lifecycleSchedule) findUploadExpiry(key string, initiatedMs int64) expiry {
	return s.findEarliest(ruleSubject{key: key}, func(rule *lifecycleRule) *time.Time {
		if rule.AbortIncompleteMultipartUpload == nil {
			return nil
		}
		return new(s.addDays(initiatedMs, rule.AbortIncompleteMultipartUpload.DaysAfterInitiation))
	})
}
