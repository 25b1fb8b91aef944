//go:build long

package simulation

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/control/recovery"
	"github.com/vokara/cellindex/internal/testing/verify/dataplane"
)

const (
	dataPlaneStepCount = 20
	dataPlaneKeyCount  = 4
	// maxDataPlaneSeedCount is low, because a seed takes about a minute.
	maxDataPlaneSeedCount = 16
)

// dataPlaneRun frees every location that the index releases, while an operator recovers and restores.
type dataPlaneRun struct {
	restoreProbe
	random *rand.Rand
	blobs  dataplane.Store
	// labels has the locations that are not freed.
	labels map[string]dataplane.Label
	// acceptedLocations were freed when a command with a flag referenced them again.
	acceptedLocations map[string]bool
	// unsentWrites become expiredWrites once their deadline has passed, and only then are sent.
	expiredWrites, unsentWrites  []*cellindexv1.PutObjectRequest
	instants                     []time.Time
	clockOffset                  time.Duration
	hasBackup, changesPartitions bool
}

func (r *dataPlaneRun) getBucket(key string) (*cellindexv1.GetBucketResponse, error) {
	return r.writer.client.GetBucket(r.t.Context(),
		&cellindexv1.GetBucketRequest{Account: bulkName, Bucket: bulkName, Key: key})
}

func (r *dataPlaneRun) newWrite(bucket *cellindexv1.GetBucketResponse, key string) *cellindexv1.PutObjectRequest {
	label := dataplane.Label{
		Owner: dataplane.Owner{Account: bulkName, Bucket: bulkName, Key: key}, BucketID: bucket.Bucket.BucketId,
		CommitDeadline: bucket.SpanTime + int64(5*time.Second), HistoryID: bucket.HistoryId,
	}
	location := r.blobs.Write(label)
	r.labels[string(location)] = label
	return &cellindexv1.PutObjectRequest{
		Account: bulkName, Bucket: bulkName, Key: key, Size: 1, Etag: "etag", Location: location,
		RequestId: string(location), CommitDeadline: label.CommitDeadline, HistoryId: label.HistoryID,
	}
}

// writeObject also repeats the writes that have expired.
func (r *dataPlaneRun) writeObject() {
	key := fmt.Sprint(r.random.IntN(dataPlaneKeyCount))
	bucket, err := r.getBucket(key)
	if errors.Is(err, cellindexv1.Error_NO_SUCH_BUCKET) {
		_, _ = r.writer.client.CreateBucket(r.t.Context(),
			&cellindexv1.CreateBucketRequest{Account: bulkName, Bucket: bulkName})
	}
	if err != nil {
		return
	}
	_, _ = r.writer.client.PutObject(r.t.Context(), r.newWrite(bucket, key))
	r.instants = append(r.instants, time.Now().Add(r.clockOffset))
	if bucket, err = r.getBucket("expired"); err != nil {
		return
	}
	r.unsentWrites = slices.DeleteFunc(r.unsentWrites, func(write *cellindexv1.PutObjectRequest) bool {
		hasExpired := write.HistoryId != bucket.HistoryId || write.CommitDeadline < bucket.SpanTime
		if hasExpired {
			r.expiredWrites = append(r.expiredWrites, write)
		}
		return hasExpired
	})
	r.unsentWrites = append(r.unsentWrites, r.newWrite(bucket, "expired"))
	if len(r.expiredWrites) > 0 {
		_, err := r.writer.client.PutObject(r.t.Context(), r.expiredWrites[r.random.IntN(len(r.expiredWrites))])
		require.Error(r.t, err)
	}
}

