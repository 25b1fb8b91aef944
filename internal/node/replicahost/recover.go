package replicahost

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/node/datadir"
	"github.com/vokara/cellindex/internal/replica"
	"github.com/vokara/cellindex/internal/storage"
	"github.com/vokara/cellindex/internal/storage/raftlog"
)

// InspectFunc describes in inspection what the files of an Application hold after termStarts have shortened log.
// It lists only the buckets in span.
type InspectFunc func(
	log *raftlog.Log, store *storage.Store, span routing.Span, termStarts []*peerpb.TermStart,
	inspection *peerpb.ReplicaInspection,
) error

// InspectReplicas implements peerpb.HostServiceServer.
func (h *Host) InspectReplicas(
	ctx context.Context,
	target *peerpb.HostTarget,
) (*peerpb.InspectReplicasResponse, error) {
	response := &peerpb.InspectReplicasResponse{ProtocolVersion: peerpb.CurrentProtocol}
	if h.config.Directory.RegionID() == "" && target.Node == h.config.Self.Name {
		return response, nil // The node has an empty data directory.
	}
	return response, h.withDirectories(ctx, target, func(cell routing.CellID) error {
		response.TermStarts = h.termStarts.listTermStarts(cell)
		for _, r := range h.listCellReplicas(cell) {
			inspection := &peerpb.ReplicaInspection{Sequence: r.name.Sequence, Manifest: r.getManifest()}
			response.Replicas = append(response.Replicas, inspection)
			if err := r.inspectReplica(ctx, target, inspection); err != nil {
				inspection.OpenError = err.Error()
			}
		}
		return nil
	})
}

// withDirectories runs task for the cell of target while it holds directorySlot.
func (h *Host) withDirectories(ctx context.Context, target *peerpb.HostTarget, task func(routing.CellID) error) error {
	cell, err := h.checkTarget(target)
	if err != nil {
		return err
	}
	if err := h.directorySlot.Acquire(ctx, 1); err != nil {
		return err
	}
	defer h.directorySlot.Release(1)
	return task(cell)
}

// inspectReplica requires directorySlot, because it opens the files of a suspect replica.
func (r *hostedReplica) inspectReplica(
	ctx context.Context, target *peerpb.HostTarget, inspection *peerpb.ReplicaInspection,
) error {
	r.suspectIfFenced()
	if r.isSuspect() {
		if err := r.stop(ctx); err != nil {
			return err
		}
		return r.host.inspectDirectory(r.host.config.Directory.ReplicaPath(r.name), target, inspection)
	}
	err, done := errors.New(cmp.Or(r.describe().Detail, "the replica is stopping")), make(chan struct{})
	inspect := func(started *replica.Replica) {
		defer close(done)
		log, store := started.Files()
		err = (&replicaFiles{log, store}).inspect(r.host.config.InspectReplica, target, inspection)
	}
	select {
	case r.waitingTasks <- inspect:
		<-done
	default:
		if running := r.getInstance(); running != nil {
			running.useStore(func(*storage.Store) { inspect(running.replica) })
		}
	}
	return err
}

func (h *Host) inspectDirectory(path string, target *peerpb.HostTarget, inspection *peerpb.ReplicaInspection) error {
	files, err := h.openFiles(path)
	if err != nil {
		return err
	}
	defer files.closeOrLog(h.config.Logger)
	return files.inspect(h.config.InspectReplica, target, inspection)
}

func (f *replicaFiles) inspect(
	inspectReplica InspectFunc, target *peerpb.HostTarget, inspection *peerpb.ReplicaInspection,
) error {
	span, err := routing.ParseSpan(cmp.Or(target.ContentSpan, routing.FullSpan.Proto()))
	if err != nil {
		return err
	}
	return inspectReplica(f.log, f.store, span, selectTermStarts(target.TermStarts, inspection.Manifest), inspection)
}

// RecoverReplica implements peerpb.HostServiceServer. If it is interrupted, the
// operator repeats the recovery.
func (h *Host) RecoverReplica(
	ctx context.Context, request *peerpb.RecoverReplicaRequest,
) (*peerpb.RecoverReplicaResponse, error) {
	return &peerpb.RecoverReplicaResponse{}, h.withDirectories(ctx, request.Target, func(cell routing.CellID) error {
		return h.recoverSource(ctx, cell, request)
	})
}

