// Package knownbug marks the tests of open bugs as expected failures. The README's known issues describe each bug.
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
	t.Errorf("the known bug %s did not show; if it is fixed, assert the result and remove it from the README's known issues", bugName)
}
