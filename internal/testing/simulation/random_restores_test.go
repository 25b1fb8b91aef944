package simulation

import (
	"fmt"
	"iter"
	"math/rand/v2"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/internal/base/routing"
)

// maxRestoreSeedCount bounds the slow set. The quick one has a third of the seeds, because each runs two regions.
const maxRestoreSeedCount = 60

var (
	modelKeys       = []string{"a", "h", "p", "z"}
	modelBoundaries = []string{"g", "m", "x"}
	printedTime     = regexp.MustCompile(`bucket restore .*--time (\S+) --confirm`)
)

// TestBucketCommandsMatchAModelWhetherOrNotTheBucketSplits requires that each command is exact, or is refused before
// it changes anything, or leaves a report whose command finishes it.
func TestBucketCommandsMatchAModelWhetherOrNotTheBucketSplits(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+min((*seedCount+2)/3, maxRestoreSeedCount); seed++ {
		for _, isSplit := range []bool{false, true} {
			t.Run(fmt.Sprintf("seed=%d,isSplit=%t", seed, isSplit), func(t *testing.T) {
				t.Parallel()
				config := separateCells
				config.Seed = seed
				Run(t, config, func(_ *testing.T, region *Region) { newModelRun(region, seed, isSplit).runCommands() })
			})
		}
	}
}

// modelRun applies each command to the bulk bucket and to a model.
type modelRun struct {
	splitProbe
	// commandRandom gives a seed the same commands in both variants. faultRandom draws all else.
	commandRandom, faultRandom *rand.Rand
	isSplit                    bool
	model                      bucketModel
	history                    []datedModel
	valueCount                 int
	// hasUnprovenSpan means that a survivor has not known the move of a partition to be committed.
	hasUnprovenSpan bool
}

type datedModel struct {
	bucketModel
	instant time.Time
}

func newModelRun(region *Region, seed uint64, isSplit bool) *modelRun {
	r := &modelRun{
		splitProbe: newSplitProbe(startRestoreProbe(region, time.Hour)), isSplit: isSplit,
		commandRandom: rand.New(rand.NewPCG(seed, 1)), faultRandom: rand.New(rand.NewPCG(seed, 2)),
	}
	r.setRepairDelay(time.Hour)
	r.model = r.readModel()
	return r
}

func (r *modelRun) runCommands() {
	commands := []func(){
		r.changeSettings, r.changeSettings, r.restoreOnce, r.restoreDuringWrites, r.restoreDuringPowerLoss,
		r.restoreDuringLossOfCell, r.importVersions, r.deleteAndRestoreBucket, r.recreateBucket,
		r.restoreLostCell, r.restoreLostRegion,
	}
	r.writeKeys()
	for _, i := range r.commandRandom.Perm(len(commands)) {
		r.changeBoundaries()
		r.logger.Info("running a command", "index", i)
		commands[i]()
		r.recordState()
		r.writeKeys()
	}
	r.restoreOnce()
	r.recordState()
	r.WaitUntil("no restore is reported", func(status *cellindexv1.RegionStatus) bool {
		return !reportsUnfinishedRestore(status)
	})
}

func (r *modelRun) recordState() {
	require.Equal(r.t, r.model, r.readModel())
	r.history = append(r.history, datedModel{r.model.clone(), time.Now()})
	time.Sleep(10 * time.Millisecond)
}

func (r *modelRun) call(request cellindexv1.RequestBody) {
	r.t.Helper()
	require.NoError(r.t, r.tryCall(request))
}

func (r *modelRun) tryCall(request cellindexv1.RequestBody) error {
	_, err := r.writer.client.Do(r.t.Context(), request.Envelope())
	return err
}

func (r *modelRun) allocateValue() string {
	r.valueCount++
	return fmt.Sprint("value-", r.valueCount)
}

func (r *modelRun) putKey(key string) (etag string) {
	etag = r.allocateValue()
	r.call(&cellindexv1.PutObjectRequest{
		Account: bulkName, Bucket: bulkName, Key: key, Etag: etag, Location: []byte(etag),
	})
	r.model.writeKey(key, etag)
	return etag
}

func (r *modelRun) deleteKey(key string) {
	r.call(&cellindexv1.DeleteObjectRequest{Account: bulkName, Bucket: bulkName, Key: key})
	r.model.writeKey(key, "")
}

// writeKeys changes the first and the last partition.
func (r *modelRun) writeKeys() {
	if !r.model.Exists {
		r.call(&cellindexv1.CreateBucketRequest{Account: bulkName, Bucket: bulkName})
		r.model = newBucketModel()
	}
	for i, key := range modelKeys {
		if r.commandRandom.IntN(3) > 0 || i == 0 || i == len(modelKeys)-1 {
			r.putKey(key)
		} else {
			r.deleteKey(key)
		}
	}
	r.recordState()
}

