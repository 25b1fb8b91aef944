package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// recoverFromFollower recovers the source without a flag, from a follower that stops before write.
func (p *restoreProbe) recoverFromFollower(write func()) {
	p.setRepairDelay(time.Hour)
	_, others := p.stopFollower()
	write()
	p.waitForBackup()
	p.destroyAndRestart(others)
	require.NoError(p.t, p.recoverWithoutFlag())
	p.shortenRepairDelay()
	p.WaitUntilHealthy()
	p.waitForBackup()
	p.reconnect()
}

const lostWriteWindow = 2 * time.Minute

// freeLostWrite returns a time at which a lost state references a location that is now unreferenced.
func (p *restoreProbe) freeLostWrite() (lostState time.Time) {
	p.removeGracePeriod()
	described, err := p.writer.client.GetBucket(p.t.Context(),
		&cellindexv1.GetBucketRequest{Account: bulkName, Bucket: bulkName})
	require.NoError(p.t, err)
	p.recoverFromFollower(func() { lostState = p.putETag("lost") })

	time.Sleep(lostWriteWindow + backupDelay)
	resolved, err := p.writer.client.ResolveLocation(p.t.Context(), &cellindexv1.ResolveLocationRequest{
		Account: bulkName, Bucket: bulkName, BucketId: described.Bucket.BucketId,
		Key: key, Location: []byte("lost"), WriteDeadline: described.SpanTime + int64(time.Minute),
	})
	require.NoError(p.t, err)
	require.Equal(p.t, cellindexv1.ResolveLocationResponse_UNREFERENCED, resolved.State)
	return lostState
}

func (r *Region) stepAllClocks(offset time.Duration) {
	for _, machine := range r.Machines {
		machine.StepClock(offset)
	}
}

// lengthenWindowWithWrongClock makes the settings permit a restore to times that have left the window.
func (p restoreProbe) lengthenWindowWithWrongClock(offset time.Duration) {
	p.stepAllClocks(offset)
	p.setWindow(time.Hour)
	p.stepAllClocks(0)
}

func TestNoClockRestoresALostWriteWhoseLocationIsUnreferenced(t *testing.T) {
	Run(t, separateCells, func(t *testing.T, region *Region) {
		p := startRestoreProbe(region, lostWriteWindow)
		lostState := p.freeLostWrite()
		p.stepAllClocks(-lostWriteWindow / 2)
		require.ErrorContains(t, p.restoreBucket(lostState), freedFlag)
	})
}

func TestReleaseOfALostWriteFollowsItsSpanToANewCell(t *testing.T) {
	Run(t, Config{CellCount: 1, NodeCount: 6}, func(t *testing.T, region *Region) {
		p := startRestoreProbe(region, lostWriteWindow)
		lostState := p.freeLostWrite()
		p.lengthenWindowWithWrongClock(-lostWriteWindow)
		p.addDestination()
		p.waitForOperations()
		p.reconnect()
		if p.writer.client.Locate(bulkName, bulkName) == p.source {
			p.startMove()
			p.waitForOperations()
		}
		require.ErrorContains(t, p.restoreBucket(lostState), freedFlag)
	})
}

func TestBucketRestoreNeedsNoFlagAcrossTheRecoveriesOfTwoOwners(t *testing.T) {
	Run(t, separateCells, func(t *testing.T, region *Region) {
		p := startRestoreProbe(region, time.Hour)
		instant := p.putETag("restored")
		p.putETag("replacement")
		p.recoverFromFollower(func() {})
		p.startMove()
		p.waitForOperations()
		p.source = p.destination
		p.recoverFromFollower(func() {})
		require.NoError(t, p.restoreBucket(instant))
		p.requireETag("restored")
	})
}

// The survivor is after the limit, and lacks the delivery. The window is then too long to refuse the time.
func TestBucketRestoreRefusesATimeWhoseGarbageALostStateHasDelivered(t *testing.T) {
	Run(t, separateCells, func(t *testing.T, region *Region) {
		const window = time.Minute
		p := startRestoreProbe(region, window)
		p.removeGracePeriod()
		instant := p.putETag("freed")
		p.putETag("current")
		time.Sleep(window / 2)
		safeInstant := time.Now()
		time.Sleep(window/2 - 5*time.Second)
		p.recoverFromFollower(func() {
			p.WaitUntil("a record is delivered", func(*cellindexv1.RegionStatus) bool { return p.countGarbage() == 1 })
			p.lengthenWindowWithWrongClock(-window)
		})
		require.ErrorContains(t, p.restoreBucket(instant), freedFlag)
		p.startMove()
		p.waitForOperations()
		require.ErrorContains(t, p.restoreBucket(instant), freedFlag)
		require.NoError(t, p.restoreBucket(safeInstant))
		p.requireETag("current")
	})
}
