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

func TestNoClockRestoresALostWriteWhoseLocationIsUnreferenced(t *testing.T) {
	Run(t, separateCells, func(t *testing.T, region *Region) {
		const window = 2 * time.Minute
		p := startRestoreProbe(region, window)
		p.removeGracePeriod()
		described, err := p.writer.client.GetBucket(t.Context(),
			&cellindexv1.GetBucketRequest{Account: bulkName, Bucket: bulkName})
		require.NoError(t, err)
		var lostState time.Time
		p.recoverFromFollower(func() { lostState = p.putETag("lost") })

		time.Sleep(window + backupDelay)
		resolved, err := p.writer.client.ResolveLocation(t.Context(), &cellindexv1.ResolveLocationRequest{
			Account: bulkName, Bucket: bulkName, BucketId: described.Bucket.BucketId,
			Key: key, Location: []byte("lost"), WriteDeadline: described.SpanTime + int64(time.Minute),
		})
		require.NoError(t, err)
		require.Equal(t, cellindexv1.ResolveLocationResponse_UNREFERENCED, resolved.State)
		for _, machine := range p.Machines {
			machine.StepClock(-window / 2)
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
			for _, machine := range p.Machines {
				machine.StepClock(-window)
			}
			p.setWindow(time.Hour)
			for _, machine := range p.Machines {
				machine.StepClock(0)
			}
		})
		require.ErrorContains(t, p.restoreBucket(instant), freedFlag)
		p.startMove()
		p.waitForOperations()
		require.ErrorContains(t, p.restoreBucket(instant), freedFlag)
		require.NoError(t, p.restoreBucket(safeInstant))
		p.requireETag("current")
	})
}
