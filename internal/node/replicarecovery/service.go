// Package replicarecovery is a node's side of the recovery commands. It inspects the node's replicas and
// archives, and starts a new incarnation from one of them. Package control/recovery plans and orders these steps.
//
// It reaches the hosted replicas only through replicahost.LockedCell.
package replicarecovery

import (
	"cmp"
	"context"
	"log/slog"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/node/datadir"
	"github.com/vokara/cellindex/internal/node/replicadir"
	"github.com/vokara/cellindex/internal/node/replicahost"
	"github.com/vokara/cellindex/internal/replica"
	"github.com/vokara/cellindex/internal/storage"
)

// Service is safe for concurrent use.
type Service struct {
	WithLockedCell func(context.Context, *peerpb.HostTarget, func(replicahost.LockedCell) error) error
	ListTermStarts func(routing.CellID) []*peerpb.TermStart
	InspectReplica replicadir.InspectFunc
	Directory      *datadir.Directory
	Engine         *storage.Engine
	Logger         *slog.Logger
}

// InspectReplicas implements peerpb.HostServiceServer.
func (s *Service) InspectReplicas(
	ctx context.Context, target *peerpb.HostTarget,
) (*peerpb.InspectReplicasResponse, error) {
	response := &peerpb.InspectReplicasResponse{ProtocolVersion: peerpb.CurrentProtocol}
	if s.Directory.RegionID() == "" && target.Node == s.Directory.NodeName() {
		return response, nil // The node has an empty data directory.
	}
	return response, s.WithLockedCell(ctx, target, func(cell replicahost.LockedCell) error {
		response.TermStarts = s.ListTermStarts(cell.ID)
		for _, r := range cell.ListReplicas() {
			inspection := &peerpb.ReplicaInspection{Sequence: r.Name.Sequence, Manifest: r.GetManifest()}
			response.Replicas = append(response.Replicas, inspection)
			err := r.ReadFiles(ctx, func(files *replicadir.Files) error {
				return files.Inspect(s.InspectReplica, target, inspection)
			})
			if err != nil {
				inspection.OpenError = err.Error()
			}
		}
		return nil
	})
}

// InspectArchives implements peerpb.HostServiceServer.
func (s *Service) InspectArchives(
	ctx context.Context, target *peerpb.HostTarget,
) (*peerpb.InspectReplicasResponse, error) {
	response := &peerpb.InspectReplicasResponse{ProtocolVersion: peerpb.CurrentProtocol}
	return response, s.WithLockedCell(ctx, target, func(cell replicahost.LockedCell) error {
		names, err := s.Directory.ListArchives()
		if err != nil {
			return err
		}
		names = slices.DeleteFunc(names, func(name datadir.ReplicaName) bool { return name.Cell != cell.ID })
		response.TermStarts = s.ListTermStarts(cell.ID)
		for _, name := range names {
			path := s.Directory.ArchivePath(name)
			manifest, err := replicadir.ReadManifest(s.Directory, name, path)
			if err != nil {
				return err
			}
			inspection := &peerpb.ReplicaInspection{Sequence: name.Sequence, Archive: name.String(), Manifest: manifest}
			response.Replicas = append(response.Replicas, inspection)
			if err := s.inspectArchive(path, target, inspection); err != nil {
				inspection.OpenError = err.Error()
			}
		}
		return nil
	})
}

func (s *Service) inspectArchive(path string, target *peerpb.HostTarget, inspection *peerpb.ReplicaInspection) error {
	files, err := replicadir.Directory{FS: s.Directory.FS(), Path: path}.Open(s.Engine, replicadir.OpenOptions{})
	if err != nil {
		return err
	}
	defer files.CloseOrLog(s.Logger)
	return files.Inspect(s.InspectReplica, target, inspection)
}

// ArchiveReplicas implements peerpb.HostServiceServer.
func (s *Service) ArchiveReplicas(
	ctx context.Context, target *peerpb.HostTarget,
) (*peerpb.ArchiveReplicasResponse, error) {
	return &peerpb.ArchiveReplicasResponse{}, s.WithLockedCell(ctx, target, func(cell replicahost.LockedCell) error {
		return cell.ArchiveReplicas(ctx, 0)
	})
}

// RecoverReplica implements peerpb.HostServiceServer. If it is interrupted, the
// operator repeats the recovery.
func (s *Service) RecoverReplica(
	ctx context.Context, request *peerpb.RecoverReplicaRequest,
) (*peerpb.RecoverReplicaResponse, error) {
	recoverSource := func(cell replicahost.LockedCell) error { return s.recoverSource(ctx, cell, request) }
	return &peerpb.RecoverReplicaResponse{}, s.WithLockedCell(ctx, request.Target, recoverSource)
}

func (s *Service) recoverSource(
	ctx context.Context, cell replicahost.LockedCell, request *peerpb.RecoverReplicaRequest,
) error {
	err := cmp.Or(replicahost.CheckRestartOrder(request.SenderProtocolVersion), cell.CheckFence(request.Cell))
	if err != nil {
		return err
	}
	if err := s.Directory.RaiseFormatVersion(ctx, request.Cell.GetProtocolVersion()); err != nil {
		return err
	}
	if request.FromArchive {
		if err := cell.RestoreArchive(ctx, datadir.ReplicaName{Cell: cell.ID, Sequence: request.Sequence}); err != nil {
			return err
		}
	}
	listed := cell.ListReplicas()
	index := slices.IndexFunc(listed, func(r replicahost.LockedReplica) bool {
		manifest := r.GetManifest()
		return r.Name.Sequence == request.Sequence && request.Cell.FindMember(manifest.ReplicaId).IsVoter() &&
			manifest.Cell.GetIncarnation() < request.Cell.Incarnation
	})
	if index < 0 {
		return status.Errorf(codes.FailedPrecondition,
			"directory %d of %s cannot start incarnation %d: it has changed since it was inspected",
			request.Sequence, cell.ID, request.Cell.GetIncarnation())
	}
	// The source must become the cell's current directory.
	if err := cell.ArchiveReplicas(ctx, index+1); err != nil {
		return err
	}
	source := listed[index]
	return source.RestartAsIncarnation(request.Cell, func(files *replicadir.Files) error {
		termStarts := replicadir.SelectTermStarts(request.Target.TermStarts, source.GetManifest())
		return startIncarnation(files, request, termStarts)
	})
}

// startIncarnation refuses effects that were computed for another end of the log. Only that error has the code
// OutOfRange, which tells the caller that the incarnation has not started.
func startIncarnation(
	f *replicadir.Files, request *peerpb.RecoverReplicaRequest, termStarts []*peerpb.TermStart,
) error {
	inspection, err := replica.Inspect(f.Log, f.Store, nil, termStarts...)
	if err != nil {
		return err
	}
	if inspection.LastIndex != request.LastIndex {
		return status.Errorf(
			codes.OutOfRange,
			"the log ends at index %d, expected %d as when it was inspected",
			inspection.LastIndex,
			request.LastIndex,
		)
	}
	return replica.Recover(f.Log, f.Store, request.Cell, request.Effects, termStarts...)
}
