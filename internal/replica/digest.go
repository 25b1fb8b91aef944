package replica

import (
	"context"
	"encoding/binary"
	"fmt"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/time/rate"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/storage"
	"github.com/vokara/cellindex/internal/storage/scrubio"
)

const (
	// digestSilenceTicks is the silence after which a comparison gives up on a member.
	digestSilenceTicks = 30
	// digestChunkSize is the number of bytes hashed between two waits for the limiter.
	digestChunkSize = 64 << 10
)

// digestJob is a replica's latest digest. Replica.mu guards value.
type digestJob struct {
	index  uint64
	cancel context.CancelFunc
	// value is nil until the scrub has finished.
	value []byte
}

// CompareDigests has every member scan its store as of one log index and verify its
// files, and returns their digests. Call it on the leader. A member that finds
// corruption fails.
func (r *Replica) CompareDigests(ctx context.Context) (*peerpb.DigestReport, error) {
	lead, err := r.waitForServing(ctx)
	if err != nil {
		return nil, err
	}
	if err := lead.digestSlot.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer lead.digestSlot.Release(1)

	entry := &peerpb.SystemEntry{Action: &peerpb.SystemEntry_ComputeDigest{ComputeDigest: true}}
	index, err := r.commitSystemEntry(ctx, lead, entry, nil)
	if err != nil {
		return nil, err
	}
	report := &peerpb.DigestReport{Index: index}
	if err := r.waitUntil(ctx, lead, func() bool { return r.collectDigestsLocked(report) }); err != nil {
		return nil, err
	}
	return report, nil
}

// collectDigestsLocked fills in report and asks for the digests that it lacks.
// It reports whether no further digest is expected.
func (r *Replica) collectDigestsLocked(report *peerpb.DigestReport) bool {
	if r.digest.value == nil {
		return false
	}
	complete := true
	report.Digests = nil
	for _, member := range r.Descriptor().Members {
		result := &peerpb.ReplicaDigest{ReplicaId: member.ReplicaId, Node: member.Node}
		report.Digests = append(report.Digests, result)
		switch peer := r.leading.peers.byID[member.ReplicaId]; {
		case peer == nil:
			result.Digest = r.digest.value
		case peer.digestIndex == report.Index:
			result.Digest = peer.digest
		case r.tickCount-peer.lastResponseTick < digestSilenceTicks:
			complete = false
			r.sendLocked(&peerpb.RaftMessage{
				Type: peerpb.RaftMessage_DIGEST_REQUEST, To: member.ReplicaId, Term: r.leading.term, Index: report.Index,
			})
		}
	}
	return complete
}

// answerDigestRequestLocked answers once it has the digest, or without one if a
// restart or a snapshot has skipped the entry.
func (r *Replica) answerDigestRequestLocked(request *peerpb.RaftMessage) {
	started := r.digest != nil && r.digest.index == request.Index
	if r.log.appliedIndex < request.Index || (started && r.digest.value == nil) {
		return
	}
	response := &peerpb.RaftMessage{Type: peerpb.RaftMessage_DIGEST_RESPONSE, To: request.From, Term: request.Term, Index: request.Index}
	if started {
		response.Context = r.digest.value
	}
	r.sendLocked(response)
}

// startDigest scrubs the replica in the background. The entry at index must be the last applied.
func (r *Replica) startDigest(index uint64) {
	r.config.Store.SetIngestionBarrier() // A restart may compute this digest again.
	snapshot := r.config.Store.NewSnapshot()
	running := r.update(func() {
		r.cancelDigestLocked()
		ctx, cancel := context.WithCancel(r.ctx)
		job := &digestJob{index: index, cancel: cancel}
		r.digest = job
		r.startWorker(func() error {
			defer cancel()
			value, err := r.runScrub(ctx, snapshot)
			if err != nil && ctx.Err() == nil {
				return fmt.Errorf("%w at index %d: %w", ErrScrubFailed, index, err)
			}
			r.update(func() { job.value = value })
			return nil
		})
	})
	if !running {
		snapshot.Close()
	}
}

// runScrub closes snapshot, and returns its digest if all files are intact.
func (r *Replica) runScrub(ctx context.Context, snapshot *storage.Snapshot) ([]byte, error) {
	defer snapshot.Close()
	limiter := r.config.ScrubLimiter
	digest, err := computeDigest(ctx, snapshot, limiter)
	if err != nil {
		return nil, err
	}
	snapshot.Close() // It keeps obsolete tables on the disk.
	if err := r.config.Store.VerifyFiles(ctx, limiter); err != nil {
		return nil, err
	}
	if err := r.config.Log.VerifyFiles(ctx, limiter); err != nil {
		return nil, err
	}
	if r.config.FinishScrub != nil {
		r.config.FinishScrub()
	}
	return digest, nil
}

func (r *Replica) cancelDigestLocked() {
	if r.digest != nil {
		r.digest.cancel()
		r.digest = nil
	}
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
