package host

import (
	"context"
	"errors"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/vokara/cellindex/internal/peerpb"
	"github.com/vokara/cellindex/internal/replica"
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
		if position, err := r.readLogPosition(ctx); err != nil {
			inspection.OpenError = err.Error()
		} else {
			inspection.LastTerm, inspection.LastIndex = position.term, position.index
		}
		response.Replicas = append(response.Replicas, inspection)
	}
	return response, nil
}

// readLogPosition requires directorySlot, because it opens the files of a suspect replica.
func (r *hostedReplica) readLogPosition(ctx context.Context) (logPosition, error) {
	switch report := r.describe(); report.State {
	case peerpb.ReplicaReport_RUNNING:
		return logPosition{report.Status.LastTerm, report.Status.LastIndex}, nil
	case peerpb.ReplicaReport_STARTING, peerpb.ReplicaReport_QUARANTINED:
		return logPosition{}, errors.New(report.Detail)
	}
	if err := r.stop(ctx); err != nil {
		return logPosition{}, err
	}
	files, err := r.openFiles()
	if err != nil {
		return logPosition{}, err
	}
	defer files.closeOrLog(r.logger)
	return files.readLogPosition()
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
	return &peerpb.RecoverReplicaResponse{}, h.restartAsIncarnation(listed[index], request.Cell)
}

// restartAsIncarnation restarts source from its files even if rewriting them fails.
func (h *Host) restartAsIncarnation(source *hostedReplica, descriptor *peerpb.CellDescriptor) error {
	if err := source.stop(h.ctx); err != nil {
		return err
	}
	if err := source.manifestSlot.Acquire(h.ctx, 1); err != nil {
		return err
	}
	defer source.manifestSlot.Release(1)
	manifest := source.getManifest()
	recovered := &peerpb.ReplicaManifest{Owner: manifest.Owner, ReplicaId: manifest.ReplicaId, Cell: descriptor}
	err := source.rewriteFiles(recovered)
	if err == nil {
		manifest = recovered
		source.logger.Warn("an operator started a new incarnation from this replica", "incarnation", descriptor.Incarnation)
	}
	restarted := h.newHostedReplica(source.name, manifest)
	h.forgetReplica(source)
	h.addReplica(restarted)
	restarted.start()
	return err
}

func (r *hostedReplica) rewriteFiles(manifest *peerpb.ReplicaManifest) error {
	files, err := r.openFiles()
	if err != nil {
		return err
	}
	if err := errors.Join(replica.Recover(files.log, files.store, manifest.Cell), files.close()); err != nil {
		return err
	}
	directory := r.host.config.Directory
	return writeManifest(directory.FS(), directory.ReplicaPath(r.name), manifest)
}
