package locationcheck

import (
	"fmt"

	"github.com/cespare/xxhash/v2"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/cell"
)

// Level says what is known about the locations of a state.
type Level int

// Unverified is the zero value, so an omitted check is never a pass.
const (
	// Unverified means that there is neither a proof nor a record of a release.
	Unverified Level = iota
	// Safe means that no location of the state has been released.
	Safe
	// Freed means that garbage from after the state has been released.
	Freed
)

// Verdict is the result of a check.
type Verdict struct {
	Level Level
	// Reason is empty if Level is Safe.
	Reason string
	// These are the fields of the peerpb.RecoveryProof.
	lostLimit *int64
	spans     []*cellindexv1.Span
	lineage   int64
}

// NewUnverified returns the verdict for evidence that is missing for reason.
func NewUnverified(reason error) Verdict { return Verdict{Level: Unverified, Reason: reason.Error()} }

// NewFreed returns the verdict for the record of a release that reason describes.
func NewFreed(reason error) Verdict { return Verdict{Level: Freed, Reason: reason.Error()} }

// Acceptance is a request with the fields of the two flags.
type Acceptance interface {
	GetAcceptUnverifiedLocations() bool
	GetAcceptFreedLocations() bool
}

// CheckAccepted fails unless request accepts v. Accepting freed locations includes unverified ones.
func (v Verdict) CheckAccepted(request Acceptance) error {
	switch {
	case v.Level == Safe || request.GetAcceptFreedLocations():
		return nil
	case v.Level == Freed:
		return fmt.Errorf("the result can reference freed locations: %s. Pass --accept-freed-locations", v.Reason)
	case request.GetAcceptUnverifiedLocations():
		return nil
	default:
		return fmt.Errorf("the locations of the result are unverified: %s. If no collector has freed the garbage "+
			"of later writes, pass --accept-unverified-locations", v.Reason)
	}
}

// CheckRecoveryAccepted is CheckAccepted for the recovery of a cell or a region, which can also lack a handover.
func (v Verdict) CheckRecoveryAccepted(request Acceptance) error {
	if err := v.CheckAccepted(request); err != nil {
		return fmt.Errorf("%w. If every record of a cutover to another region is lost, its bucket also becomes an "+
			"owner again: run 'cellindex bucket replicate --overwrite' from that region before any client or "+
			"collector uses the bucket here", err)
	}
	return nil
}

// NewRegionVerdict returns the verdict of each cell of the restored region regionID. Their spans share one lineage, so
// that a merge hides none. It is below that of any later resumption.
func NewRegionVerdict(regionID string) Verdict {
	return Verdict{Level: Unverified, lineage: -1 - int64(xxhash.Sum64String(regionID)>>1)}
}

// AppendProof follows cell.RecoveryEffects in effects, and needs a final verdict. Without a proof,
// every state from before the recovery is unverified for a bucket restore.
func (v Verdict) AppendProof(effects *kv.Batch, acceptsFreedLocations bool) error {
	proof := &peerpb.RecoveryProof{IsVerified: v.Level == Safe, LostCellTime: v.lostLimit, Spans: v.spans}
	proof.Lineage = v.lineage
	proof.HasFreedLocations = acceptsFreedLocations && v.Level != Safe
	return cell.WriteRecoveryProof(effects, proof)
}
