package replicahost

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/replica"
	"github.com/vokara/cellindex/internal/storage"
)

// InspectReplicas implements peerpb.HostServiceServer.
func (h *Host) InspectReplicas(ctx context.Context, target *peerpb.HostTarget) (*peerpb.InspectReplicasResponse, error) {
	cell, err := h.checkTarget(target)
	if err != nil {
		return nil, err
	}
	if err := h.directorySlot.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer h.directorySlot.Release(1)
	response := &peerpb.InspectReplicasResponse{}
	for _, r := range h.listCellReplicas(cell) {
		inspection := &peerpb.ReplicaInspection{Sequence: r.name.Sequence, Manifest: r.getManifest()}
		if files, err := r.inspectFiles(ctx); err != nil {
			inspection.OpenError = err.Error()
		} else {
			inspection.LastTerm, inspection.LastIndex, inspection.State = files.LastTerm, files.LastIndex, files.State
		}
		response.Replicas = append(response.Replicas, inspection)
	}
	return response, nil
}

// inspectFiles requires directorySlot, because it opens the files of a suspect replica.
func (r *hostedReplica) inspectFiles(ctx context.Context) (inspection replica.Inspection, err error) {
	keyspaces := r.host.config.InspectedKeyspaces
	if !r.isSuspect() {
		err = errors.New(cmp.Or(r.describe().Detail, "the replica is stopping"))
		if running := r.getInstance(); running != nil {
			running.useStore(func(*storage.Store) { inspection, err = running.replica.Inspect(keyspaces) })
		}
		return inspection, err
	}
	if err := r.stop(ctx); err != nil {
		return inspection, err
	}
	files, err := r.openFiles()
	if err != nil {
		return inspection, err
	}
	defer files.closeOrLog(r.logger)
	return replica.Inspect(files.log, files.store, keyspaces)
}

// RecoverReplica implements peerpb.HostServiceServer. If it is interrupted, the
// operator repeats the recovery.
func (h *Host) RecoverReplica(ctx context.Context, request *peerpb.RecoverReplicaRequest) (*peerpb.RecoverReplicaResponse, error) {
	cell, err := h.checkTarget(request.Target)
	if err != nil {
		return nil, err
	}
	if err := h.directorySlot.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer h.directorySlot.Release(1)
	listed := h.listCellReplicas(cell)
	index := slices.IndexFunc(listed, func(r *hostedReplica) bool {
		manifest := r.getManifest()
		return r.name.Sequence == request.Sequence && request.Cell.FindMember(manifest.ReplicaId).IsVoter() &&
			manifest.Cell.GetIncarnation() < request.Cell.Incarnation
	})
	if index < 0 {
		return nil, status.Errorf(codes.FailedPrecondition, "directory %d of %s cannot start incarnation %d: it has changed since it was inspected",
			request.Sequence, cell, request.Cell.GetIncarnation())
	}
	// The source must become the cell's current directory.
	for _, later := range listed[index+1:] {
		if err := later.stop(ctx); err != nil {
			return nil, err
		}
		if err := later.removeDirectory(archiveDirectory); err != nil {
			return nil, err
		}
	}
	return &peerpb.RecoverReplicaResponse{}, h.restartAsIncarnation(listed[index], request)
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
		source.logger.Warn("an operator started a new incarnation from this replica", "incarnation", request.Cell.Incarnation)
	}
	restarted := h.newHostedReplica(source.name, manifest)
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
	if err := errors.Join(files.startIncarnation(request), files.close()); err != nil {
		return err
	}
	directory := r.host.config.Directory
	return writeManifest(directory.FS(), directory.ReplicaPath(r.name), manifest)
}

// startIncarnation refuses effects that were computed for another end of the log.
func (f *replicaFiles) startIncarnation(request *peerpb.RecoverReplicaRequest) error {
	inspection, err := replica.Inspect(f.log, f.store, nil)
	if err != nil {
		return err
	}
	if inspection.LastIndex != request.LastIndex {
		return status.Errorf(codes.Aborted, "the log ends at index %d, expected %d as when it was inspected", inspection.LastIndex, request.LastIndex)
	}
	return replica.Recover(f.log, f.store, request.Cell, request.Effects)
}
