package index

import (
	"time"

	"pgregory.net/rapid"

	pb "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
)

const dayMs = int64(24 * time.Hour / time.Millisecond)

// lockModel is the part of the model that describes Object Lock.
type lockModel struct {
	// usesLocks selects the runs that draw from listLockMutations.
	usesLocks, hasObjectLock bool
	defaultRetention         *pb.DefaultRetention
	// elapsedDayCount is the time of the voters since testTimeMs.
	elapsedDayCount int64
}

func (m *lockModel) getTimeMs() int64 { return testTimeMs + m.elapsedDayCount*dayMs }

func (m *lockModel) addDefaultRetention(added *modelEntry) {
	if rule := m.defaultRetention; rule != nil && !added.isDeleteMarker && added.retention == nil {
		added.retention = &pb.ObjectRetention{Mode: rule.Mode, RetainUntilMs: m.getTimeMs() + int64(rule.Days)*dayMs}
	}
}

func (m *lockModel) isRetained(target *modelEntry, bypassesGovernance bool) bool {
	return target.retention.GetRetainUntilMs() >= m.getTimeMs() &&
		(target.retention.Mode == pb.ObjectRetention_COMPLIANCE || !bypassesGovernance)
}

func (m *lockModel) isProtected(target *modelEntry, bypassesGovernance bool) bool {
	return target != nil && (target.hasLegalHold || m.isRetained(target, bypassesGovernance))
}

func (c *comparison) listLockMutations() []func(*rapid.T) {
	return []func(*rapid.T){
		c.compareLockConfiguration, c.compareLockConfiguration, c.compareRetention, c.compareRetention,
		c.compareLegalHold, c.compareRelocation, c.compareDelete, c.compareDelete,
		func(t *rapid.T) { c.advanceClocks(rapid.Int64Range(0, 1).Draw(t, "day count")) },
	}
}

func (c *comparison) advanceClocks(dayCount int64) {
	c.elapsedDayCount += dayCount
	c.setMajorityTime(c.getTimeMs())
}

func drawRetentionMode(t *rapid.T) pb.ObjectRetention_Mode {
	return rapid.SampledFrom(retentionModes).Draw(t, "mode")
}

func (c *comparison) compareLockConfiguration(t *rapid.T) {
	request, expected := &pb.PutObjectLockConfigurationRequest{Enabled: true}, accepted
	if days := rapid.Int32Range(0, 2).Draw(t, "days"); days > 0 {
		request.DefaultRetention = &pb.DefaultRetention{Mode: drawRetentionMode(t), Days: days}
	}
	if c.scope.ProtocolVersion < peerpb.ProtocolV5 {
		expected = pb.Error_NOT_IMPLEMENTED
	} else if c.versioning != pb.Bucket_ENABLED {
		expected = pb.Error_INVALID_BUCKET_STATE
	}
	c.advanceClocks(0)
	if c.requireOutcome(expected, request) != nil {
		c.hasObjectLock, c.defaultRetention = true, request.DefaultRetention
	}
}

// drawLockTarget returns the result of a change of a lock that does not weaken it.
func (c *comparison) drawLockTarget(t *rapid.T) (key, id string, target *modelEntry, expected pb.Error_Reason) {
	key = c.drawKey(t)
	id = c.drawID(t, key)
	target, expected = c.findEntry(key, id), c.checkConditions(key, id, "*", "")
	if !c.hasObjectLock {
		expected = pb.Error_INVALID_BUCKET_STATE
	} else if target != nil && target.isDeleteMarker {
		expected = pb.Error_METHOD_NOT_ALLOWED
	}
	return key, id, target, expected
}

func (c *comparison) compareRetention(t *rapid.T) {
	key, id, target, expected := c.drawLockTarget(t)
	var next *pb.ObjectRetention
	if dayCount := rapid.Int64Range(-1, 2).Draw(t, "day count"); dayCount >= 0 {
		next = &pb.ObjectRetention{Mode: drawRetentionMode(t), RetainUntilMs: c.getTimeMs() + dayCount*dayMs}
	}
	request := newRetentionChange(id, next)
	request.Key, request.BypassGovernance = key, rapid.Bool().Draw(t, "bypass")
	if expected == accepted && c.isRetained(target, request.BypassGovernance) &&
		(request.Mode != target.retention.Mode || request.RetainUntilMs < target.retention.RetainUntilMs) {
		expected = pb.Error_OBJECT_LOCKED
	}
	if c.requireOutcome(expected, request) != nil {
		target.retention = next
	}
}

func (c *comparison) compareLegalHold(t *rapid.T) {
	key, id, target, expected := c.drawLockTarget(t)
	request := &pb.PutObjectLegalHoldRequest{Key: key, VersionId: id, Enabled: rapid.Bool().Draw(t, "enabled")}
	if c.requireOutcome(expected, request) != nil {
		target.hasLegalHold = request.Enabled
	}
}

func (c *comparison) compareRelocation(t *rapid.T) {
	key := c.drawKey(t)
	target := c.findEntry(key, c.drawID(t, key))
	number := rapid.Int32Range(0, 3).Draw(t, "part number")
	if target == nil || target.extents[number].location == "" {
		return
	}
	previous, offered := target.extents[number], c.drawExtent(t, key)
	request := newUpdate(previous.location, offered.location)
	request.Key, request.VersionId = key, target.id
	if c.isProtected(target, false) {
		c.requireRejection(pb.Error_OBJECT_LOCKED, request)
		c.garbage[offered.location] = 0
		return
	}
	c.executeRequest(request)
	target.extents[number], c.garbage[previous.location] = extent{offered.location, previous.size}, previous.size
}

func (c *comparison) endAllLocks() {
	c.advanceClocks(3)
	for _, held := range c.listVersions() {
		if held.hasLegalHold {
			c.executeRequest(&pb.PutObjectLegalHoldRequest{Key: held.key, VersionId: held.id})
		}
	}
}
