// Package knownissue marks a test as an expected failure: it runs, and passes
// only while an open bug gives its specific wrong result. The test's other
// assertions fail as usual, so a failed setup is never taken for the bug.
package knownissue

// Reporter is the part of testing.TB that this package uses.
type Reporter interface {
	Helper()
	Logf(format string, arguments ...any)
	Errorf(format string, arguments ...any)
}

// ExpectFailure fails t unless hasWrongResult is true. name is the bug's heading
// in docs/reference/known-issues.md.
func ExpectFailure(t Reporter, name string, hasWrongResult bool) {
	t.Helper()
	if !hasWrongResult {
		t.Errorf("known issue %q did not give its wrong result; if it is fixed, "+
			"assert the correct result and delete it from docs/reference/known-issues.md and README.md", name)
		return
	}
	t.Logf("expected failure: known issue %q gave its wrong result", name)
}

// ExpectIntermittentFailure is ExpectFailure for a bug that shows only in some
// runs. It accepts the correct result too, and fails t for any third result.
func ExpectIntermittentFailure(t Reporter, name string, hasWrongResult, hasCorrectResult bool) {
	t.Helper()
	if hasCorrectResult {
		t.Logf("intermittent known issue %q did not show in this run", name)
		return
	}
	ExpectFailure(t, name, hasWrongResult)
}