// collectGarbage resolves every label, which a data plane may do at any time.
// It returns the number of locations that the index keeps because a whole partition was lost.
func (r *dataPlaneRun) collectGarbage() (keptCount int) {
	ctx, index := r.t.Context(), r.writer.client
	for _, record := range fetchGarbage(ctx, index, bulkName, bulkName) {
		_ = r.blobs.FreeRecord(record) // A recovery can deliver it again.
		delete(r.labels, string(record.Location))
		_, _ = index.AcknowledgeGarbage(ctx,
			&cellindexv1.AcknowledgeGarbageRequest{RecordIds: [][]byte{record.RecordId}})
	}
	for location, label := range r.labels {
		resolved, err := index.ResolveLocation(ctx, &cellindexv1.ResolveLocationRequest{
			Account: bulkName, Bucket: bulkName, BucketId: label.BucketID, Key: label.Key, Location: []byte(location),
			WriteDeadline: label.CommitDeadline, HistoryId: label.HistoryID,
		})
		if resolved.GetState() == cellindexv1.ResolveLocationResponse_UNREFERENCED {
			require.NoError(r.t, r.blobs.Free([]byte(location), label.Owner))
			delete(r.labels, location)
		} else if strings.Contains(fmt.Sprint(err), "has lost a partition") {
			keptCount++
		}
	}
	return keptCount
}

// checkLocations waits until the bucket's span is served. It returns the number of objects that have their bytes.
func (r *dataPlaneRun) checkLocations(isAccepted bool) (readableCount int) {
	for index := range dataPlaneKeyCount {
		request := &cellindexv1.GetObjectRequest{Account: bulkName, Bucket: bulkName, Key: fmt.Sprint(index)}
		var response *cellindexv1.GetObjectResponse
		r.WaitUntil("the bucket is served", func(*cellindexv1.RegionStatus) bool {
			var err error
			response, err = r.writer.client.GetObject(r.t.Context(), request)
			return err == nil || errors.Is(err, cellindexv1.Error_NO_SUCH_KEY) ||
				errors.Is(err, cellindexv1.Error_NO_SUCH_BUCKET)
		})
		location := string(response.GetObject().GetLocation())
		if _, isStored := r.labels[location]; isStored {
			readableCount++
		} else if location != "" {
			require.True(r.t, isAccepted || r.acceptedLocations[location], "location %s is freed", location)
			r.acceptedLocations[location] = true
		}
	}
	return readableCount
}

func (r *dataPlaneRun) runLoad() {
	for range r.random.IntN(12) {
		r.writeObject()
		time.Sleep(time.Duration(r.random.IntN(15_000)) * time.Millisecond)
		r.collectGarbage()
		r.checkLocations(false)
	}
}

// chooseCell prefers the owner of the bucket.
func (r *dataPlaneRun) chooseCell() routing.CellID {
	if owner := r.writer.client.Locate(bulkName, bulkName); r.random.IntN(4) > 0 {
		return owner
	}
	return routing.CellID(1 + r.random.IntN(2))
}

func (r *dataPlaneRun) startBucketMove() {
	request := &cellindexv1.MoveBucketRequest{Account: bulkName, Bucket: bulkName}
	if r.changesPartitions {
		r.changeBoundary()
		request.Key = new(fmt.Sprint(r.random.IntN(dataPlaneKeyCount)))
	}
	_, _ = cellindexv1.NewMoveServiceClient(r.ConnectToControl()).MoveBucket(r.t.Context(), request)
}

// changeBoundary calls the cells itself, because an operation would wait for the paused automation.
func (r *dataPlaneRun) changeBoundary() {
	key := routing.MustParseMap(r.writer.client.Map()).Hasher().Key(bulkName, bulkName)
	request := &peerpb.ChangeBoundaryRequest{
		RoutingKey: key[:], Boundaries: []string{fmt.Sprint(1 + r.random.IntN(2))}, IsMerge: r.random.IntN(2) == 0,
	}
	for request.Cell = 1; request.Cell <= 2; request.Cell++ {
		leader := r.WaitForVoters(routing.CellID(request.Cell))[0]
		response, err := peerpb.NewTransferServiceClient(r.Connect(leader)).ChangeBoundary(r.t.Context(), request)
		r.t.Logf("boundary change {%v}: {%v}, %v", request, response, err)
	}
	time.Sleep(time.Second) // The routing map follows.
}

