package ownership

import (
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
)

// handoff is the content of a proof, which is its HMAC followed by its encoding.
type handoff struct {
	fenceSequence Sequence
	sourceTime    time.Duration
	// records are the source's records of the span before the handoff.
	records []Record
	// hasResumeTimes is false if records need Record.restoreResumeTime.
	hasResumeTimes bool
}

// CheckProof refuses a proof that the source of move has not issued for it.
func CheckProof(move Move, proof []byte) error {
	if len(proof) < sha256.Size || !hmac.Equal(proof[:sha256.Size], computeMAC(move, proof[sha256.Size:])) {
		return newRefusal("the handoff proof does not belong to %v", move)
	}
	return nil
}

func (h handoff) signMove(move Move) ([]byte, error) {
	encoded, err := (&peerpb.Handoff{
		FenceSequence:  uint64(h.fenceSequence),
		SourceTime:     int64(h.sourceTime),
		Records:        EncodeRecords(h.records),
		HasResumeTimes: h.hasResumeTimes,
	}).MarshalVT()
	return append(computeMAC(move, encoded), encoded...), err
}

func verifyHandoff(move Move, proof []byte) (handoff, error) {
	if err := CheckProof(move, proof); err != nil {
		return handoff{}, err
	}
	var message peerpb.Handoff
	if err := message.UnmarshalVT(proof[sha256.Size:]); err != nil {
		return handoff{}, fmt.Errorf("decode the handoff proof of %v: %w", move, err)
	}
	records, err := parseAll(message.Records, parseRecord)
	sourceTime := time.Duration(message.SourceTime)
	return handoff{Sequence(message.FenceSequence), sourceTime, records, message.HasResumeTimes}, err
}

func computeMAC(move Move, encoded []byte) []byte {
	mac := hmac.New(sha256.New, move.Secret[:])
	mac.Write(encoded)
	return mac.Sum(nil)
}

// ListProofSpans returns the spans that proof names, without verifying it.
func ListProofSpans(proof []byte) (spans []*cellindexv1.Span) {
	var message peerpb.Handoff
	_ = message.UnmarshalVT(proof[min(len(proof), sha256.Size):]) // The caller only inspects a proof that a cell wrote.
	for _, record := range message.Records {
		spans = append(spans, record.GetSpan())
	}
	return spans
}
