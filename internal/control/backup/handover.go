package backup

import (
	"context"
	"errors"
	"time"

	grpcstatus "google.golang.org/grpc/status"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/cell/index"
)

const storedMapPollInterval = 100 * time.Millisecond

// RecordHandover serves an authorized and valid call of cellindexv1.BulkServiceServer. Every error is UNAVAILABLE.
func (s *Service) RecordHandover(ctx context.Context, request *cellindexv1.RecordHandoverRequest) error {
	leader, err := s.findControlLeader(ctx, s.config.Maps.Current())
	if err == nil {
		_, err = leader.CommitHandover(ctx, request)
	}
	if err != nil {
		return cellindexv1.Errorf(cellindexv1.Error_UNAVAILABLE,
			"the handover of bucket %q is not recorded: %s", request.Bucket, grpcstatus.Convert(err).Message())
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
	if durable := s.durableHandovers.Load(); index.AddHandover(durable, key, request) == durable {
		return nil
	}
	o, err := s.commitSettings(ctx, leadership,
		func(o Observation, previous *cellindexv1.RetentionSettings) (*cellindexv1.RetentionSettings, error) {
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