func (r *dataPlaneRun) changeSettings() {
	request := &cellindexv1.UpdateRetentionRequest{Confirmed: true, GarbagePaused: new(r.random.IntN(5) == 0)}
	duration := durationpb.New([]time.Duration{0, 20 * time.Second, time.Minute, 3 * time.Minute}[r.random.IntN(4)])
	if r.hasBackup && r.random.IntN(2) == 0 && duration.Seconds > 0 {
		request.RestoreWindow = duration
	} else {
		request.GarbageGracePeriod = duration
	}
	r.t.Logf("settings %v: %v", request, r.updateRetention(request))
}

func (r *dataPlaneRun) stepClocks() {
	r.clockOffset = []time.Duration{0, 0, -time.Minute, -3 * time.Minute, time.Minute}[r.random.IntN(5)]
	for _, machine := range r.Machines {
		machine.StepClock(r.clockOffset)
	}
	r.t.Logf("clock offset %v", r.clockOffset)
}

func (r *dataPlaneRun) restoreBucketToRandomTime() {
	if !r.hasBackup || len(r.instants) == 0 {
		return
	}
	backups := r.connectToBackups()
	allocated, _ := backups.AllocateRestoreID(r.t.Context(),
		&cellindexv1.AllocateRestoreIDRequest{Account: bulkName, Bucket: bulkName})
	for range 8 {
		instant := r.instants[len(r.instants)-1-r.random.IntN(min(len(r.instants), 30))]
		_, err := backups.RestoreBucket(r.t.Context(), &cellindexv1.RestoreBucketRequest{
			Account: bulkName, Bucket: bulkName, Time: timestamppb.New(instant), RestoreId: allocated.GetRestoreId(),
		})
		if r.t.Logf("bucket restore to %v: %v", instant.UTC(), err); err == nil {
			return
		}
	}
}

// runMissedSteps runs what the state of the next recovery lacks.
func (r *dataPlaneRun) runMissedSteps() {
	steps := []func(){
		r.runLoad, r.writeObject, r.writeObject, r.startBucketMove, r.changeSettings, r.restoreBucketToRandomTime,
	}
	for range r.random.IntN(4) {
		steps[r.random.IntN(len(steps))]()
		r.checkLocations(false)
	}
}

// confirmRestart passes a flag only after restart was refused without one, and returns whether it has.
func (r *dataPlaneRun) confirmRestart(name string, restart func(isAccepted bool) error) (isAccepted bool) {
	r.WaitUntil(name+" is accepted", func(*cellindexv1.RegionStatus) bool {
		err := restart(isAccepted)
		r.t.Logf("%s, isAccepted %v: %v", name, isAccepted, err)
		isAccepted = isAccepted || strings.Contains(fmt.Sprint(err), "-locations")
		return err == nil
	})
	return isAccepted
}

// finishRestart leaves the automation paused, so that the voters stay on their machines.
func (r *dataPlaneRun) finishRestart(isAccepted bool) {
	r.setAutomationPaused(false)
	r.WaitUntilHealthy()
	r.setAutomationPaused(true)
	time.Sleep(5 * time.Second)
	r.WaitUntilHealthy()
	r.reconnect()
	r.checkLocations(isAccepted)
}

func (r *dataPlaneRun) setAutomationPaused(isPaused bool) {
	r.WaitUntil("the automation is updated", func(*cellindexv1.RegionStatus) bool {
		_, err := cellindexv1.NewAdminServiceClient(r.ConnectToControl()).UpdateAutomation(r.t.Context(),
			&cellindexv1.Automation{Paused: &isPaused, RepairDelay: durationpb.New(time.Second)})
		return err == nil
	})
}