func (r *modelRun) putDocument(name, value string) {
	r.call(&cellindexv1.PutBucketConfigurationRequest{
		Account: bulkName, Bucket: bulkName, Name: name, Value: []byte(value),
	})
	if r.model.Documents[name] = value; value == "" {
		delete(r.model.Documents, name)
	}
}

func (r *modelRun) changeSettings() {
	isEnabled := r.model.Versioning != cellindexv1.Bucket_ENABLED
	r.call(&cellindexv1.PutBucketVersioningRequest{Account: bulkName, Bucket: bulkName, Enabled: isEnabled})
	if r.model.Versioning = cellindexv1.Bucket_SUSPENDED; isEnabled {
		r.model.Versioning = cellindexv1.Bucket_ENABLED
	}
	for _, name := range modelDocuments {
		r.putDocument(name, []string{"", r.allocateValue(), r.allocateValue()}[r.commandRandom.IntN(3)])
	}
}

// changeBoundaries adds or removes one boundary, and leaves at least one.
func (r *modelRun) changeBoundaries() {
	for isDone := !r.isSplit; !isDone; isDone = len(r.operator.listPartitions()) > 1 {
		boundary, kind := modelBoundaries[r.faultRandom.IntN(len(modelBoundaries))], cellindexv1.Operation_SPLIT_BUCKET
		if slices.ContainsFunc(r.operator.listPartitions(), func(p routing.Route) bool {
			return p.Span.StartKey == boundary
		}) {
			kind = cellindexv1.Operation_MERGE_BUCKET
		}
		r.operator.runOperation(kind, boundary)
	}
}

func (r *modelRun) deleteAllVersions() {
	for _, listed := range r.listVersions() {
		r.call(&cellindexv1.DeleteObjectRequest{
			Account: bulkName, Bucket: bulkName, Key: listed.Key, VersionId: listed.VersionId,
		})
	}
	clear(r.model.Versions)
}

func (r *modelRun) deleteBucket() {
	r.deleteAllVersions()
	r.call(&cellindexv1.DeleteBucketRequest{Account: bulkName, Bucket: bulkName})
	r.model = bucketModel{}
	r.recordState()
}

func (r *modelRun) deleteAndRestoreBucket() {
	r.deleteBucket()
	r.restoreOnce()
}

// recreateBucket also requires the refusal of the time at which the bucket was deleted.
func (r *modelRun) recreateBucket() {
	r.deleteBucket()
	deleted := r.history[len(r.history)-1]
	r.writeKeys()
	require.ErrorContains(r.t, r.restoreBucket(deleted.instant), "did not exist")
}

func (r *modelRun) importVersions() {
	if r.commandRandom.IntN(2) == 0 {
		r.deleteBucket()
		r.model = newBucketModel()
	} else {
		r.deleteAllVersions()
	}
	var versions []*cellindexv1.ObjectVersion
	for _, key := range modelKeys {
		versions = append(versions, &cellindexv1.ObjectVersion{Key: key, Etag: r.allocateValue(), VersionId: "null"})
		r.model.Versions[key] = []modelVersion{{versions[len(versions)-1].Etag, true}}
	}
	selectRange := func(keys *cellindexv1.KeyRange) iter.Seq2[*cellindexv1.ObjectVersion, error] {
		return func(yield func(*cellindexv1.ObjectVersion, error) bool) {
			for i := 0; i < len(versions) && (!keys.Contains(versions[i].Key) || yield(versions[i], nil)); {
				i++
			}
		}
	}
	source := client.ImportSource{
		Account: bulkName, Bucket: bulkName, ID: r.allocateValue(), Versions: selectRange(nil),
		Options: &cellindexv1.ImportOptions{ConfirmedVersionCount: new(int64(len(versions)))},
	}
	require.NoError(r.t, r.writer.client.ImportPartitions(r.t.Context(), source, selectRange,
		func(result *cellindexv1.ImportResult) error {
			assert.Nil(r.t, result.Error)
			return nil
		}))
}

// drawTarget returns an earlier state in which the bucket existed.
func (r *modelRun) drawTarget() datedModel {
	existing := slices.DeleteFunc(slices.Clone(r.history), func(m datedModel) bool { return !m.Exists })
	return existing[r.commandRandom.IntN(len(existing))]
}

func (r *modelRun) newRestoreRequest(instant time.Time) *cellindexv1.RestoreBucketRequest {
	request := r.splitProbe.newRestoreRequest(instant)
	request.AcceptUnverifiedLocations = r.hasUnprovenSpan
	return request
}

