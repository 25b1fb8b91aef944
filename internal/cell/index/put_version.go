package index

import (
	"bytes"
	"cmp"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
)

// PutVersion orders the entries of a key by write ID, so their order does not depend on that of the calls. Of two
// with one version ID the higher write ID stays, and with equal write IDs the later call. A replaced entry is
// therefore never the latest unless its successor is, and no call has to search for an entry to promote.

func checkPutVersion(m *cellindexv1.PutVersionRequest) error {
	if m.Version == nil {
		return newInvalidArgument("version is absent, expected an ObjectVersion")
	}
	checkTime := checkImportedTime
	if m.AllowAnyTime {
		checkTime = checkClockTime
	}
	if m.IsOldest && !hasImpliedWriteID(m.Version) {
		return newInvalidArgument("is_oldest is set, expected a null version whose write_id is last_modified_ms * 1000")
	}
	err := validateVersion(m.Version, checkTime)
	if err == nil && !m.AllowMissingLocations {
		err = checkHasLocation(m.Version, "Set allow_missing_locations")
	}
	return qualifyMessageField("version", err)
}

func estimatePutVersionCost(request *cellindexv1.PutVersionRequest) int {
	return 1 + len(request.Version.Parts)/listedEntriesPerLookup
}

// prefetchPutVersion reads only as many parts as the request is charged for. updateInPlace compares no others.
func prefetchPutVersion(bucket bucketReader, request *cellindexv1.PutVersionRequest) {
	if !bucket.isStandby() {
		_, _, _ = bucket.reader.Get(bucket.encodeReceiptKey(request.Version))
	}
	stored, err := bucket.findEntry(request.Version.Key, GetVersionID(request.Version))
	if err == nil && stored.partCount == int64(len(request.Version.Parts)) {
		_, _ = bucket.readPartRows(request.Version.Key, &stored.version)
	}
}

// versionPut is the evaluation of one PutVersion.
type versionPut struct {
	*bucketWriter
	request *cellindexv1.PutVersionRequest
	key     string
	// stored has the version ID of next.
	latest, stored, next entry
	// displacedNull is found if next is older than that entry, which therefore leaves nullSlot.
	displacedNull entry
	// isOrderAssumed is the field of the response.
	isOrderAssumed bool
}

func (b *bucketWriter) putVersion(request *cellindexv1.PutVersionRequest) (_ *cellindexv1.Response, err error) {
	put, id := versionPut{bucketWriter: b, request: request, key: request.Version.Key}, GetVersionID(request.Version)
	if err := put.checkBucketState(); err != nil {
		return nil, err
	}
	if put.latest, err = b.findLatest(put.key); err != nil {
		return nil, err
	}
	if put.stored = put.latest; put.latest.found && !put.latest.hasID(id) {
		if put.stored, err = b.findStoredID(put.key, id); err != nil {
			return nil, err
		}
	}
	put.next.found, put.next.isNull, put.next.isDeleteMarker = true, id == nullVersionID, request.Version.DeleteMarker
	b.attributeBuffer = put.next.importContent(request.Version, b.attributeBuffer)[:0]

	receipt, err := put.readReceipt()
	if err != nil {
		return nil, err
	}
	result, isSuperseded := &put.stored, put.isSuperseded()
	if !isSuperseded && put.isDeleted(receipt) {
		return nil, cellindexv1.Errorf(cellindexv1.Error_PRECONDITION_FAILED,
			"version %s of key %s has been removed since an earlier PutVersion, when it had write_id %d: "+
				"set allow_deleted to store it again", quoteVersionID(id), quoteValue(put.key), receipt.writeID)
	}
	if !isSuperseded {
		if result, err = &put.next, put.storeVersion(); err != nil {
			return nil, err
		}
	}
	put.writeReceipt(receipt, result)
	return (&cellindexv1.PutVersionResponse{
		VersionId: id, WriteId: int64(result.writeID()), LastModifiedMs: result.lastModifiedMs,
		IsSuperseded: isSuperseded, IsOrderAssumed: put.isOrderAssumed,
	}).Envelope(), nil
}