func (r *dataPlaneRun) recoverFromReplica(id routing.CellID, archive string) (isAccepted bool) {
	actions := []cellindexv1.UncommittedWrites_Action{
		cellindexv1.UncommittedWrites_KEEP, cellindexv1.UncommittedWrites_DISCARD,
	}
	return r.confirmRestart(fmt.Sprint("cell recover ", id, " ", archive), func(isAccepted bool) error {
		request := &cellindexv1.RecoverCellRequest{
			Cell: id.String(), Archive: archive, DryRun: true, AcceptFreedLocations: isAccepted,
			StoppedNodes: ListHosts(r.Machines...), UncommittedAction: actions[r.random.IntN(2)],
		}
		recoveries := cellindexv1.NewRecoveryServiceClient(r.ConnectToControl())
		plan, err := recoveries.RecoverCell(r.t.Context(), request)
		if err == nil {
			confirmPlan(request, plan)
			_, err = recoveries.RecoverCell(r.t.Context(), request)
			r.t.Logf("spans %v", plan.Spans)
		}
		if strings.Contains(fmt.Sprint(err), "export-archive") {
			return nil // A move forbids the recovery of an archive.
		}
		return err
	})
}

func (r *dataPlaneRun) restoreFromBackup(id routing.CellID) (isAccepted bool) {
	request := &cellindexv1.RestoreCellRequest{Cell: id.String()}
	return r.confirmRestart("cell restore "+id.String(), func(isAccepted bool) error {
		request.AcceptFreedLocations = isAccepted
		_, err := r.connectToBackups().RestoreCell(r.t.Context(), request)
		if _, lossName, hasLoss := strings.Cut(fmt.Sprint(err), "--accept-loss "); hasLoss {
			request.AcceptedLosses = strings.Split(lossName, ",")
		}
		return err
	})
}

// cellLoss is a cell whose next state will come from a survivor or from the backup.
type cellLoss struct {
	destroyed     []*Machine
	acceptUploads func()
	restart       func() (isAccepted bool)
}

// beginLoss ends the state from which cell id will restart.
func (r *dataPlaneRun) beginLoss(id routing.CellID, voters []*Machine) cellLoss {
	if r.hasBackup && r.random.IntN(3) == 0 {
		acceptUploads := r.applyToVoters(id, (*Machine).RefuseUploads)
		return cellLoss{voters, acceptUploads, func() bool { return r.restoreFromBackup(id) }}
	}
	r.random.Shuffle(len(voters), func(i, j int) { voters[i], voters[j] = voters[j], voters[i] })
	PowerOff(voters[0])
	r.pool = r.newPool(r.newEndpoint("operator"))
	return cellLoss{voters[1:], func() {}, func() bool { return r.recoverFromReplica(id, "") }}
}

// loseCells loses one cell or both, at different steps of a move.
func (r *dataPlaneRun) loseCells() {
	if r.hasBackup {
		time.Sleep(10 * time.Second) // A restarted cell uploads its first snapshot.
	}
	first := r.chooseCell()
	ids, voters := []routing.CellID{first, 3 - first}, [][]*Machine{r.WaitForVoters(first), r.WaitForVoters(3 - first)}
	isShared := func(machine *Machine) bool { return slices.Contains(voters[0], machine) }
	if r.random.IntN(2) == 0 || slices.ContainsFunc(voters[1], isShared) {
		ids = ids[:1]
	}
	var losses []cellLoss
	for index, id := range ids {
		if r.random.IntN(2) == 0 {
			r.startBucketMove()
			time.Sleep(time.Duration(r.random.IntN(300)) * time.Millisecond)
		}
		losses = append(losses, r.beginLoss(id, voters[index]))
		r.runMissedSteps()
	}
	var destroyed []*Machine
	for _, loss := range losses {
		PowerOff(loss.destroyed...)
		loss.acceptUploads()
		destroyed = append(destroyed, loss.destroyed...)
	}
	r.destroyAndRestart(destroyed)
	r.random.Shuffle(len(losses), func(i, j int) { losses[i], losses[j] = losses[j], losses[i] })
	isAccepted := false
	for _, loss := range losses {
		isAccepted = loss.restart() || isAccepted
	}
	r.finishRestart(isAccepted)
}

