package witness

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func openLedger(t *testing.T, fs vfs.FS) *Ledger {
	t.Helper()
	ledger, _, err := Open(fs, "/")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, ledger.Close()) })
	return ledger
}

// copySyncedData returns what a power loss would leave of fs.
func copySyncedData(fs *vfs.MemFS) *vfs.MemFS { return fs.CrashClone(vfs.CrashCloneCfg{}) }

func presentClaim(t *testing.T, witness *Ledger, claim Claim) (refutingGeneration uint64) {
	t.Helper()
	refutingGeneration, err := witness.Witness(claim)
	require.NoError(t, err)
	return refutingGeneration
}

func advanceAndPresent(t *testing.T, subject, witness *Ledger) {
	t.Helper()
	require.NoError(t, subject.Advance())
	require.Zero(t, presentClaim(t, witness, subject.Claim()))
}

func TestPowerLossIsNotARollback(t *testing.T) {
	disk, witness := vfs.NewCrashableMem(), openLedger(t, vfs.NewMem())
	for range 3 {
		subject := openLedger(t, disk)
		require.Zero(t, presentClaim(t, witness, subject.Claim()))
		advanceAndPresent(t, subject, witness)
		advanceAndPresent(t, subject, witness)
		disk = copySyncedData(disk)
	}
	require.EqualValues(t, 6, openLedger(t, disk).Claim().StartGeneration)
}

func TestOldCopyIsRefuted(t *testing.T) {
	disk, witness := vfs.NewCrashableMem(), openLedger(t, vfs.NewMem())
	subject := openLedger(t, disk)
	advanceAndPresent(t, subject, witness)
	oldCopy := copySyncedData(disk)
	advanceAndPresent(t, subject, witness)

	restored := openLedger(t, copySyncedData(oldCopy))
	require.EqualValues(t, 2, presentClaim(t, witness, restored.Claim()))

	for range 5 {
		require.NoError(t, restored.Advance())
	}
	require.EqualValues(
		t,
		2,
		presentClaim(t, witness, restored.Claim()),
		"counting past a witness must not hide the rollback",
	)

	require.NoError(t, restored.Renew())
	advanceAndPresent(t, restored, witness)
	require.EqualValues(t, 2, presentClaim(t, witness, openLedger(t, oldCopy).Claim()), "the same copy, restored again")
}

func TestFirstGenerationOfAProcessSurvivesPowerLossOfTheWitness(t *testing.T) {
	disk, witnessDisk := vfs.NewCrashableMem(), vfs.NewCrashableMem()
	witness := openLedger(t, witnessDisk)
	require.NoError(t, openLedger(t, disk).Advance())
	subject := openLedger(t, copySyncedData(disk))
	require.Zero(t, presentClaim(t, witness, subject.Claim()))
	advanceAndPresent(t, subject, witness)

	restartedWitness := openLedger(t, copySyncedData(witnessDisk))
	require.EqualValues(t, 2, presentClaim(t, restartedWitness, openLedger(t, copySyncedData(disk)).Claim()))
	require.Zero(t, restartedWitness.Claim().Generation, "witnessing must not advance the witness's own counter")
}

func TestDelayedClaimDoesNotLowerTheRecord(t *testing.T) {
	disk, witness := vfs.NewCrashableMem(), openLedger(t, vfs.NewMem())
	subject := openLedger(t, disk)
	require.NoError(t, subject.Advance())
	delayed, oldCopy := subject.Claim(), copySyncedData(disk)
	advanceAndPresent(t, subject, witness)

	require.EqualValues(t, 2, presentClaim(t, witness, delayed), "its sender no longer awaits the answer")
	require.EqualValues(t, 2, presentClaim(t, witness, openLedger(t, oldCopy).Claim()))
}

func TestTornWriteLeavesThePreviousGeneration(t *testing.T) {
	const wordSize = 8
	disk := vfs.NewMem()
	subject := openLedger(t, disk)
	require.NoError(t, subject.Advance())
	require.NoError(t, subject.Advance())
	damageSlot := func(index int) {
		_, err := subject.file.slots[index].WriteAt([]byte{0xff}, wordSize)
		require.NoError(t, err)
	}

	damageSlot(1)
	require.EqualValues(t, 1, openLedger(t, disk).Claim().Generation)

	damageSlot(0)
	ledger, found, err := Open(disk, "/")
	require.NoError(t, err)
	require.False(t, found)
	require.NoError(t, ledger.Close())
}

func TestLeastRecentlyUpdatedRecordIsEvicted(t *testing.T) {
	disk := vfs.NewMem()
	witness := openLedger(t, disk)
	for id := range uint64(maxRecordCount + 1) {
		witness.records[id] = record{DirectoryID: id, Generation: 1, UpdateSequence: id}
	}
	require.NoError(t, witness.Advance())

	actual := openLedger(t, disk).records
	require.Len(t, actual, maxRecordCount)
	require.NotContains(t, actual, uint64(0))
}

func FuzzDecodeLedger(f *testing.F) {
	f.Add(ledgerContent{ledgerHeader{1, 2, 3}, []record{{4, 5, 6, 7}}, []Boot{{8, 9}}, nil, nil}.encode())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if content := decodeLedger(encoded); content != nil {
			require.Equal(t, content, decodeLedger(content.encode()))
		}
	})
}

// A machine snapshot that includes memory resumes with the same boot ID.
func TestRevertedProcessIsRefuted(t *testing.T) {
	ledger, _, err := Open(vfs.NewMem(), "/")
	require.NoError(t, err)
	for _, step := range []struct{ generation, expected uint64 }{{86400, 0}, {86400, 0}, {100, 86400}} {
		actual, err := ledger.Witness(Claim{DirectoryID: 1, BootID: 7, StartGeneration: 1, Generation: step.generation})
		require.NoError(t, err)
		require.Equal(t, step.expected, actual)
	}
}

func TestCopyThatHasCountedPastTheOriginalIsRefuted(t *testing.T) {
	runProcess := func(fs vfs.FS, generationCount int) Claim {
		ledger, _, err := Open(fs, "/")
		require.NoError(t, err)
		defer ledger.Close()
		for range generationCount {
			require.NoError(t, ledger.Advance())
		}
		return ledger.Claim()
	}
	original := vfs.NewCrashableMem()
	runProcess(original, 5)
	copied := original.CrashClone(vfs.CrashCloneCfg{})
	witness, _, err := Open(vfs.NewMem(), "/")
	require.NoError(t, err)
	_, err = witness.Witness(runProcess(original, 3))
	require.NoError(t, err)

	for _, generationCount := range []int{25, 0, 1} {
		require.EqualValues(t, 8, witness.Check(runProcess(copied, generationCount)))
		require.Zero(t, witness.Check(runProcess(original, generationCount)))
	}
}

func TestWriteThatIsTornInItsLogMarksLeavesThePreviousMarks(t *testing.T) {
	disk, expected := vfs.NewMem(), LogMark{Cell: 1, Incarnation: 1, ReplicaID: 2, Index: 7}
	subject := openLedger(t, disk)
	require.NoError(t, subject.AddLogMark(expected))
	require.NoError(t, subject.Advance())
	info, err := subject.file.slots[1].Stat()
	require.NoError(t, err)
	_, err = subject.file.slots[1].WriteAt(make([]byte, 8), info.Size()-8)
	require.NoError(t, err)

	actual, _ := openLedger(t, disk).GetLogMark(expected.Cell)
	require.Equal(t, expected, actual)
}
