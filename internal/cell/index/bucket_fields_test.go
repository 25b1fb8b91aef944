package index

import (
	"reflect"
	"slices"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"

	pb "github.com/vokara/cellindex/api/cellindex/v1"
)

// listFields returns settable values for the fields of the struct at pointer.
func listFields[Struct any](pointer *Struct) map[string]reflect.Value {
	fields := map[string]reflect.Value{}
	for field, value := range reflect.ValueOf(pointer).Elem().Fields() {
		fields[field.Name] = reflect.NewAt(field.Type, unsafe.Pointer(value.UnsafeAddr())).Elem()
	}
	return fields
}

func (f *splitFixture) readRecord(key string) bucketRecord {
	cell, scope := f.findPartition(key)
	var bucket bucketReader
	require.NoError(f.t, bucket.loadRecord(cell.copyState().store, scope.getPartition().Start()))
	return bucket.bucketRecord
}

func TestEveryFieldOfTheBucketRecordHasAClass(t *testing.T) {
	var names []string
	for field := range reflect.TypeFor[bucketRecord]().Fields() {
		names = append(names, field.Name)
	}
	require.Equal(t, []string{"sharedFields", "combinedFields", "localFields"}, names)
}

// newFixtureWithAllSharedFields has no zero field in its sharedFields.
func newFixtureWithAllSharedFields(t *testing.T) *splitFixture {
	f := newSplitFixture(t)
	f.splitAt("m")
	f.enableVersioning()
	f.setDefaultRetention(&pb.DefaultRetention{Mode: pb.ObjectRetention_GOVERNANCE, Days: 1})
	f.putDocument("policy", "private")
	demotion := newDemotion()
	demotion.Standby.EarlierGarbage = pb.BucketStandby_WITHHOLD
	f.executeRequest(demotion)
	cell, scope := f.findPartition("")
	first, err := cell.evaluator.loadPartition(cell.store, scope.getPartition())
	require.NoError(t, err)
	first.reservedRestore, first.finishedRestore = restoreReference{3, 4, 0}, restoreReference{1, 2, 1}
	require.NoError(t, cell.evaluator.CloseBucket(cell.store, scope))
	f.publishState()
	return f
}

func TestBucketStateCarriesEverySharedField(t *testing.T) {
	f := newFixtureWithAllSharedFields(t)
	expected := f.readRecord("").sharedFields
	for name, field := range listFields(&expected) {
		require.False(t, field.IsZero(), "newFixtureWithAllSharedFields must set %s", name)
	}
	require.Equal(t, expected, f.readRecord("m").sharedFields)
	f.recoverCell(1, newEmptyFixture(t))
	f.repairPartitions()
	f.publishState()
	require.Equal(t, expected, f.readRecord("m").sharedFields)
	require.EqualValues(t, 1, f.readRecord("m").demotionCount)
}

func TestMergeRequiresEqualSharedFields(t *testing.T) {
	lower := newFixtureWithAllSharedFields(t).readRecord("").sharedFields
	for name := range listFields(&lower) {
		upper := lower
		listFields(&upper)[name].SetZero()
		isExempt := slices.Contains([]string{"versioning", "reservedRestore", "finishedRestore"}, name)
		require.Equal(t, isExempt, lower.isMergeableWith(upper), name)
	}
}

func TestMergeKeepsEveryCombinedFieldOfEitherSide(t *testing.T) {
	var filled bucketRecord
	for _, field := range listFields(&filled.combinedFields) {
		switch {
		case field.CanInt():
			field.SetInt(7)
		case field.CanUint():
			field.SetUint(7)
		case field.Kind() == reflect.Bool:
			field.SetBool(true)
		default:
			field.Set(reflect.ValueOf(usage{uploadCount: 7}))
		}
	}
	for _, sides := range [][2]bucketRecord{{filled, {}}, {{}, filled}} {
		sides[0].addCombinedFields(&sides[1])
		require.Equal(t, filled.combinedFields, sides[0].combinedFields)
	}
}

func TestEveryLocalFieldHasARuleForAMerge(t *testing.T) {
	const perKeyRange = "the higher value, and that of each side in a mergedRange"
	const migrated = "a split requires the end of the migration"
	const settled = "checkIsMergeable or the revisions exclude it"
	rules := map[string]string{
		"end":                 "that of the upper side",
		"feed":                "addUpperFeed keeps the floor of each side",
		"delivered":           perKeyRange,
		"lastDisownedChunk":   perKeyRange,
		"standbyHolds":        "the lower sequence of each standby",
		"deletedStandby":      "that of the lower side, because only the first partition answers for it",
		"recoveries":          "mergeRecoveries",
		"lastMerge":           "replaced, with the ranges of both sides",
		"rows":                migrated,
		"firstKeyedIDChunk":   migrated,
		"classCursor":         migrated,
		"classRowCursor":      "the rows of both sides are discarded, and counted again",
		"isUnpublished":       settled,
		"restoreOnlyRevision": settled,
		"lacksState":          settled,
		"transfer":            settled,
		"confirmedHistoryID":  "two different histories give a new one, which is unconfirmed",
	}
	fields := listFields(&localFields{})
	for name := range fields {
		require.Contains(t, rules, name)
	}
	require.Len(t, rules, len(fields))
}
