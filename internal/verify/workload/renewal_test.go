package workload

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
)

func TestCommandThatNeverRanGetsANewIDAfterAFence(t *testing.T) {
	report, err := verifyScenario{configure: func(backend *fakeBackend) {
		backend.intercept = func(request Request, execute func() fakeAnswer) fakeAnswer {
			if _, hasRun := backend.answers[request.ID]; request.ID.IsZero() || hasRun {
				return execute()
			}
			// Every first ID precedes a fence.
			if request.ID = backend.NewCommandID(); request.IDStore == nil || request.IDStore.ReplaceID(request.ID) != nil {
				return fakeAnswer{errorCode: client.CodeTooOld}
			}
			return backend.executeOnce(request)
		}
	}}.runAndVerify(t)
	require.NoError(t, err)
	require.Zero(t, report.TooOldCount)
	require.Positive(t, report.IdenticalRetryCount)
}

func TestIDThatMayHaveRunIsNotRenewed(t *testing.T) {
	run, err := NewRun(newFakeBackend(nil), GetStandardParameters(7))
	require.NoError(t, err)
	index := run.records.appendRecord()
	operation := run.generator.GenerateOperation(index)
	first, renewedID := run.prepareRequest(index, operation), client.CommandID{9}
	require.NoError(t, first.IDStore.ReplaceID(renewedID))

	resent := prepareResend(first, &client.Error{Code: client.CodeUnavailable, CommandID: renewedID})
	require.Equal(t, renewedID, resent.ID)
	require.NotNil(t, resent.IDStore)
	require.Nil(t, prepareResend(first, &client.Error{Code: client.CodeOutcomeUnknown, CommandID: renewedID}).IDStore)

	repeated := run.prepareRequest(index, operation)
	require.Equal(t, renewedID, repeated.ID)
	require.Nil(t, repeated.IDStore)
	require.Nil(t, prepareResend(first, first.IDStore.ReplaceID(client.CommandID{10})).IDStore)
	require.Equal(t, renewedID, run.getCommandID(index))
}
