package simulation

import (
	"testing"
	"time"
)

func TestBackupIsRestorableAfterAClockIsCorrected(t *testing.T) {
	Run(t, Config{}, func(_ *testing.T, region *Region) {
		run := enableBackup(region)
		for _, offset := range []time.Duration{time.Hour, -time.Hour} {
			correctClock := region.WaitForVoters(faultedCell)[0].StepClock(offset)
			time.Sleep(restoreWindow)
			correctClock()
			run.waitForBackup()
		}
	})
}
