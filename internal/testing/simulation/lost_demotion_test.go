package simulation

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client/replication"
	"github.com/vokara/cellindex/internal/control/recovery"
)

// cutoverProbe has a source with the location "shared", and a standby that has caught up.
type cutoverProbe struct {
	restoreProbe
	pair regionPair
}

func runWithStandby(t *testing.T, test func(*testing.T, *cutoverProbe)) {
	t.Parallel()
	Run(t, Config{}, func(t *testing.T, region *Region) {
		p := &cutoverProbe{restoreProbe: newRestoreProbe(newBackupRun(region))}
		p.pair = newRegionPair(region, startRegion(t, Config{Seed: 1}), bulkName, bulkName)
		p.putETag("shared")
		p.pair.catchUp()
		test(t, p)
	})
}

func (p *cutoverProbe) cutOver() {
	require.NoError(p.t, p.pair.run(p.t.Context(), replication.CutOver))
}

// loseWrites recovers the source's cell from a follower that has missed write.
func (p *cutoverProbe) loseWrites(write func()) {
	p.pauseAutomation()
	time.Sleep(time.Second)
	_, others := p.stopFollower()
	write()
	p.destroyAndRestart(others)
	p.recoverAcceptingLocations("")
	p.reconnectSource()
}

func (p *cutoverProbe) reconnectSource() {
	p.WaitForCell(p.source)
	p.reconnect()
	p.pair.Source = p.NewClient(ClientHosts[1])
}

// cutOverAfterBackup ends the backup of the source's cell before the cutover.
func (p *cutoverProbe) cutOverAfterBackup() {
	p.setWindow(time.Second)
	p.waitForBackup()
	accept := p.refuseUploadsOf(func(machine *Machine) bool { return !isControlMachine(p.Region, machine) })
	p.cutOver()
	PowerOff(p.Machines...)
	accept()
}

func isControlMachine(region *Region, machine *Machine) bool {
	return slices.Contains(region.ControlMachines(), machine)
}

func (p regionPair) promoteSource() {
	p.callSource(&pb.PutBucketStandbyRequest{IfWriterId: p.getSourceStandby().WriterId})
}

// requireOneOwner expects a source that lacks its demotion, and makes it a standby again.
func (p *cutoverProbe) requireOneOwner() {
	t, forward, backward := p.t, p.pair, p.pair.reverse()
	_, err := forward.Source.DeleteObject(t.Context(),
		&pb.DeleteObjectRequest{Account: bulkName, Bucket: bulkName, Key: key})
	require.Empty(t, forward.collectSourceGarbage(), "the new owner references them")
	require.ErrorIs(t, err, pb.Error_INVALID_BUCKET_STATE)
	require.ErrorContains(t, err, "lost a demotion")

	backward.putLocation("later", "later")
	acknowledged := forward.exportLines(forward.Destination)
	forward.Overwrite, backward.Overwrite = true, true
	for _, mode := range []replication.Mode{replication.CatchUp, replication.CutOver} {
		require.ErrorIs(t, forward.run(t.Context(), mode), replication.ErrRefused)
	}
	require.NoError(t, backward.run(t.Context(), replication.CutOver))
	require.Equal(t, acknowledged, forward.exportLines(forward.Source))
	forward.putLocation(key, "after the return")
	require.Equal(t, []string{"shared"}, forward.collectSourceGarbage())
	require.Empty(t, backward.collectSourceGarbage())
}

func TestNoRecoveryMakesAFormerSourceAnOwner(t *testing.T) {
	for name, loseCutover := range map[string]func(*cutoverProbe){
		"stale replica": func(p *cutoverProbe) { p.loseWrites(p.cutOver) },
		"stale replica without the control cell": func(p *cutoverProbe) {
			p.pauseAutomation()
			_, others := p.stopFollower()
			p.cutOver()
			p.destroyAndRestart(others)
			PowerOff(p.ControlMachines()[1:]...)
			p.recoverAcceptingLocations("")
			p.reconnect()
			require.ErrorIs(p.t, putKey(p.t.Context(), p.writer.client, key), pb.Error_INVALID_BUCKET_STATE)
			p.replaceControlCell()
		},
		"stale replica after a recovery of the control cell": func(p *cutoverProbe) {
			p.pauseAutomation()
			_, others := p.stopFollower()
			p.cutOver()
			PowerOff(p.ControlMachines()...)
			for _, machine := range p.ControlMachines() {
				machine.WipeDisk()
				machine.Start()
			}
			p.pool = p.newPool(p.newEndpoint("operator")) // Its connections have gone silent.
			p.WaitUntil("the control cell is recovered", func(*pb.RegionStatus) bool {
				_, err := p.recoverControlOn(others[0])
				return err == nil
			})
			time.Sleep(10 * time.Second)
			p.destroyAndRestart(others)
			p.recoverAcceptingLocations("")
		},
		"archive": func(p *cutoverProbe) {
			// With a grace period of 1 ms, the release limit passes a survivor that lacks only the last entry.
			p.acceptsFreedLocations = true
			p.archiveMajority()
			p.pool = p.newPool(p.newEndpoint("operator")) // Its connections have gone silent.
			p.reconnectSource()
			p.cutOver()
			p.recoverAcceptingLocations(recovery.NewestArchive)
		},
		"cell restore": func(p *cutoverProbe) {
			p.cutOverAfterBackup()
			p.destroyAndRestart(p.DataMachines())
			stop := p.restoreLostCells()
			defer stop()
			p.WaitUntilHealthy()
			p.waitForBackup()
		},
		"region restore": func(p *cutoverProbe) {
			p.cutOverAfterBackup()
			p.wipeRegion()
			p.restoreRegion()
			p.WaitUntilHealthy()
			require.NoError(p.t, p.promoteCopy(true))
		},
	} {
		for _, isListFull := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, isListFull=%t", name, isListFull), func(t *testing.T) {
				runWithStandby(t, func(_ *testing.T, p *cutoverProbe) {
					if isListFull {
						p.fillHandoverList()
					}
					loseCutover(p)
					p.reconnectSource()
					p.requireOneOwner()
				})
			})
		}
	}
}

