package replica

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/time/rate"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/storage"
	"github.com/vokara/cellindex/internal/storage/scrubio"
)

const (
	// digestSilenceTicks is the silence or disk stall after which a comparison stops waiting for a member.
	digestSilenceTicks = 30
	// digestChunkSize is the number of bytes hashed between two waits for the limiter.
	digestChunkSize = 64 << 10
)

// scrubber computes the digest of the store, verifies the replica's files, and collects the members' digests.
type scrubber struct {
	executor *executor
	local    *localState
	outbox   *outbox
	log      *logView
	store    *storage.Store
	// limiter, finishScrub and reportDamage are from Config, and may be nil.
	limiter      *rate.Limiter
	finishScrub  func()
	reportDamage func(Damage)

	// digest is nil before the first scrub and after a snapshot.
	digest *digestJob
	// damage is ReplicaStatus.Damage. executor.mu guards it.
	damage string
}

// Damage is a corrupt or unreadable part of a replica's files, which only a scrub has read so far.
type Damage struct {
	// ScrubIndex is the log index of that scrub.
	ScrubIndex uint64
	// Cause wraps ErrScrubFailed.
	Cause error
}

// digestJob is a replica's latest digest. executor.mu guards value.
type digestJob struct {
	index  uint64
	cancel context.CancelFunc
	// value is nil until the scrub has finished, and empty if it has found damage.
	value []byte
}

func (s *scrubber) compareDigests(ctx context.Context, lead *leadership) (*peerpb.DigestReport, error) {
	if err := lead.digestSlot.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer lead.digestSlot.Release(1)

	nodesWithData := s.listNodesWithData(lead)
	entry := &peerpb.SystemEntry{Action: &peerpb.SystemEntry_ComputeDigest{ComputeDigest: true}}
	index, err := lead.commitSystemEntry(ctx, entry, nil)
	if err != nil {
		return nil, err
	}
	report := &peerpb.DigestReport{Index: index}
	if err := lead.waitUntil(ctx, func() bool { return s.collectDigestsLocked(lead, report) }); err != nil {
		return nil, err
	}
	for _, result := range report.Digests {
		result.Joining = len(result.Digest) == 0 && !slices.Contains(nodesWithData, result.Node)
	}
	return report, nil
}

// listNodesWithData returns the nodes that must report a digest. It does not return replica IDs,
// because a replica that fails the scrub can be rebuilt on its node before the scrub ends.
func (s *scrubber) listNodesWithData(lead *leadership) (nodes []string) {
	s.executor.runEvent(func() {
		for _, member := range s.local.descriptor.Load().Members {
			peer := lead.peers.byID[member.ReplicaId]
			if member.IsVoter() || peer == nil || peer.matchIndex > 0 {
				nodes = append(nodes, member.Node)
			}
		}
	})
	return nodes
}

// collectDigestsLocked fills in report and asks for the digests that it lacks.
// It reports whether no further digest is expected.
func (s *scrubber) collectDigestsLocked(lead *leadership, report *peerpb.DigestReport) bool {
	if s.digest.value == nil {
		return false
	}
	complete := true
	report.Digests = nil
	for _, member := range s.local.descriptor.Load().Members {
		result := &peerpb.ReplicaDigest{ReplicaId: member.ReplicaId, Node: member.Node}
		report.Digests = append(report.Digests, result)
		switch peer := lead.peers.byID[member.ReplicaId]; {
		case peer == nil:
			result.Digest = s.digest.value
		case peer.digestIndex == report.Index:
			result.Digest = peer.digest
		case max(s.local.ticksSince(peer.lastResponseTick), peer.stalledTickCount) < digestSilenceTicks:
			complete = false
			s.outbox.sendMessage(&peerpb.RaftMessage{
				Type:  peerpb.RaftMessage_DIGEST_REQUEST,
				To:    member.ReplicaId,
				Term:  lead.term,
				Index: report.Index,
			})
		}
	}
	return complete
}

// answerDigestRequestLocked answers once it has the digest, or without one if a
// restart or a snapshot has skipped the entry.
func (s *scrubber) answerDigestRequestLocked(request *peerpb.RaftMessage) {
	started := s.digest != nil && s.digest.index == request.Index
	if s.log.appliedIndex < request.Index || (started && s.digest.value == nil) {
		return
	}
	response := &peerpb.RaftMessage{
		Type: peerpb.RaftMessage_DIGEST_RESPONSE, To: request.From, Term: request.Term, Index: request.Index,
	}
	if started {
		response.Context = s.digest.value
	}
	s.outbox.sendMessage(response)
}

// startDigest scrubs the replica in the background. The entry at index must be the last applied.
func (s *scrubber) startDigest(index uint64) {
	s.store.SetIngestionBarrier() // A restart may compute this digest again.
	snapshot := s.store.NewSnapshot()
	running := s.executor.runEvent(func() {
		if s.digest != nil {
			s.digest.cancel()
		}
		ctx, cancel := context.WithCancel(s.executor.ctx)
		job := &digestJob{index: index, cancel: cancel}
		s.digest = job
		s.executor.startWorker(func() error {
			defer cancel()
			value, err := s.runScrub(ctx, snapshot)
			if err != nil && ctx.Err() == nil {
				return s.handleFailure(job, fmt.Errorf("%w at index %d: %w", ErrScrubFailed, index, err))
			}
			s.executor.runEvent(func() { job.value = value })
			return nil
		})
	})
	if !running {
		snapshot.Close()
	}
}

// handleFailure returns err if the replica must fail with it.
func (s *scrubber) handleFailure(job *digestJob, err error) error {
	if s.reportDamage == nil || !storage.IsDamage(err) {
		return err
	}
	s.executor.runEvent(func() { job.value, s.damage = []byte{}, strings.ToValidUTF8(err.Error(), "?") })
	s.reportDamage(Damage{job.index, err})
	return nil
}

func (s *scrubber) getRunningIndexLocked() uint64 {
	if s.digest == nil || s.digest.value != nil {
		return 0
	}
	return s.digest.index
}

// runScrub closes snapshot, and returns its digest if all files are intact. It verifies
// them first, because the store fails when a scan reads a corrupt block.
func (s *scrubber) runScrub(ctx context.Context, snapshot *storage.Snapshot) ([]byte, error) {
	defer snapshot.Close()
	if err := s.store.VerifyFiles(ctx, s.limiter); err != nil {
		return nil, err
	}
	if err := s.log.durable.VerifyFiles(ctx, s.limiter); err != nil {
		return nil, err
	}
	digest, err := computeDigest(ctx, snapshot, s.limiter)
	if err != nil {
		return nil, err
	}
	if s.finishScrub != nil {
		s.finishScrub()
	}
	return digest, nil
}

// computeDigest hashes every key and value. It detects accidents, not forgery.
func computeDigest(ctx context.Context, reader kv.Reader, limiter *rate.Limiter) ([]byte, error) {
	hash := xxhash.New()
	chunk := make([]byte, 0, 2*digestChunkSize)
	err := kv.Scan(reader, kv.AllKeys(), func(key, value []byte) error {
		chunk = append(binary.AppendUvarint(chunk, uint64(len(key))), key...)
		chunk = append(binary.AppendUvarint(chunk, uint64(len(value))), value...)
		size := len(chunk)
		if size < digestChunkSize {
			return nil
		}
		_, _ = hash.Write(chunk)
		chunk = chunk[:0]
		return scrubio.WaitForBudget(ctx, limiter, size)
	})
	if err != nil {
		return nil, err
	}
	_, _ = hash.Write(chunk)
	return hash.Sum(nil), nil
}