func (r *modelRun) restoreBucket(instant time.Time) error {
	_, err := r.connectToBackups().RestoreBucket(r.t.Context(), r.newRestoreRequest(instant))
	return err
}

func (r *modelRun) restoreOnce() {
	target := r.drawTarget()
	require.NoError(r.t, r.restoreBucket(target.instant))
	r.model = r.model.applyRestore(target.bucketModel)
}

// startSlowRestore returns once the restore has changed the first key. It also changes the last one.
func (r *modelRun) startSlowRestore(target datedModel) (result <-chan error, speedUp func()) {
	r.putKey(modelKeys[len(modelKeys)-1])
	etag, request, backups := r.putKey(modelKeys[0]), r.newRestoreRequest(target.instant), r.connectToBackups()
	results := make(chan error, 1)
	speedUp = r.SlowDownAllSyncs(50 * time.Millisecond)
	go func() {
		_, err := backups.RestoreBucket(r.t.Context(), request)
		results <- err
	}()
	first := &cellindexv1.GetObjectRequest{Account: bulkName, Bucket: bulkName, Key: modelKeys[0]}
	for startTime := time.Now(); ; time.Sleep(10 * time.Millisecond) {
		if time.Since(startTime) >= RecoveryTimeout {
			require.Fail(r.t, "the restore has not changed the first key", "its result: %v", <-results)
		}
		if response, _ := r.writer.client.GetObject(r.t.Context(), first); response.GetObject().GetEtag() != etag {
			return results, speedUp
		}
	}
}

// restoreDuringWrites changes a setting, and a key that the restore does not change.
func (r *modelRun) restoreDuringWrites() {
	target := r.drawTarget()
	result, speedUp := r.startSlowRestore(target)
	r.model = r.model.applyRestore(target.bucketModel)
	r.putKey("z-" + r.allocateValue())
	r.putDocument(modelDocuments[0], r.allocateValue())
	speedUp()
	require.NoError(r.t, <-result)
}

func (r *modelRun) restoreDuringPowerLoss() {
	target := r.drawTarget()
	_, speedUp := r.startSlowRestore(target)
	speedUp()
	PowerOff(r.Machines...)
	r.StartAll()
	r.pool = r.newPool(r.newEndpoint("operator")) // Its connections have gone silent.
	r.WaitForCell(r.source)
	r.WaitForCell(r.destination)
	r.settleRestore(target, r.model.applyRestore(target.bucketModel))
}

// restoreDuringLossOfCell recovers the cell of one partition from a replica that has missed a whole restore.
func (r *modelRun) restoreDuringLossOfCell() {
	partitions, target := r.operator.listPartitions(), r.drawTarget()
	r.putKey(modelKeys[0])
	r.putKey(modelKeys[len(modelKeys)-1])
	lost := r.restoreProbe
	lost.source = partitions[r.faultRandom.IntN(len(partitions))].Cell
	r.hasUnprovenSpan = r.hasUnprovenSpan || // Those writes follow a move in the other cells.
		(lost.source != partitions[0].Cell && lost.source != partitions[len(partitions)-1].Cell)
	time.Sleep(time.Second)
	survivor, others := lost.stopFollower()
	require.NoError(r.t, r.restoreBucket(target.instant))
	r.destroyAndRestart(others)
	r.recoverCellFrom(lost.source, survivor.Name)
	r.waitForBackup()
	r.settleRestore(target, r.model)
}

// settleRestore accepts the result of a restore to target, or else alternative, or else a report. It then requires
// that the printed command finishes the restore, and that other operations wait for that.
func (r *modelRun) settleRestore(target datedModel, alternative bucketModel) (isReported bool) {
	restored, printed := r.model.applyRestore(target.bucketModel), ""
	time.Sleep(2 * time.Second) // The leaders report within that time.
	r.WaitUntil("the bucket has one state, or a report", func(status *cellindexv1.RegionStatus) bool {
		if match := printedTime.FindStringSubmatch(fmt.Sprint(status.Problems)); match != nil {
			printed = match[1]
			return true
		}
		r.model = r.readModel()
		return assert.ObjectsAreEqual(restored, r.model) || assert.ObjectsAreEqual(alternative, r.model)
	})
	if printed == "" {
		return false
	}
	r.logger.Info("finishing a reported restore")
	instant, err := time.Parse(time.RFC3339Nano, printed)
	require.NoError(r.t, err)
	r.deleteAllVersions()
	err = r.tryCall(&cellindexv1.DeleteBucketRequest{Account: bulkName, Bucket: bulkName})
	require.ErrorContains(r.t, err, "unfinished restore")
	require.NoError(r.t, r.restoreBucket(instant))
	r.model = restored
	return true
}