func (p *versionPut) checkBucketState() error {
	requested := p.request.Version
	switch {
	case p.protocolVersion < replicationProtocolVersion:
		return newProtocolVersionError("PutVersion", replicationProtocolVersion)
	case !p.isVersioned() && NeedsVersioning(requested):
		return newInvalidBucketState("key %s has a version ID or delete marker, but bucket %q is unversioned",
			quoteValue(p.key), p.name)
	default:
		return cmp.Or(p.checkIsStorable(requested.ExtendedAttributes),
			qualifyMessageField("version", checkWriteIDLimit(requested.WriteId, p.wallTimeMs)))
	}
}

func (p *versionPut) isSuperseded() bool {
	switch requested := p.request.Version; {
	case !p.stored.found:
		return false
	case requested.WriteId != 0:
		return sequence(requested.WriteId) < p.stored.writeID()
	default:
		return requested.LastModifiedMs != 0 && requested.LastModifiedMs < p.stored.lastModifiedMs
	}
}

// isRepetition reports whether the request describes the write that created the stored entry.
func (p *versionPut) isRepetition() bool {
	switch requested, stored := p.request.Version, &p.stored; {
	case !stored.found:
		return false
	case requested.WriteId != 0:
		return sequence(requested.WriteId) == stored.writeID()
	default:
		return cmp.Or(requested.LastModifiedMs, stored.lastModifiedMs) == stored.lastModifiedMs &&
			requested.DeleteMarker == stored.isDeleteMarker && requested.Size == stored.size &&
			(stored.isDeleteMarker || requested.Etag == stored.etag.String())
	}
}

func (p *versionPut) storeVersion() (err error) {
	isRepetition := p.isRepetition()
	if err := p.assignIdentity(isRepetition); err != nil {
		return err
	}
	change := versionChange{cause: causeVersionPut, before: p.stored.getIfFound(), after: &p.next}
	if parts := p.request.Version.Parts; len(parts) > 0 {
		writePartRows(&change.restoredParts, []byte{}, parts, p.next.lastModifiedMs)
	}
	if isRepetition {
		if isApplied, err := p.updateInPlace(change.restoredParts); isApplied || err != nil {
			return err
		}
	}
	if err := p.checkVersionLocations(p.request); err != nil {
		return err
	}
	changes := []versionChange{change}
	if p.next.isLatest && p.latest.found && !p.isLatestReplaced() {
		superseded := entry{version: p.latest.version, found: true}
		changes = append(changes, versionChange{cause: causeSupersession, before: &p.latest, after: &superseded})
	}
	if p.displacedNull.found {
		moved := p.displacedNull
		moved.sequence = moved.writeID()
		changes = append(changes, versionChange{cause: causeSupersession, before: &p.displacedNull, after: &moved})
	}
	if err := p.applyVersionChanges(p.key, changes...); err != nil {
		return err
	}
	for location := range listLocations(p.request.Version) {
		p.offers.addOffer(p.routingKey, location, p.revision)
	}
	return p.reserveIdentity()
}

func (p *versionPut) isLatestReplaced() bool { return p.stored.found && p.stored.isLatest }