// recoverArchive discards a stopped majority, and returns to its archive later.
func (r *dataPlaneRun) recoverArchive() {
	r.source = r.chooseCell()
	r.waitForOperations()
	survivor, others := r.stopFollower()
	r.runLoad()
	PowerOff(others...)
	survivor.Start()
	r.pool = r.newPool(r.newEndpoint("operator"))
	time.Sleep(10 * time.Second)
	isAccepted := r.recoverFromReplica(r.source, "")
	r.StartAll()
	r.finishRestart(isAccepted)
	r.runLoad()
	r.finishRestart(r.recoverFromReplica(r.source, recovery.NewestArchive))
}

func (r *dataPlaneRun) recoverControlCell() {
	r.setAutomationPaused(false)
	r.WaitUntil("the control cell has left the data nodes", func(status *cellindexv1.RegionStatus) bool {
		return slices.Equal(slices.Sorted(slices.Values(status.Control.GetVoters())), ListHosts(r.ControlMachines()...))
	})
	r.replaceControlCell()
	time.Sleep(time.Minute)
	r.finishRestart(false)
}

func startDataPlaneRun(region *Region) *dataPlaneRun {
	r := &dataPlaneRun{
		restoreProbe: newRestoreProbe(newBackupRun(region)), random: rand.New(rand.NewPCG(region.config.Seed, 0)),
		labels: map[string]dataplane.Label{}, acceptedLocations: map[string]bool{},
		hasBackup: region.config.Seed%4 != 0,
	}
	if r.hasBackup {
		r.setWindow(time.Minute)
		r.waitForBackup()
	}
	r.changeSettings()
	r.setAutomationPaused(true)
	return r
}

// requireNoLeak waits until every location without a reference is freed, except those of a lost partition.
func (r *dataPlaneRun) requireNoLeak() {
	require.NoError(r.t, r.updateRetention(&cellindexv1.UpdateRetentionRequest{GarbagePaused: new(false)}))
	r.writeObject()
	if r.hasBackup { // A restore whose last step a recovery has lost withholds the garbage until the next one.
		const offset = 5 * time.Minute
		for _, machine := range r.Machines {
			machine.StepClock(offset)
		}
		time.Sleep(time.Minute)
		require.NoError(r.t, r.restoreBucket(time.Now().Add(offset-5*time.Second)))
	}
	var keptCount int
	for range 20 {
		time.Sleep(time.Minute)
		keptCount = r.collectGarbage()
	}
	require.Len(r.t, r.labels, r.checkLocations(false)+keptCount, "some locations are never released")
}

func TestRandomRecoveriesReferenceNoFreedLocation(t *testing.T) { runDataPlanes(t, false) }

func TestRandomRecoveriesOfPartitionsReferenceNoFreedLocation(t *testing.T) { runDataPlanes(t, true) }

func runDataPlanes(t *testing.T, changesPartitions bool) {
	for seed := *firstSeed; seed < *firstSeed+min(*seedCount, maxDataPlaneSeedCount); seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			config := separateCells
			config.Seed = seed
			Run(t, config, func(_ *testing.T, region *Region) {
				r := startDataPlaneRun(region)
				steps := []func(){
					r.runLoad, r.runLoad, r.runLoad, r.startBucketMove, r.changeSettings, r.stepClocks,
					r.restoreBucketToRandomTime, r.restoreBucketToRandomTime, r.restoreBucketToRandomTime,
					r.loseCells, r.loseCells, r.loseCells, r.loseCells, r.recoverArchive, r.recoverControlCell,
				}
				if r.changesPartitions = changesPartitions; changesPartitions {
					steps = append(steps, slices.Repeat([]func(){r.startBucketMove}, 6)...)
				}
				for range dataPlaneStepCount {
					steps[r.random.IntN(len(steps))]()
					r.checkLocations(false)
				}
				r.requireNoLeak()
			})
		})
	}
}
