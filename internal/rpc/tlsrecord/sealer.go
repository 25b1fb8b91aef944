package tlsrecord

import (
	"encoding/binary"
	"slices"
	"sync/atomic"
)

// maxRecordsPerKey is below the limit of 2^24.5 records for AES-GCM in RFC 8446, section 5.5.
const maxRecordsPerKey = 1 << 24

// Sealer encrypts outgoing data. It is not safe for concurrent use.
type Sealer struct {
	key trafficKey
	// isUpdateRequested is set by the Opener of the connection.
	isUpdateRequested atomic.Bool
}

// AppendRecords appends the records that carry data to records. The caller must send all of them, in order.
func (s *Sealer) AppendRecords(records, data []byte) ([]byte, error) {
	for content := range slices.Chunk(data, maxContentSize) {
		if s.key.sequence >= maxRecordsPerKey || s.isUpdateRequested.Load() {
			s.isUpdateRequested.Store(false)
			records = s.appendRecord(records, typeHandshake, []byte{messageKeyUpdate, 0, 0, 1, 0})
			if err := s.key.updateSecret(); err != nil {
				return records, err
			}
		}
		records = s.appendRecord(records, typeApplicationData, content)
	}
	return records, nil
}

func (s *Sealer) appendRecord(records []byte, contentType byte, content []byte) []byte {
	ciphertextSize := len(content) + 1 + tagSize
	records = append(slices.Grow(records, headerSize+ciphertextSize), typeApplicationData)
	records = binary.BigEndian.AppendUint16(records, legacyVersion)
	records = binary.BigEndian.AppendUint16(records, uint16(ciphertextSize))
	offset := len(records)
	plaintext := append(append(records, content...), contentType)[offset:]
	return s.key.aead.Seal(records, s.key.takeNonce(), plaintext, records[offset-headerSize:])
}
