package replicahost

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/replica"
)

const (
	// With these defaults, a node can read 675 GiB per interval. A scrub reads a
	// replica twice: its uncompressed keys and values, and then its files.
	DefaultScrubInterval       = 24 * time.Hour
	DefaultScrubBytesPerSecond = 8 << 20
	scrubBurstBytes            = 1 << 20
)

// scrubLimits is the node-wide budget for scrubs.
type scrubLimits struct {
	interval    time.Duration
	readLimiter *rate.Limiter
	// slot admits one scheduled scrub among the cells that this node leads.
	slot *semaphore.Weighted
}

func newScrubLimits(config Config) *scrubLimits {
	return &scrubLimits{
		interval: cmp.Or(config.ScrubInterval, DefaultScrubInterval),
		readLimiter: rate.NewLimiter(
			rate.Limit(cmp.Or(config.ScrubBytesPerSecond, DefaultScrubBytesPerSecond)),
			scrubBurstBytes,
		),
		slot: semaphore.NewWeighted(1),
	}
}

// ScrubCell has every replica of a cell that this node leads hash its store at one
// log index and verify its files. A replica becomes suspect if its digest differs from that
// of a majority of the voters, or if it finds corruption and the cell can spare it.
func (h *Host) ScrubCell(ctx context.Context, cell routing.CellID) (*peerpb.DigestReport, error) {
	running := h.network.findInstance(cell)
	if running == nil {
		return nil, &replica.NotLeaderError{}
	}
	return running.scrubReplicas(ctx)
}

// runScrubs scrubs the cell once per interval while this replica leads. The
// random phase spreads the cells of a region that started together.
func (i *instance) runScrubs() {
	limits := i.host.scrubs
	if err := concurrent.WaitForClose(i.ctx, i.host.recovered); err != nil {
		return
	}
	for delay := rand.N(limits.interval); concurrent.Sleep(i.ctx, delay); delay = limits.interval {
		if !i.replica.TermState().Serving {
			continue
		}
		if err := limits.slot.Acquire(i.ctx, 1); err != nil {
			continue
		}
		_, err := i.scrubReplicas(i.ctx)
		limits.slot.Release(1)
		if err != nil && i.ctx.Err() == nil {
			i.logger.Warn("failed to scrub the cell", "error", err)
		}
	}
}

func (i *instance) scrubReplicas(ctx context.Context) (*peerpb.DigestReport, error) {
	report, err := i.replica.CompareDigests(ctx)
	if err != nil {
		return nil, err
	}
	descriptor := i.replica.Descriptor()
	divergent, isUnresolved := findDivergentMembers(descriptor, report)
	i.recordScrub(len(divergent), isUnresolved)
	if isUnresolved {
		i.logger.Error("replicas differ, and no majority agrees", "index", report.Index)
	}
	for _, member := range divergent {
		i.logger.Error("a replica differs from the majority", "peer", member.Node, "index", report.Index)
		err = errors.Join(err, i.reportDivergence(member, descriptor.Incarnation, report.Index))
	}
	return report, err
}

// findDivergentMembers returns the members whose digest differs from that of a
// majority of voters. isUnresolved reports different digests without a majority.
func findDivergentMembers(
	descriptor *peerpb.CellDescriptor,
	report *peerpb.DigestReport,
) (divergent []*peerpb.Member, isUnresolved bool) {
	answers := slices.DeleteFunc(slices.Clone(report.Digests), func(answer *peerpb.ReplicaDigest) bool {
		return len(answer.Digest) == 0 || descriptor.FindMember(answer.ReplicaId) == nil
	})
	voterCount := len(descriptor.ListVoters())
	for _, candidate := range answers {
		agreeingVoterCount := 0
		divergent = nil
		for _, answer := range answers {
			if member := descriptor.FindMember(answer.ReplicaId); !bytes.Equal(answer.Digest, candidate.Digest) {
				divergent = append(divergent, member)
			} else if member.IsVoter() {
				agreeingVoterCount++
			}
		}
		if agreeingVoterCount > voterCount/2 {
			return divergent, false
		}
	}
	return nil, len(divergent) > 0
}

func (i *instance) recordScrub(divergentCount int, isUnresolved bool) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.scrubReport = &peerpb.ScrubReport{
		CompletedCount:        i.scrubReport.GetCompletedCount() + 1,
		DivergentReplicaCount: i.scrubReport.GetDivergentReplicaCount() + uint64(divergentCount),
		Unresolved:            isUnresolved,
	}
}

func (i *instance) reportDivergence(member *peerpb.Member, incarnation, index uint64) error {
	connection, err := i.host.config.Pool.Get(member.Address)
	if err != nil {
		return err
	}
	// The call ends i.ctx if this replica is the divergent one.
	ctx, cancel := context.WithTimeout(i.host.ctx, repairTimeout)
	defer cancel()
	_, err = peerpb.NewHostServiceClient(connection).ReportDivergence(ctx, &peerpb.ReportDivergenceRequest{
		Target:      i.newTarget(member.Node),
		Incarnation: incarnation,
		ReplicaId:   member.ReplicaId,
		Index:       index,
	})
	return err
}

// ReportDivergence implements peerpb.HostServiceServer.
func (h *Host) ReportDivergence(
	_ context.Context,
	request *peerpb.ReportDivergenceRequest,
) (*peerpb.ReportDivergenceResponse, error) {
	cell, err := h.config.Directory.CheckTarget(request.Target)
	if err != nil {
		return nil, err
	}
	for _, r := range h.listCellReplicas(cell) {
		manifest := r.getManifest()
		if manifest.ReplicaId == request.ReplicaId && manifest.Cell.GetIncarnation() == request.Incarnation {
			reason := fmt.Sprintf("its digest at index %d differs from that of a majority", request.Index)
			err = r.markSuspect(&peerpb.Suspicion{Reason: reason, Corrupt: true})
		}
	}
	return &peerpb.ReportDivergenceResponse{}, err
}
