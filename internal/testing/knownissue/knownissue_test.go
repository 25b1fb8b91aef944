package knownissue

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

type failureRecorder struct {
	*testing.T

	hasFailed bool
}

func (r *failureRecorder) Errorf(string, ...any) { r.hasFailed = true }

func TestOnlyTheNamedResultsPass(t *testing.T) {
	for name, test := range map[string]struct {
		mark            func(Reporter)
		expectedFailure bool
	}{
		"wrong result":                 {func(r Reporter) { ExpectFailure(r, "bug", true) }, false},
		"other result":                 {func(r Reporter) { ExpectFailure(r, "bug", false) }, true},
		"intermittent, wrong result":   {func(r Reporter) { ExpectIntermittentFailure(r, "bug", true, false) }, false},
		"intermittent, correct result": {func(r Reporter) { ExpectIntermittentFailure(r, "bug", false, true) }, false},
		"intermittent, other result":   {func(r Reporter) { ExpectIntermittentFailure(r, "bug", false, false) }, true},
	} {
		recorder := &failureRecorder{T: t}
		test.mark(recorder)
		assert.Equal(t, test.expectedFailure, recorder.hasFailed, name)
	}
}
