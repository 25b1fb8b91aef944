package index

import (
	"cmp"
	"context"
	"encoding/binary"
	"hash/crc32"

	"github.com/cespare/xxhash/v2"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
)

// Each location of an import makes a claim. A batch that leaves the import incomplete stores
// its claims as one row per partition of their fingerprints, after the rows of the earlier
// batches, so that its table needs no compaction. The last batch loads a few partitions at
// a time, and compares their claims with each other and with the bucket's garbage records.
const (
	claimPartitionCount = 256
	// A pass loads about maxPassClaimCount claims, which fit in a CPU cache. If it must also scan
	// the garbage records, it loads about maxGarbagePassClaimCount, which take 50 MiB.
	maxPassClaimCount        = 1 << 13
	maxGarbagePassClaimCount = 1 << 19

	// SharingHint ends the refusal of a location with two keys.
	SharingHint = "Pass --allow-shared-locations only if the data plane counts references"
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// locationFingerprint has 80 bits. Two of 100 million collide with a probability of 4e-9, which refuses the import.
type locationFingerprint struct {
	hash uint64
	// checksum is below 65,536. Its low byte is the partition.
	checksum uint64
}

func (f locationFingerprint) getPartition() byte { return byte(f.checksum) }

func computeLocationFingerprint(location []byte) locationFingerprint {
	return locationFingerprint{xxhash.Sum64(location), uint64(uint16(crc32.Checksum(location, castagnoliTable)))}
}

// claimant is the version that references a location.
type claimant struct {
	lineNumber int64
	keyHash    uint32
	// needsRecord means that the version may be older than delivered garbage. It may therefore have been
	// deleted from this bucket, and only a pending garbage record shows that its bytes exist.
	needsRecord bool
}

type claim struct {
	locationFingerprint
	claimant
}

func (c *claim) encode(buffer []byte) []byte {
	buffer = append(binary.LittleEndian.AppendUint64(buffer, c.hash), byte(c.checksum>>8))
	buffer = binary.LittleEndian.AppendUint32(buffer, c.keyHash)
	return appendInteger(buffer, c.lineNumber<<1|int64(selectFlag(c.needsRecord, 1)))
}

func (d *decoder) readClaim(partition byte) claim {
	fixed, number := d.readBytes(8+1+4), d.readInteger()
	if d.failed {
		return claim{}
	}
	return claim{
		locationFingerprint{binary.LittleEndian.Uint64(fixed), uint64(fixed[8])<<8 | uint64(partition)},
		claimant{number >> 1, binary.LittleEndian.Uint32(fixed[9:]), number&1 != 0},
	}
}

// encodeClaimPrefix uses the partition keyspace also for the first partition of a split bucket, because
// the prefix of importClaimsLayout sorts among the aliases of the last.
func (b *bucketReader) encodeClaimPrefix() []byte {
	if !b.isPartial() {
		return importClaimsLayout.encodeKey(b.routingKey)
	}
	prefix := append(encodeShiftedKey(partitionKeyspace, b.routingKey, b.start), 0, importKeyspace)
	return append(prefix, importClaimsLayout.prefix...)
}

// encodeClaimKey takes the offset of a batch's first version in its import.
func (b *bucketReader) encodeClaimKey(offset uint64, partition byte) []byte {
	return append(binary.BigEndian.AppendUint64(b.encodeClaimPrefix(), offset), partition)
}

// claimSet holds the claims of one import during a batch.
type claimSet struct {
	garbage                 deliveryChecker
	options                 *cellindexv1.ImportOptions
	storedCount, addedCount int64
	// added is nil, or has the row of each partition.
	added [][]byte
}

func (s *claimSet) addVersion(imported *cellindexv1.ObjectVersion, lineNumber int64) error {
	needsRecord := s.garbage.bucket.mayHaveCollected(imported)
	if s.options.GetAllowSharedLocations() && !needsRecord && s.garbage.bucket.usage.garbage.count == 0 {
		return nil // No check would read its claims.
	}
	owner := claimant{lineNumber, uint32(xxhash.Sum64String(imported.Key)), needsRecord}
	err := s.addLocation(imported.Key, imported.Location, owner)
	for _, part := range imported.Parts {
		err = cmp.Or(err, s.addLocation(imported.Key, part.Location, owner))
	}
	return err
}

func (s *claimSet) addLocation(key string, location []byte, owner claimant) error {
	if len(location) == 0 {
		return nil
	}
	if s.added == nil {
		s.added = make([][]byte, claimPartitionCount)
	}
	added := claim{computeLocationFingerprint(location), owner}
	s.added[added.getPartition()] = added.encode(s.added[added.getPartition()])
	s.addedCount++
	// A collector may acknowledge the record before the last batch.
	return s.garbage.checkLocation(key, location)
}

func (s *claimSet) writeClaims(output RowWriter, offset int64) {
	for partition, row := range s.added {
		if len(row) > 0 {
			output.Set(s.garbage.bucket.encodeClaimKey(uint64(offset), byte(partition)), row)
		}
	}
}

// checkClaims follows the last version of the import.
func (s *claimSet) checkClaims(ctx context.Context) error {
	claimCount, maxCount := int(s.storedCount+s.addedCount), maxPassClaimCount
	if s.garbage.bucket.usage.garbage.count > 0 {
		maxCount = maxGarbagePassClaimCount
	}
	passCount := min(1+claimCount/maxCount, claimPartitionCount)
	pass := claimPass{claimSet: s, claimants: make(map[locationFingerprint]claimant, claimCount/passCount)}
	for i := range passCount {
		pass.first, pass.last = byte(i*claimPartitionCount/passCount), byte((i+1)*claimPartitionCount/passCount-1)
		clear(pass.claimants)
		if err := pass.checkPartitions(ctx); err != nil {
			return err
		}
	}
	return nil
}

// claimPass checks the claims in the partitions from first to last.
type claimPass struct {
	*claimSet
	first, last byte
	claimants   map[locationFingerprint]claimant
	// needsRecords is set once any claimant has had needsRecord.
	needsRecords bool
}

func (p *claimPass) checkPartitions(ctx context.Context) error {
	if err := cmp.Or(ctx.Err(), p.loadStoredClaims(), p.loadAddedClaims()); err != nil {
		return err
	}
	if err := p.checkGarbage(ctx); err != nil || !p.needsRecords || p.options.GetAcceptFreedLocations() {
		return err
	}
	for _, owner := range p.claimants {
		if owner.needsRecord {
			return cellindexv1.Errorf(cellindexv1.Error_LOCATION_COLLECTED,
				"line %d: a location may have been freed: the bucket's garbage has been collected since the version "+
					"was written. Pass --accept-freed-locations if you have restored the bytes", owner.lineNumber)
		}
	}
	return nil
}

func (p *claimPass) loadClaim(next claim) error {
	if earlier, found := p.claimants[next.locationFingerprint]; found {
		if earlier.keyHash != next.keyHash && !p.options.GetAllowSharedLocations() {
			return newInvalidArgument("line %d: a location has another key in line %d. %s",
				max(earlier.lineNumber, next.lineNumber), min(earlier.lineNumber, next.lineNumber), SharingHint)
		}
		if !next.needsRecord {
			return nil
		}
	}
	p.claimants[next.locationFingerprint], p.needsRecords = next.claimant, p.needsRecords || next.needsRecord
	return nil
}

func (p *claimPass) loadAddedClaims() (err error) {
	for partition := int(p.first); p.added != nil && partition <= int(p.last) && err == nil; partition++ {
		err = p.loadRow(byte(partition), p.added[partition])
	}
	return err
}

func (p *claimPass) loadStoredClaims() (err error) {
	if p.storedCount == 0 {
		return nil
	}
	bucket := &p.garbage.bucket
	prefix := bucket.encodeClaimPrefix()
	rows, err := bucket.reader.NewIterator(kv.PrefixRange(prefix))
	if err != nil {
		return err
	}
	defer func() { err = cmp.Or(rows.Close(), err) }()
	for valid := rows.SeekGE(bucket.encodeClaimKey(0, p.first)); valid && err == nil; {
		suffix := rows.Key()[len(prefix):]
		if len(suffix) != 8+1 {
			return newCorruptionError("claim key", rows.Key())
		}
		offset, partition := binary.BigEndian.Uint64(suffix), suffix[8]
		if partition >= p.first && partition <= p.last {
			err = p.loadRow(partition, rows.Value())
		}
		if partition < p.last {
			valid = rows.SeekGE(bucket.encodeClaimKey(offset, max(partition+1, p.first)))
		} else {
			valid = rows.SeekGE(bucket.encodeClaimKey(offset+1, p.first))
		}
	}
	return err
}

func (p *claimPass) loadRow(partition byte, row []byte) (err error) {
	d := decoder{remaining: row}
	for d.hasMore() && err == nil {
		err = p.loadClaim(d.readClaim(partition))
	}
	if d.failed {
		return newCorruptionError("claims", row)
	}
	return err
}

func (p *claimPass) checkGarbage(ctx context.Context) error {
	if p.garbage.bucket.usage.garbage.count == 0 || len(p.claimants) == 0 {
		return nil
	}
	var rejection error
	visitRecord := func(key, location []byte, record recordPosition) {
		if rejection == nil {
			rejection = p.checkRecord(key, location, record)
		}
	}
	beginChunk := func(sequence) error { return cmp.Or(rejection, ctx.Err()) }
	err := p.garbage.bucket.scanGarbage(0, endOfChunks, visitRecord, beginChunk)
	return cmp.Or(err, rejection)
}

func (p *claimPass) checkRecord(key, location []byte, record recordPosition) error {
	fingerprint := computeLocationFingerprint(location)
	owner, isClaimed := p.claimants[fingerprint]
	if !isClaimed {
		return nil
	}
	switch isDelivered, err := p.garbage.isDelivered(string(key), location, record); {
	case err != nil:
		return err
	case isDelivered:
		return cellindexv1.Errorf(cellindexv1.Error_LOCATION_COLLECTED,
			"line %d: location %s has been delivered as garbage; write the bytes to a new location",
			owner.lineNumber, quoteValue(string(location)))
	// A keylessSearch finds the reference of any key.
	case len(key) > 0 && uint32(xxhash.Sum64(key)) != owner.keyHash && !p.options.GetAllowSharedLocations():
		return newInvalidArgument("line %d: location %s is in a garbage record of another key, %s. %s",
			owner.lineNumber, quoteValue(string(location)), quoteValue(string(key)), SharingHint)
	}
	owner.needsRecord = false
	p.claimants[fingerprint] = owner
	return nil
}
