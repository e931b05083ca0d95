// Package knownbug marks the tests of open bugs, and of the limits of the fault model, as expected failures.
package knownbug

// Reporter is the part of testing.TB that ExpectFailure uses.
type Reporter interface {
	Helper()
	Logf(format string, arguments ...any)
	Errorf(format string, arguments ...any)
}

// ExpectFailure runs check, which returns an error while the bug bugName shows. The test fails once check
// returns nil, so that a fix also replaces this call by an assertion. A failed set-up must fail the test directly.
func ExpectFailure(t Reporter, bugName string, check func() error) {
	t.Helper()
	if err := check(); err != nil {
		t.Logf("expected failure of the known bug %s: %v", bugName, err)
		return
	}
	t.Errorf("the known bug %s did not show; if it is fixed, assert the result and remove it from docs/known-issues.md", bugName)
}

// ExpectLimit is ExpectFailure for a limit that docs/concepts/guarantees.md states. check returns an error beyond that boundary.
func ExpectLimit(t Reporter, limitName string, check func() error) {
	t.Helper()
	if check() == nil {
		t.Errorf("the limit %s did not show; if it is removed, assert the result and remove it from the fault model", limitName)
	}
}
