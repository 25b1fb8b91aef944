package replicahost

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/node/datadir"
	"github.com/vokara/cellindex/internal/node/replicadir"
	"github.com/vokara/cellindex/internal/replica"
)

// BootstrapReplica creates this node's voter of a new cell, or of a new
// incarnation of one. It does nothing if the node has a replica that descends
// from descriptor, and fails if the process has had any other of that incarnation or a later one.
// The caller excludes the replicas of earlier processes with CheckBootID.
func (h *Host) BootstrapReplica(ctx context.Context, descriptor *peerpb.CellDescriptor, initialEffects kv.Batch) error {
	return h.createVoter(ctx, descriptor, "", func(files *replicadir.Files) error {
		return replica.Bootstrap(files.Log, files.Store, descriptor, initialEffects)
	})
}

// RestoreReplica is like BootstrapReplica, but takes over the closed store at storePath. Every
// member must get a store with the same content and applied entry.
func (h *Host) RestoreReplica(
	ctx context.Context, descriptor *peerpb.CellDescriptor, storePath string, effects kv.Batch,
) error {
	return h.createVoter(ctx, descriptor, storePath, func(files *replicadir.Files) error {
		return replica.Recover(files.Log, files.Store, descriptor, effects)
	})
}

func (h *Host) createVoter(
	ctx context.Context, descriptor *peerpb.CellDescriptor, storePath string,
	initialize func(*replicadir.Files) error,
) error {
	self := peerpb.FindMemberOn(descriptor.GetMembers(), h.config.Self.Name)
	if self == nil {
		return status.Errorf(
			codes.InvalidArgument,
			"%s has no member on node %q",
			routing.CellID(descriptor.GetCellId()),
			h.config.Self.Name,
		)
	}
	isRestart := storePath != "" || descriptor.Incarnation > 1
	if isRestart && routing.CellID(descriptor.CellId) != routing.ControlCell {
		if err := CheckRestartOrder(descriptor.ProtocolVersion); err != nil {
			return err
		}
	}
	if err := h.directorySlot.Acquire(ctx, 1); err != nil {
		return err
	}
	defer h.directorySlot.Release(1)
	existing := h.getCurrentManifest(routing.CellID(descriptor.CellId)).GetCell()
	if existing.GetIncarnation() < descriptor.Incarnation {
		if hosted := h.getHostedIncarnation(routing.CellID(descriptor.CellId)); hosted >= descriptor.Incarnation {
			return status.Errorf(codes.FailedPrecondition,
				"%s has had a replica of %s with incarnation %d, so it creates no first voter of incarnation %d",
				h.config.Self.Name, routing.CellID(descriptor.CellId), hosted, descriptor.Incarnation)
		}
		return h.createReplica(descriptor, self.ReplicaId, storePath, initialize)
	}
	if !canDescendFrom(existing, descriptor) {
		return status.Errorf(codes.FailedPrecondition,
			"%s has a replica of %s with incarnation %d and members %v, expected %d and %v",
			h.config.Self.Name, routing.CellID(descriptor.CellId),
			existing.Incarnation, existing.Members, descriptor.Incarnation, descriptor.Members)
	}
	return nil
}

// CheckRestartOrder refuses a new incarnation of a data cell that an earlier release has planned.
// Its plan lacks checks of this one.
func CheckRestartOrder(protocolVersion uint32) error {
	if protocolVersion >= peerpb.CurrentProtocol {
		return nil
	}
	return status.Errorf(codes.FailedPrecondition, "the node that runs the command has an earlier release, "+
		"expected protocol version %d: restart it with this release, and repeat the command", peerpb.CurrentProtocol)
}

// canDescendFrom reports whether membership changes can lead from initial to existing.
func canDescendFrom(existing, initial *peerpb.CellDescriptor) bool {
	contradictsInitial := func(member *peerpb.Member) bool {
		original := initial.FindMember(member.ReplicaId)
		return original != nil && original.Node != member.Node
	}
	return existing.Incarnation == initial.Incarnation && !slices.ContainsFunc(existing.Members, contradictsInitial) &&
		(existing.Version > initial.Version || len(existing.Members) == len(initial.Members))
}

// CheckBootID refuses the creation of a replica that was ordered for another process,
// which can have had that replica on a disk that is now lost.
func (h *Host) CheckBootID(bootID uint64) error {
	if bootID == h.bootID {
		return nil
	}
	return status.Errorf(codes.FailedPrecondition,
		"boot ID is %#x, expected %#x: the node has restarted", bootID, h.bootID)
}

// CreateLearner implements peerpb.HostServiceServer.
func (h *Host) CreateLearner(
	ctx context.Context,
	request *peerpb.CreateLearnerRequest,
) (*peerpb.CreateLearnerResponse, error) {
	cell, err := h.config.Directory.CheckTarget(request.Target)
	if err != nil {
		return nil, err
	}
	if err := h.CheckBootID(request.BootId); err != nil {
		return nil, err
	}
	member := request.Cell.FindMember(request.ReplicaId)
	if member.GetNode() != h.config.Self.Name || member.IsVoter() || request.Cell.CellId != uint32(cell) {
		return nil, status.Errorf(
			codes.InvalidArgument,
			"replica %d is not a learner of %s on node %q",
			request.ReplicaId,
			cell,
			h.config.Self.Name,
		)
	}
	if err := h.directorySlot.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer h.directorySlot.Release(1)
	current := h.getCurrentManifest(cell)
	incarnation := current.GetCell().GetIncarnation()
	if incarnation < request.Cell.Incarnation ||
		(incarnation == request.Cell.Incarnation && current.GetReplicaId() < request.ReplicaId) {
		err = h.createReplica(request.Cell, request.ReplicaId, "", func(*replicadir.Files) error { return nil })
	}
	return &peerpb.CreateLearnerResponse{}, err
}

// getCurrentManifest returns nil if the node has no replica of cell.
func (h *Host) getCurrentManifest(cell routing.CellID) *peerpb.ReplicaManifest {
	if current := h.findCurrentReplica(cell); current != nil {
		return current.getManifest()
	}
	return nil
}

// createReplica creates and starts a replica, with the store at storePath unless that is
// empty. The caller holds directorySlot.
func (h *Host) createReplica(
	descriptor *peerpb.CellDescriptor, replicaID uint64, storePath string, initialize func(*replicadir.Files) error,
) error {
	if err := h.checkFence(descriptor); err != nil {
		return err
	}
	directory := h.config.Directory
	name := datadir.ReplicaName{Cell: routing.CellID(descriptor.CellId), Sequence: 1}
	if current := h.findCurrentReplica(name.Cell); current != nil {
		name.Sequence = current.name.Sequence + 1
	}
	manifest := &peerpb.ReplicaManifest{
		Owner:     directory.NewTarget(h.config.Self.Name, name.Cell),
		ReplicaId: replicaID,
		Cell:      descriptor,
	}
	err := directory.CreateReplica(name, func(path string) error {
		created := replicadir.Directory{FS: directory.FS(), Path: path}
		files, err := created.Create(h.config.Engine, h.config.Journal, storePath)
		if err != nil {
			return err
		}
		if err := errors.Join(initialize(files), files.Close()); err != nil {
			return err
		}
		return h.registerReplica(created, manifest)
	})
	if err != nil {
		return fmt.Errorf("create replica %d of %s: %w", replicaID, name.Cell, err)
	}
	created := h.newHostedReplica(name, manifest)
	h.addReplica(created)
	created.start()
	created.logger.Info("created a replica", "role", descriptor.FindMember(replicaID).Role)
	return nil
}
