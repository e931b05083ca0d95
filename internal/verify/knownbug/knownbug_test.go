package knownbug

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

type recordingReporter struct {
	*testing.T
	failures []string
}

func (r *recordingReporter) Errorf(format string, arguments ...any) {
	r.failures = append(r.failures, fmt.Sprintf(format, arguments...))
}

func TestExpectFailureFailsOnlyIfTheBugDoesNotShow(t *testing.T) {
	reporter := &recordingReporter{T: t}
	ExpectFailure(reporter, "open", func() error { return errors.New("the count is 2, expected 1") })
	require.Empty(t, reporter.failures)
	ExpectFailure(reporter, "fixed", func() error { return nil })
	require.Len(t, reporter.failures, 1)
	require.Contains(t, reporter.failures[0], "the known bug fixed did not show")
}

func TestExpectLimitFailsOnlyIfTheLimitDoesNotShow(t *testing.T) {
	reporter := &recordingReporter{T: t}
	ExpectLimit(reporter, "stated", func() error { return errors.New("the count is 2, expected 1") })
	require.Empty(t, reporter.failures)
	ExpectLimit(reporter, "removed", func() error { return nil })
	require.Len(t, reporter.failures, 1)
}
