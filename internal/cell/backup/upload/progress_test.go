package upload

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFailuresOfAnOutageEndWhenTheLogResumes(t *testing.T) {
	outage := errors.New("the store is absent")
	state := progressState{logFailure: outage, checkFailure: outage, scrubFailure: outage}
	state.clearLogFailure()
	require.Zero(t, state)

	state.scrubFailure = outage
	state.clearLogFailure()
	require.Error(t, state.scrubFailure, "an ordinary upload must not hide an unreadable blob")
}