// assignIdentity sets the time, the IDs and the role of next.
func (p *versionPut) assignIdentity(isRepetition bool) (err error) {
	requested, next := p.request.Version, &p.next
	next.lastModifiedMs, next.sequence = cmp.Or(requested.LastModifiedMs, p.wallTimeMs), sequence(requested.WriteId)
	switch {
	case isRepetition:
		next.lastModifiedMs = cmp.Or(requested.LastModifiedMs, p.stored.lastModifiedMs)
		next.sequence = p.stored.sequence
		if next.lastModifiedMs != p.stored.lastModifiedMs && next.sequence == nullSlot {
			return newInvalidArgument(
				"version.last_modified_ms is %d, expected %d as in the stored version with write_id %d",
				next.lastModifiedMs,
				p.stored.lastModifiedMs,
				p.stored.writeID(),
			)
		}
	case requested.WriteId == 0:
		next.sequence, err = p.deriveWriteID()
	case hasImpliedWriteID(requested) && !p.isVersioned(),
		p.request.IsOldest && p.latest.found && !p.isLatestReplaced():
		next.sequence = nullSlot
	}
	if err == nil && !isRepetition {
		err = p.findDisplacedNull()
	}
	parsed, isSequence := parseSequence(requested.VersionId)
	if !next.isNull && (!isSequence || parsed != next.sequence) {
		next.importedID = requested.VersionId
	}
	next.isLatest = !p.latest.found || p.isLatestReplaced() ||
		(next.sequence > p.latest.sequence && !p.displacedNull.isLatest)
	if err != nil || isRepetition {
		return err
	}
	if p.isStandby() && p.latest.found && next.sequence != nullSlot {
		if err := p.checkOrderOfNull(); err != nil {
			return err
		}
	}
	return p.checkWriteIDIsFree()
}

// checkOrderOfNull sets isOrderAssumed, or rejects a request that can have either order.
func (p *versionPut) checkOrderOfNull() error {
	next := &p.next
	if !next.isNull {
		if next.isLatest {
			return nil
		}
		null, err := p.findStoredID(p.key, nullVersionID)
		if p.latest.isNull {
			null = p.latest
		}
		implied := version{lastModifiedMs: null.lastModifiedMs}
		p.isOrderAssumed = null.found && null.writeID() == implied.writeID() && null.writeID() > next.sequence
		return err
	}
	if !hasImpliedWriteID(p.request.Version) {
		return nil
	}
	isAboveLatest := next.isLatest && !p.isLatestReplaced()
	// A replicator of protocol version 5 means is_oldest by that.
	if isAboveLatest && p.request.Version.NewerVersionCount > 0 {
		return cellindexv1.Errorf(cellindexv1.Error_PRECONDITION_FAILED,
			"the null version of key %s has a newer_version_count, and the highest write_id: set is_oldest, or clear "+
				"the count", quoteValue(p.key))
	}
	lower, err := p.findNewestEntry(p.key, nullSlot+1, next.sequence)
	p.isOrderAssumed = isAboveLatest || lower.found
	return err
}

// findDisplacedNull sets displacedNull. nullSlot is below every sequence, whatever the write ID of its entry.
func (p *versionPut) findDisplacedNull() (err error) {
	oldest := p.latest
	if p.next.isNull || !oldest.found {
		return nil
	}
	if oldest.sequence != nullSlot {
		oldest, err = readEntry(p.reader, encodeHistoryKey(p.routingKey, p.key, nullSlot))
	}
	if err != nil || !oldest.found || oldest.isNullPointer || p.next.sequence > oldest.writeID() {
		return err
	}
	// Format version 1 can have superseded it by an entry with a lower write ID.
	lower, err := p.findNewestEntry(p.key, nullSlot+1, oldest.writeID()+1)
	isOutOfOrder := lower.found || (!oldest.isLatest && p.latest.sequence <= oldest.writeID())
	switch {
	case err != nil, isOutOfOrder && p.isStandby():
		return err
	case isOutOfOrder || p.next.sequence == oldest.writeID():
		return cellindexv1.Errorf(cellindexv1.Error_PRECONDITION_FAILED,
			"version.write_id is %d, expected more than %d, that of the null version of key %s from before versioning",
			p.next.writeID(), oldest.writeID(), quoteValue(p.key))
	default:
		p.displacedNull = oldest
		return nil
	}
}