func TestNoRecoveryUndoesTheDemotionAfterAForcedPromotion(t *testing.T) {
	runWithStandby(t, func(_ *testing.T, p *cutoverProbe) {
		p.loseWrites(func() {
			backward := p.pair.reverse()
			backward.promoteSource()
			backward.Overwrite = true
			backward.catchUp()
		})
		p.requireOneOwner()
	})
}

func TestRecoveryAfterACutoverBackNeedsNoOperator(t *testing.T) {
	runWithStandby(t, func(t *testing.T, p *cutoverProbe) {
		p.cutOver()
		require.NoError(t, p.pair.reverse().run(t.Context(), replication.CutOver))
		p.loseWrites(func() { p.putETag("lost") })
		p.putETag("next")
		require.Equal(t, []string{"shared"}, p.pair.collectSourceGarbage())
	})
}

func TestLostPromotionIsRepeatedOnlyFromTheLaterOwner(t *testing.T) {
	runWithStandby(t, func(t *testing.T, p *cutoverProbe) {
		p.cutOver()
		backward := p.pair.reverse()
		p.loseWrites(func() {
			backward.putLocation("later", "later")
			require.NoError(t, backward.run(t.Context(), replication.CutOver))
		})
		// Each bucket now claims that a cutover has demoted it last.
		acknowledged, overwriting := backward.exportLines(backward.Source), p.pair
		overwriting.Overwrite = true
		require.ErrorIs(t, p.pair.run(t.Context(), replication.CutOver), replication.ErrRefused)
		require.ErrorIs(t, overwriting.run(t.Context(), replication.CutOver), replication.ErrRefused)
		require.NoError(t, p.pair.reverse().run(t.Context(), replication.CutOver))
		require.Equal(t, acknowledged, p.pair.exportLines(p.pair.Source))
		p.putETag("next")
	})
}

func TestSourceStaysTheOwnerUntilItsHandoverIsDurable(t *testing.T) {
	for name, injectFault := range map[string]func(*cutoverProbe) (repair func()){
		"control cell": func(p *cutoverProbe) func() {
			PowerOff(p.ControlMachines()...)
			return p.StartAll
		},
		"backup store": func(p *cutoverProbe) func() {
			p.setWindow(time.Hour)
			p.waitForBackup()
			return p.refuseUploadsOf(func(*Machine) bool { return true })
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithStandby(t, func(t *testing.T, p *cutoverProbe) {
				repair := injectFault(p)
				ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
				defer cancel()
				require.Error(t, p.pair.run(ctx, replication.CutOver))
				p.putETag("still writable")
				repair()
				p.cutOver()
				p.pair.requireEqualBuckets()
			})
		})
	}
}

func TestFormerSourceFreesNoPartOfAReopenedUpload(t *testing.T) {
	runWithStandby(t, func(t *testing.T, p *cutoverProbe) {
		id := p.pair.callSource(&pb.CreateMultipartUploadRequest{Key: "m"}).GetCreateMultipartUpload().UploadId
		const etag = "0123456789abcdef0123456789abcdef"
		p.pair.callSource(&pb.UploadPartRequest{
			Key: "m", UploadId: id, PartNumber: 1, Etag: etag, Size: 1, Location: []byte("part"),
		})
		p.loseWrites(func() {
			p.pair.callSource(&pb.CompleteMultipartUploadRequest{
				Key: "m", UploadId: id, Parts: []*pb.CompletedPart{{PartNumber: 1, Etag: etag}},
			})
			p.cutOver()
		})
		backward := p.pair.reverse()
		backward.Overwrite = true
		backward.catchUp()
		require.EqualValues(t, 1, p.pair.callSource(&pb.GetBucketUsageRequest{}).GetGetBucketUsage().UploadCount)
		require.NoError(t, replication.DeleteStandby(t.Context(), p.pair.Source, bulkName, bulkName)) // It aborts it.
		require.Empty(t, p.pair.collectSourceGarbage())
	})
}

