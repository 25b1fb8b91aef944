package index

import (
	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
)

// A deletion leaves no row, so an owner keeps a receipt of the latest write that PutVersion has answered for each
// version ID. It lasts as long as an alias. A standby needs none, because its writer ID ends late calls.
//
// Invariant: without allow_deleted, no PutVersion stores a write that an earlier one has stored or found superseded.

const receiptProtocolVersion = peerpb.ProtocolV6

// versionReceipt has the writeID and lastModifiedMs of a version, and is found if it is stored.
type versionReceipt struct {
	found          bool
	writeID        sequence
	lastModifiedMs int64
}

// encodeReceiptKey is the key of an alias that no request can name, because a version ID is UTF-8.
func (b *bucketReader) encodeReceiptKey(described *cellindexv1.ObjectVersion) []byte {
	return encodeAliasKey(b.routingKey, described.Key, afterUTF8+GetVersionID(described))
}

// needsReceipt is false for a null version without a write ID and a time, which is a new write like a PutObject.
func (p *versionPut) needsReceipt() bool {
	requested := p.request.Version
	return p.protocolVersion >= receiptProtocolVersion && !p.isStandby() &&
		(!p.next.isNull || requested.WriteId != 0 || requested.LastModifiedMs != 0)
}

func (p *versionPut) readReceipt() (versionReceipt, error) {
	if !p.needsReceipt() {
		return versionReceipt{}, nil
	}
	encoded, found, err := p.reader.Get(p.encodeReceiptKey(p.request.Version))
	if !found {
		return versionReceipt{}, err
	}
	d := decoder{remaining: encoded}
	receipt := versionReceipt{true, d.readSequence(), d.readInteger()}
	return receipt, d.finish("version receipt", encoded)
}

// isDeleted requires a request that no stored entry supersedes.
func (p *versionPut) isDeleted(receipt versionReceipt) bool {
	switch requested := p.request.Version; {
	case !receipt.found || p.request.AllowDeleted || p.isRepetition():
		return false
	case requested.WriteId != 0:
		return sequence(requested.WriteId) <= receipt.writeID
	default:
		return !p.stored.found && requested.LastModifiedMs <= receipt.lastModifiedMs
	}
}

// writeReceipt replaces previous unless that describes a later write than answered.
func (p *versionPut) writeReceipt(previous versionReceipt, answered *entry) {
	if p.needsReceipt() && (!previous.found || previous.writeID < answered.writeID()) {
		encoded := appendInteger(appendInteger(p.valueBuffer, answered.writeID()), answered.lastModifiedMs)
		p.set(p.encodeReceiptKey(p.request.Version), encoded)
	}
}