// deriveWriteID orders a version without a write ID by its time, and then by arrival.
func (p *versionPut) deriveWriteID() (sequence, error) {
	first := sequence(p.next.lastModifiedMs * microsecondsPerMillisecond)
	switch {
	case p.request.Version.LastModifiedMs == 0:
		return max(first, p.latest.writeID()+1, p.lastSequence+1), nil
	case !p.latest.found:
		return first, nil
	case p.next.lastModifiedMs >= p.latest.lastModifiedMs:
		return max(first, p.latest.writeID()+1), nil
	}
	sameTime, err := p.findNewestEntry(p.key, first, first+microsecondsPerMillisecond)
	writeID := max(first, sameTime.sequence+1)
	if err == nil && p.latest.sequence != nullSlot && writeID >= p.latest.sequence {
		err = cellindexv1.Errorf(cellindexv1.Error_PRECONDITION_FAILED,
			"version.write_id is 0, and last_modified_ms %d gives none below %d, that of the newer version of key %s",
			p.next.lastModifiedMs, p.latest.sequence, quoteValue(p.key))
	}
	return writeID, err
}

func (p *versionPut) checkWriteIDIsFree() (err error) {
	if p.next.isLatest {
		return nil
	}
	other := p.latest
	if other.sequence != p.next.sequence {
		other, err = readEntry(p.reader, encodeHistoryKey(p.routingKey, p.key, p.next.sequence))
	}
	if err != nil || !other.found || other.isNullPointer || other.hasID(p.next.formatID()) {
		return err
	}
	return cellindexv1.Errorf(cellindexv1.Error_PRECONDITION_FAILED,
		"version.write_id is %d, which version %s of key %s already has",
		p.next.writeID(), quoteValue(other.formatID()), quoteValue(p.key))
}

// updateInPlace applies a repetition that differs from the stored entry at most in what other calls can change
// in a protected version. It never weakens a lock, because the call can be an outdated one.
func (p *versionPut) updateInPlace(parts kv.Batch) (isApplied bool, _ error) {
	updated := p.next
	updated.upload, updated.attributes = p.stored.upload, p.stored.attributes
	if !bytes.Equal(updated.encode(nil), p.stored.encode(nil)) {
		return false, nil
	}
	if storedParts, err := p.readPartRows(p.key, &p.stored.version); err != nil || !bytes.Equal(storedParts, parts) {
		return false, err
	}
	updated.attributes = p.next.attributes
	if isEqual := bytes.Equal(updated.attributes, p.stored.attributes); isEqual || updated.isDeleteMarker {
		return isEqual, nil
	}
	before, beforeErr := decodeAttributes(p.stored.attributes)
	after, afterErr := decodeAttributes(updated.attributes)
	if err := cmp.Or(beforeErr, afterErr); err != nil || !bytes.Equal(before.encodeFixed(), after.encodeFixed()) {
		return false, err
	}
	if before.extended.GetLegalHold() && !after.extended.GetLegalHold() {
		return false, cellindexv1.Errorf(cellindexv1.Error_OBJECT_LOCKED,
			"version %s of key %s has a legal hold, which only PutObjectLegalHold releases",
			quoteVersionID(p.stored.formatID()), quoteValue(p.key))
	}
	change := versionChange{cause: causeTagging, before: &p.stored, after: &updated}
	if before.extended.GetLegalHold() != after.extended.GetLegalHold() ||
		!before.extended.GetRetention().EqualVT(after.extended.GetRetention()) {
		change.cause = causeLockChange
	}
	return true, p.applyVersionChanges(p.key, change)
}

// encodeFixed encodes the attributes that no call changes after the write of their version.
func (a *attributes) encodeFixed() []byte {
	fixed := attributes{contentType: a.contentType, system: a.system.CloneVT(), user: a.user}
	if fixed.system != nil {
		fixed.system.StorageClass = ""
	}
	return fixed.encode(nil)
}

// reserveIdentity makes the version ID of next resolve to its entry, and keeps later writes above both its IDs.
func (p *versionPut) reserveIdentity() error {
	reserved := p.next.sequence
	if p.displacedNull.found {
		reserved = p.displacedNull.writeID()
	}
	if parsed, isSequence := parseSequence(p.next.importedID); isSequence && parsed <= maxKeptSequence {
		reserved = max(reserved, parsed)
	}
	if reserved > p.lastSequence {
		p.reserveWriteID(&version{sequence: reserved})
		p.raiseLastSequence(reserved)
	}
	return p.restoreAlias(p.key, &p.next.version)
}
