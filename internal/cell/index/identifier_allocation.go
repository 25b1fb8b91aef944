package index

import "math/rand/v2"

const (
	// maxIdentifierLead is one second of Scope.MinIdentifier, which is less than any recovery takes.
	maxIdentifierLead = 1_000_000
	maxIdentifierStep = 1 << 24
)

// IdentifierClassCount is the number of consecutive incarnations whose identifiers are disjoint.
const IdentifierClassCount = 16

// IdentifierClass is a residue modulo IdentifierClassCount. The zero value contains every number.
type IdentifierClass struct {
	isRestricted bool
	residue      uint8
}

// NewIdentifierClass returns the class that contains number.
func NewIdentifierClass(number uint64) IdentifierClass {
	return IdentifierClass{true, uint8(number % IdentifierClassCount)}
}

// RoundUp returns the lowest member of c that is at least number.
func (c IdentifierClass) RoundUp(number uint64) uint64 {
	if !c.isRestricted {
		return number
	}
	return number + (uint64(c.residue)-number)%IdentifierClassCount
}

// allocateIdentifier returns a member of class above last and at least minimum. If a wrong clock has left
// last far above minimum, then minimum does not exceed the numbers of lost writes, and a
// recovered bucket would count through them again. The step is therefore random.
func allocateIdentifier(last, minimum uint64, class IdentifierClass) uint64 {
	if minimum > 0 && last > minimum+maxIdentifierLead {
		last += rand.Uint64N(maxIdentifierStep)
	}
	return class.RoundUp(max(last+1, minimum))
}

func (b *bucketWriter) allocateSequence() sequence {
	if b.usage.garbage.count > 0 {
		b.startCollectedTime() // It must see the last ID from before a jump.
	}
	next := allocateIdentifier(uint64(b.lastSequence), b.minIdentifier+b.identifierOffset, b.identifierClass)
	b.raiseLastSequence(sequence(next))
	return b.lastSequence
}

// raiseLastSequence also moves a lead over minIdentifier into identifierOffset. The later sequences then
// advance and jump with minIdentifier, whereas random steps would exhaust their range.
func (b *bucketWriter) raiseLastSequence(used sequence) {
	b.lastSequence, b.modified = max(b.lastSequence, used), true
	hasLead := uint64(b.lastSequence) > b.minIdentifier+b.identifierOffset+maxIdentifierLead/2
	if hasLead && b.minIdentifier > 0 {
		b.identifierOffset = uint64(b.lastSequence) - b.minIdentifier
	}
}

// canImplyWriteID reports whether the wall time gives an ID that neither a stored nor a lost write can have.
func (b *bucketWriter) canImplyWriteID(next *version) bool {
	return next.writeID() > b.lastSequence && next.lastModifiedMs >= sequence(b.minIdentifier).toMilliseconds()
}
