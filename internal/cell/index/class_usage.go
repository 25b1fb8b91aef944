package index

import (
	"slices"
	"strings"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// These limits bound the bucket record. A partition that exceeds one counts its classes in rows until it is empty.
const (
	maxCountedClassCount    = 32
	maxCountedClassNameSize = 64
)

// commonStorageClasses take one byte and no allocation. They are part of the stored format: append only.
var commonStorageClasses = []string{
	"", "STANDARD", "REDUCED_REDUNDANCY", "STANDARD_IA", "ONEZONE_IA", "INTELLIGENT_TIERING", "GLACIER", "GLACIER_IR",
	"DEEP_ARCHIVE", "EXPRESS_ONEZONE",
}

// These take the position of an index into commonStorageClasses.
const (
	inlineStorageClass = 0xff
	overflowedClasses  = 0xfe
)

// classBreakdown divides the current and noncurrent totals of a usage by storage class. The lowest class has the
// totals that the others leave, so a bucket with one class needs no further counter. The zero value gives
// everything to the empty class.
//
// Invariant: the classes are in ascending order, and none has only zeros. Equal usages therefore compare as equal.
type classBreakdown struct {
	first string
	// others holds the encoded classTotals of the remaining classes.
	others string
	// isOverflowed means that a limit was exceeded, here or in a usage that was added. The other fields are then empty.
	isOverflowed bool
}

type classTotals struct {
	class               string
	current, noncurrent totals
}

func (t *classTotals) isZero() bool { return t.current == totals{} && t.noncurrent == totals{} }

func (t *classTotals) addMultiple(other *classTotals, sign int64) {
	t.current.add(other.current.multiply(sign))
	t.noncurrent.add(other.noncurrent.multiply(sign))
}

func internStorageClass(name []byte) string {
	for _, common := range commonStorageClasses {
		if common == string(name) {
			return common
		}
	}
	return string(name)
}

func (v *version) getStorageClass() string {
	name, _ := decodeListedAttributes(v.attributes)
	return internStorageClass(name)
}

func appendStorageClass(buffer []byte, class string) []byte {
	if code := slices.Index(commonStorageClasses, class); code >= 0 {
		return append(buffer, byte(code))
	}
	return appendField(append(buffer, inlineStorageClass), class)
}

func (d *decoder) readStorageClass() string {
	switch code := d.readByte(); {
	case int(code) < len(commonStorageClasses):
		return commonStorageClasses[code]
	case code != inlineStorageClass:
		d.fail()
	}
	return d.readString()
}

func (c *classBreakdown) isZero() bool { return c.first == "" && c.others == "" && !c.isOverflowed }

func (c *classBreakdown) encode(buffer []byte) []byte {
	if c.isOverflowed {
		return append(buffer, overflowedClasses)
	}
	return appendField(appendStorageClass(buffer, c.first), c.others)
}

// encodeSuffix appends nothing for the zero value, so it must end a record.
func (c *classBreakdown) encodeSuffix(buffer []byte) []byte {
	if c.isZero() {
		return buffer
	}
	return c.encode(buffer)
}

// readClassBreakdown returns the zero value at the end of the record.
func (d *decoder) readClassBreakdown() classBreakdown {
	switch {
	case !d.hasMore():
		return classBreakdown{}
	case d.remaining[0] == overflowedClasses:
		d.readByte()
		return classBreakdown{isOverflowed: true}
	default:
		return classBreakdown{first: d.readStorageClass(), others: d.readString()}
	}
}

// hasNoClass reports whether the totals of every class are 0.
func (u *usage) hasNoClass() bool {
	return u.current == totals{} && u.noncurrent == totals{} && u.classes.isZero()
}

// appendClassTotals appends those of each class of u, times sign.
func (u *usage) appendClassTotals(list []classTotals, sign int64) []classTotals {
	firstIndex := len(list)
	list = append(list, classTotals{u.classes.first, u.current.multiply(sign), u.noncurrent.multiply(sign)})
	for d := (decoder{remaining: []byte(u.classes.others)}); d.hasMore(); {
		next := classTotals{d.readStorageClass(), d.readTotals().multiply(sign), d.readTotals().multiply(sign)}
		list[firstIndex].addMultiple(&next, -1)
		list = append(list, next)
	}
	return list
}

// addVersions adds sign times the current and noncurrent totals of other, class by class.
func (u *usage) addVersions(other *usage, sign int64) {
	switch {
	case other.hasNoClass():
		return
	case u.classes.others == "" && u.classes == other.classes:
	case u.hasNoClass() && len(other.classes.first) <= maxCountedClassNameSize:
		u.classes = other.classes
		if sign < 0 && other.classes.others != "" {
			u.classes = combineClasses(&usage{}, other, sign)
		}
	default:
		u.classes = combineClasses(u, other, sign)
	}
	u.current.add(other.current.multiply(sign))
	u.noncurrent.add(other.noncurrent.multiply(sign))
	if u.classes.others == "" && u.current == (totals{}) && u.noncurrent == (totals{}) {
		u.classes.first = ""
	}
}

// combineClasses returns the breakdown of base plus sign times change.
func combineClasses(base, change *usage, sign int64) classBreakdown {
	if base.classes.isOverflowed || change.classes.isOverflowed {
		return classBreakdown{isOverflowed: true}
	}
	list := change.appendClassTotals(base.appendClassTotals(make([]classTotals, 0, 8), +1), sign)
	slices.SortFunc(list, func(a, b classTotals) int { return strings.Compare(a.class, b.class) })
	var combined classBreakdown
	others, classCount := make([]byte, 0, 128), 0
	for i := range list {
		switch next := &list[i]; {
		case i+1 < len(list) && list[i+1].class == next.class:
			list[i+1].addMultiple(next, +1)
		case next.isZero():
		case classCount == maxCountedClassCount || len(next.class) > maxCountedClassNameSize:
			return classBreakdown{isOverflowed: true}
		case classCount == 0:
			combined.first, classCount = next.class, 1
		default:
			others = next.noncurrent.encode(next.current.encode(appendStorageClass(others, next.class)))
			classCount++
		}
	}
	combined.others = string(others)
	return combined
}

// countEntry adds sign times target to u.
func (u *usage) countEntry(target *entry, sign int64) {
	u.countEntryInClass(target, target.getStorageClass(), sign)
}

func (u *usage) countEntryInClass(target *entry, class string, sign int64) {
	counted := usage{classes: classBreakdown{first: class}}
	switch {
	case target.isDeleteMarker:
		u.deleteMarkerCount += sign
		return
	case target.isLatest:
		counted.current = totals{1, target.size}
	default:
		counted.noncurrent = totals{1, target.size}
	}
	u.addVersions(&counted, sign)
}

// describeClasses returns nil while the classes are unknown.
func (b *bucketReader) describeClasses(reply *usageReply) (_ []*cellindexv1.StorageClassUsage, err error) {
	list := make([]classTotals, 0, 4)
	switch {
	case b.classRowCursor == finalClassCursor:
		list, err = b.listClassRows()
	case b.hasClassCounters() && !b.usage.hasNoClass():
		list = b.usage.appendClassTotals(list, +1)
	}
	if len(list) == 0 || err != nil {
		return nil, err
	}
	described := reply.classes[:0]
	for i, counted := range list {
		next := &reply.firstClass
		if i > 0 {
			next = new(cellindexv1.StorageClassUsage)
		}
		next.StorageClass = counted.class
		next.ObjectCount, next.ObjectBytes = counted.current.count, counted.current.bytes
		next.NoncurrentVersionCount, next.NoncurrentVersionBytes = counted.noncurrent.count, counted.noncurrent.bytes
		described = append(described, next)
	}
	return described, nil
}