func (h *Host) recoverSource(ctx context.Context, cell routing.CellID, request *peerpb.RecoverReplicaRequest) error {
	if err := cmp.Or(checkRestartOrder(request.SenderProtocolVersion), h.checkFence(request.Cell)); err != nil {
		return err
	}
	if err := h.config.Directory.RaiseFormatVersion(ctx, request.Cell.GetProtocolVersion()); err != nil {
		return err
	}
	if request.FromArchive {
		if err := h.restoreArchive(ctx, datadir.ReplicaName{Cell: cell, Sequence: request.Sequence}); err != nil {
			return err
		}
	}
	listed := h.listCellReplicas(cell)
	index := slices.IndexFunc(listed, func(r *hostedReplica) bool {
		manifest := r.getManifest()
		return r.name.Sequence == request.Sequence && request.Cell.FindMember(manifest.ReplicaId).IsVoter() &&
			manifest.Cell.GetIncarnation() < request.Cell.Incarnation
	})
	if index < 0 {
		return status.Errorf(codes.FailedPrecondition,
			"directory %d of %s cannot start incarnation %d: it has changed since it was inspected",
			request.Sequence, cell, request.Cell.GetIncarnation())
	}
	// The source must become the cell's current directory.
	if err := archiveReplicas(ctx, listed[index+1:]); err != nil {
		return err
	}
	return h.restartAsIncarnation(listed[index], request)
}

// checkRestartOrder refuses a new incarnation of a data cell that a release before ProtocolV5 has planned.
// Its plan lacks the confirmations, the check of the locations and the history IDs of this one.
func checkRestartOrder(protocolVersion uint32) error {
	if protocolVersion >= peerpb.ProtocolV5 {
		return nil
	}
	return status.Errorf(codes.FailedPrecondition, "the node that runs the command has an earlier release, "+
		"expected protocol version %d: restart it with this release, and repeat the command", peerpb.ProtocolV5)
}

// restartAsIncarnation restarts source from its files even if rewriting them fails.
func (h *Host) restartAsIncarnation(source *hostedReplica, request *peerpb.RecoverReplicaRequest) error {
	if err := source.stop(h.ctx); err != nil {
		return err
	}
	if err := source.manifestSlot.Acquire(h.ctx, 1); err != nil {
		return err
	}
	defer source.manifestSlot.Release(1)
	manifest := source.getManifest()
	recovered := &peerpb.ReplicaManifest{Owner: manifest.Owner, ReplicaId: manifest.ReplicaId, Cell: request.Cell}
	err := source.rewriteFiles(recovered, request)
	if err == nil {
		manifest = recovered
		source.logger.Warn(
			"an operator started a new incarnation from this replica",
			"incarnation", request.Cell.Incarnation,
		)
	}
	restarted := h.newHostedReplica(source.name, manifest)
	restarted.admit() // The operator has accepted that it may be an old copy.
	h.forgetReplica(source)
	h.addReplica(restarted)
	restarted.start()
	return err
}

func (r *hostedReplica) rewriteFiles(manifest *peerpb.ReplicaManifest, request *peerpb.RecoverReplicaRequest) error {
	files, err := r.openFiles()
	if err != nil {
		return err
	}
	termStarts := selectTermStarts(request.Target.TermStarts, r.getManifest())
	if err := errors.Join(r.startIncarnation(files, request, termStarts), files.close()); err != nil {
		return err
	}
	return r.host.registerReplica(r.host.config.Directory.ReplicaPath(r.name), manifest)
}

// startIncarnation refuses effects that were computed for another end of the log.
func (r *hostedReplica) startIncarnation(
	f *replicaFiles, request *peerpb.RecoverReplicaRequest, termStarts []*peerpb.TermStart,
) error {
	inspection, err := replica.Inspect(f.log, f.store, nil, termStarts...)
	if err != nil {
		return err
	}
	if inspection.LastIndex != request.LastIndex {
		return status.Errorf(
			codes.Aborted,
			"the log ends at index %d, expected %d as when it was inspected",
			inspection.LastIndex,
			request.LastIndex,
		)
	}
	return replica.Recover(f.log, f.store, request.Cell, request.Effects, termStarts...)
}
