package bucketfile

import (
	"cmp"
	"context"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"hash/maphash"
	"slices"

	"github.com/vokara/cellindex/internal/cell/index"
)

// maxRunClaimCount bounds the claims in memory at 10 MiB.
const maxRunClaimCount = 1 << 18

const sharingHint = "Pass --allow-shared-locations only if the data plane counts references"

var fingerprintSeeds = [2]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}

// fingerprint identifies a value within one process. Two of a billion collide with a probability of 1e-21.
type fingerprint struct{ high, low uint64 }

func computeFingerprint(value string) fingerprint {
	return fingerprint{maphash.String(fingerprintSeeds[0], value), maphash.String(fingerprintSeeds[1], value)}
}

// claim states that subject belongs to owner alone: a location to a key, or a version ID to a line.
type claim struct {
	subject fingerprint
	owner   uint64
	// lineNumber is 0 for the claim of a garbage record.
	lineNumber int64
	// writeID is that of the version which claims a location, or 0.
	writeID int64
}

func hashKey(key string) uint64 { return maphash.String(fingerprintSeeds[0], key) }

func newVersionClaim(source line) claim {
	const separator = "\xff" // UTF-8 never has this byte.
	subject := computeFingerprint(source.Key + separator + index.GetVersionID(source.ObjectVersion))
	return claim{subject: subject, owner: uint64(source.number), lineNumber: source.number}
}

var claimFormat = recordFormat[claim]{
	compare: func(a, b claim) int {
		if a.subject.high != b.subject.high {
			return cmp.Compare(a.subject.high, b.subject.high)
		}
		return cmp.Or(cmp.Compare(a.subject.low, b.subject.low), cmp.Compare(a.lineNumber, b.lineNumber))
	},
	encode: func(buffer []byte, c claim) ([]byte, error) {
		fields := [...]uint64{c.subject.high, c.subject.low, c.owner, uint64(c.lineNumber), uint64(c.writeID)}
		for _, field := range fields {
			buffer = binary.BigEndian.AppendUint64(buffer, field)
		}
		return buffer, nil
	},
	decode: func(encoded []byte) (claim, error) {
		readField := func(i int) uint64 { return binary.BigEndian.Uint64(encoded[8*i:]) }
		subject := fingerprint{readField(0), readField(1)}
		return claim{subject, readField(2), int64(readField(3)), int64(readField(4))}, nil
	},
}

// claimSet finds claims with the same subject and different owners, in bounded memory.
type claimSet struct {
	runs    *runFile[claim]
	pending []claim
	// A claim with a writeID up to maxCollectedWriteID needs a garbage record. Its version was
	// deleted from the destination, so without one the record has been acknowledged.
	maxCollectedWriteID int64
	// err is the first failure to store a run.
	err error
}

// conflict is two claims in the order of their lines. first is zero if second lacks its garbage record.
type conflict struct{ first, second claim }

func (s *claimSet) addClaim(added claim) {
	s.pending = append(s.pending, added)
	if len(s.pending) == maxRunClaimCount {
		s.flushRun()
	}
}

func (s *claimSet) flushRun() {
	s.err = cmp.Or(s.err, s.runs.addRun(s.pending))
	s.pending = s.pending[:0]
}

// findConflict returns the conflict whose second line is the earliest, or nil. Two garbage records do not conflict.
func (s *claimSet) findConflict(ctx context.Context) (earliest *conflict, _ error) {
	s.flushRun()
	if s.err != nil {
		return nil, s.err
	}
	// earlier holds the first claims to one subject with different owners. Any owner differs from one of two.
	earlier := make([]claim, 0, 2)
	addConflict := func(first, second claim) {
		if earliest == nil || second.lineNumber < earliest.second.lineNumber {
			earliest = &conflict{first, second}
		}
	}
	for current, err := range s.runs.mergeRuns {
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return nil, err
		}
		if len(earlier) == 0 || current.subject != earlier[0].subject {
			earlier = append(earlier[:0], current)
			if current.writeID != 0 && current.writeID <= s.maxCollectedWriteID {
				addConflict(claim{}, current)
			}
			continue
		}
		switch other := slices.IndexFunc(earlier, func(c claim) bool { return c.owner != current.owner }); {
		case other < 0:
		case current.lineNumber == 0:
			earlier = append(earlier[:0], earlier[other], current)
		default:
			addConflict(earlier[other], current)
		}
	}
	return earliest, nil
}

// describe returns the error for c. source is its second line.
func (c *conflict) describe(source line) error {
	for location := range source.listLocations {
		if computeFingerprint(string(location)) != c.second.subject {
			continue
		}
		subject := fmt.Sprintf("line %d: location %q of key %q",
			source.number, base64.StdEncoding.EncodeToString(location), source.Key)
		switch {
		case c.first == claim{}:
			return fmt.Errorf("%s may have been freed: the bucket's garbage has been collected since the version "+
				"was written. Pass --confirm-bytes-exist if you have restored or copied the bytes", subject)
		case c.first.lineNumber != 0:
			return fmt.Errorf("%s has another key in line %d. %s", subject, c.first.lineNumber, sharingHint)
		case c.first.owner != hashKey(""):
			return fmt.Errorf("%s is in a garbage record of another key. %s", subject, sharingHint)
		default:
			return fmt.Errorf("%s has been delivered as garbage; write the bytes to a new location", subject)
		}
	}
	return fmt.Errorf("line %d: version %q of key %q is already in line %d",
		source.number, index.GetVersionID(source.ObjectVersion), source.Key, c.first.lineNumber)
}