// fillHandoverList records one handover whose histories, of one byte each, leave no room for another.
func (p *cutoverProbe) fillHandoverList() {
	_, err := p.pair.Source.RecordHandover(p.t.Context(), &pb.RecordHandoverRequest{
		Account: "other", Bucket: "other", DemotionCount: 1, HistoryIds: make([]uint64, 4070),
	})
	require.NoError(p.t, err)
}

func TestOwnerBesideAnUnlistedHandoverNeedsOneConfirmationPerRecovery(t *testing.T) {
	runWithStandby(t, func(t *testing.T, p *cutoverProbe) {
		p.pair.releaseHold()
		p.fillHandoverList()
		_, err := p.pair.Source.RecordHandover(t.Context(), &pb.RecordHandoverRequest{
			Account: bulkName, Bucket: "unlisted", DemotionCount: 1, HistoryIds: []uint64{0},
		})
		require.NoError(t, err)
		confirmOwners := func() {
			request := &pb.UpdateRetentionRequest{ConfirmOwners: true}
			require.Error(t, p.updateRetention(request))
			request.Confirmed = true
			require.NoError(t, p.updateRetention(request))
		}
		for _, release := range []func(){confirmOwners, func() { p.pair.promoteSource() }, confirmOwners} {
			p.putETag(rand.Text())
			p.loseWrites(func() {})
			require.ErrorContains(t, putKey(t.Context(), p.writer.client, key), "bucket confirm-owners")
			require.Empty(t, p.pair.collectSourceGarbage())
			release()
			require.NotEmpty(t, p.pair.collectSourceGarbage())
			p.WaitUntilHealthy()
		}
		p.putETag("last")
	})
}

func TestRestoreToAStateBeforeTheUpgradeMakesNoFormerSourceAnOwner(t *testing.T) {
	t.Parallel()
	Run(t, Config{StartsAtProtocolV4: true}, func(t *testing.T, region *Region) {
		p := &cutoverProbe{restoreProbe: newRestoreProbe(newBackupRun(region))}
		p.pair = newRegionPair(region, startRegion(t, Config{Seed: 1}), bulkName, bulkName)
		p.putETag("shared")
		p.setWindow(time.Second)
		p.waitForBackup()
		accept := p.refuseUploadsOf(func(machine *Machine) bool { return !isControlMachine(region, machine) })
		p.FinishUpgrade()
		time.Sleep(time.Minute)
		p.cutOver()
		PowerOff(p.Machines...)
		accept()
		p.destroyAndRestart(p.DataMachines())
		p.WaitUntil("the cell is restored", func(*pb.RegionStatus) bool {
			_, err := pb.NewBackupServiceClient(p.ConnectToControl()).RestoreCell(t.Context(), &pb.RestoreCellRequest{
				Cell: p.source.String(), StoppedNodes: ListHosts(p.Machines...),
				AcceptUnverifiedLocations: true, AcceptFreedLocations: true,
			})
			return err == nil
		})
		p.reconnectSource()
		p.requireOneOwner()
	})
}

func TestRecoveryWithoutAnyCopyOfTheHandoverIsRefusedByDefault(t *testing.T) {
	runWithStandby(t, func(t *testing.T, p *cutoverProbe) {
		p.pauseAutomation()
		_, others := p.stopFollower()
		p.cutOver()
		PowerOff(slices.Concat(others, p.ControlMachines())...)
		wipeDisks(others...)
		p.replaceControlCell()
		time.Sleep(10 * time.Second)
		_, request := p.planRecovery("")
		_, err := p.requestRecovery(request)
		require.ErrorContains(t, err, "--accept-unverified-locations")
		require.ErrorContains(t, err, "becomes an owner again: run 'cellindex bucket replicate --overwrite'")
	})
}

func TestRepeatedCutoverPromotesNoRecoveredStandbyThatHasPassedTheBucketOn(t *testing.T) {
	for _, isListFull := range []bool{false, true} {
		t.Run(fmt.Sprintf("isListFull=%t", isListFull), func(t *testing.T) {
			runWithStandby(t, func(t *testing.T, p *cutoverProbe) {
				onward := newRegionPair(p.Region, startRegion(t, Config{Seed: 2}), bulkName, bulkName)
				p.pair.Source = onward.Source // It has replaced the earlier client of its host.
				if isListFull {
					p.fillHandoverList()
				}
				p.cutOver()
				backward := p.pair.reverse()
				backward.catchUp()
				p.loseWrites(func() {
					require.NoError(t, backward.run(t.Context(), replication.CutOver))
					require.NoError(t, onward.run(t.Context(), replication.CutOver))
				})
				require.ErrorIs(t, p.pair.reverse().run(t.Context(), replication.CutOver), replication.ErrRefused)
				require.ErrorIs(t, putKey(t.Context(), p.writer.client, key), pb.Error_INVALID_BUCKET_STATE)
			})
		})
	}
}
