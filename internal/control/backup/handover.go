package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/peerpb"
	cellbackup "github.com/vokara/cellindex/internal/cell/backup"
	"github.com/vokara/cellindex/internal/cell/index"
	"github.com/vokara/cellindex/internal/control/status"
)

const storedMapPollInterval = 100 * time.Millisecond

var errUpgradeIsUnfinished = cellindexv1.Errorf(cellindexv1.Error_PRECONDITION_FAILED,
	"a node or a cell has a protocol version below %d; finish the upgrade first", peerpb.ProtocolV6)

// RecordHandover serves an authorized and valid call of cellindexv1.BulkServiceServer. A refusal is
// PRECONDITION_FAILED, and every other error UNAVAILABLE.
func (s *Service) RecordHandover(ctx context.Context, request *cellindexv1.RecordHandoverRequest) error {
	// A region is a copy from its first routing map on, so no other cutover waits for its destination's control cell.
	if request.IsReceived && !s.isRestoredCopy() {
		return nil
	}
	leader, err := s.findControlLeader(ctx, s.config.Maps.Current())
	if err == nil {
		_, err = leader.CommitHandover(ctx, request)
	}
	if err == nil {
		return nil
	}
	reason := cellindexv1.Error_UNAVAILABLE
	if grpcstatus.Code(err) == codes.Unimplemented {
		err = errUpgradeIsUnfinished
	}
	if cellindexv1.AsError(err).Reason == cellindexv1.Error_PRECONDITION_FAILED {
		reason = cellindexv1.Error_PRECONDITION_FAILED
	}
	return cellindexv1.Errorf(reason,
		"the handover of bucket %q is not recorded: %s", request.Bucket, grpcstatus.Convert(err).Message())
}

func (s *Service) isRestoredCopy() bool {
	return peerpb.ReadSettings(s.config.Maps.Current().ControlBackup()).Retention.GetSourceBackupUrl() != ""
}

// checkMayHandOver refuses a region with a node that would ignore the handover, or that does not own its locations.
func (o Observation) checkMayHandOver(
	settings *cellindexv1.RetentionSettings, request *cellindexv1.RecordHandoverRequest,
) error {
	if settings.SourceBackupUrl != "" && !request.IsOverwritten && !request.IsReceived {
		return cellindexv1.Errorf(cellindexv1.Error_PRECONDITION_FAILED, "the region is a restored copy of region "+
			"%s, which owns the locations until 'cellindex garbage resume'", settings.SourceRegionId)
	}
	// A cell keeps its version while one of its nodes is down.
	isUpgraded := !slices.ContainsFunc(o.Cells, func(observed *status.CellView) bool {
		return observed.Descriptor != nil && !observed.Descriptor.SupportsProtocol(peerpb.ProtocolV6)
	})
	for _, report := range o.Reports {
		isUpgraded = isUpgraded && report.ProtocolVersion >= peerpb.ProtocolV6
	}
	if !isUpgraded {
		return errUpgradeIsUnfinished
	}
	return nil
}

// CommitHandover serves peerpb.ControlService. It returns once every recovery and every restore of the region will
// find the handover. It waits for no cell, because only a recovered one needs it.
func (s *Service) CommitHandover(ctx context.Context, request *cellindexv1.RecordHandoverRequest) error {
	leadership, err := s.config.GetLeadership()
	if err != nil {
		return err
	}
	key := s.config.Maps.Current().Hasher().Key(request.Account, request.Bucket)
	// In a restored copy, an unlisted account can cover a cutover that must be refused.
	durable := s.durableHandovers.Load()
	if !s.isRestoredCopy() && index.AddHandover(durable, key, request) == durable {
		return nil
	}
	o, err := s.commitSettings(ctx, leadership,
		func(o Observation, previous *cellindexv1.RetentionSettings) (*cellindexv1.RetentionSettings, error) {
			if err := o.checkMayHandOver(previous, request); err != nil {
				return nil, err
			}
			handovers := index.AddHandover(previous.Handovers, key, request)
			if handovers == previous.Handovers {
				return previous, nil
			}
			settings, err := o.prepareUpdate(ctx, &cellindexv1.UpdateRetentionRequest{}, previous, s.config.WallClock)
			if err == nil {
				settings.Handovers = handovers
			}
			return settings, err
		})
	if err != nil {
		return err
	}
	if err := o.waitForStoredMap(ctx, leadership); err != nil {
		return err
	}
	s.durableHandovers.Store(o.State.Retention.GetHandovers())
	return nil
}

// waitForStoredMap returns once the backup, if it is enabled, has the settings of o or later ones.
func (o Observation) waitForStoredMap(ctx context.Context, leadership Leadership) error {
	ctx, cancel := context.WithTimeout(ctx, storeCheckTimeout)
	defer cancel()
	for settings := o.State.Retention; settings.GetBackupUrl() != ""; {
		if stored := leadership.GetStoredMap(); stored != nil &&
			peerpb.ReadSettings(stored.ControlBackup()).Retention.GetRevision() >= settings.Revision {
			break
		}
		if !concurrent.Sleep(ctx, storedMapPollInterval) {
			return errors.New("the backup store lacks the routing map with it: see 'cellindex backup status'")
		}
	}
	return nil
}

// adoptHandovers adds those that the sources of a restored region have recorded since its copy to settings.
// It continues after an error, which means that a bucket can have another owner although settings lack its handover.
func adoptHandovers(
	ctx context.Context, sources []*cellindexv1.SourceBackup, settings *cellindexv1.RetentionSettings,
) (err error) {
	adoptFrom := func(ctx context.Context, stored *cellbackup.Region) error {
		newest, err := stored.ReadNewestMap(ctx)
		if err != nil {
			return err
		}
		later := peerpb.ReadSettings(newest.ControlBackup()).Retention.GetHandovers()
		settings.Handovers, err = index.MergeHandovers(settings.Handovers, later)
		return err
	}
	for _, source := range sources {
		if adoptErr := updateStore(ctx, source.Url, source.RegionId, adoptFrom); adoptErr != nil {
			err = errors.Join(err, fmt.Errorf("region %s can have cut a bucket over since the copy: %w",
				source.RegionId, adoptErr))
		}
	}
	return err
}
