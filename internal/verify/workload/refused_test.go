package workload

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
)

func TestRefusedOperationsCompleteAtOnceAndAreVerifiedAfterTheirResend(t *testing.T) {
	fees, err := LoadFeeSchedule()
	require.NoError(t, err)
	backend, parameters := newFakeBackend(fees), GetStandardParameters(7)
	parameters.ProviderCount, parameters.MemberCount = 100, 60
	parameters.RetryShare, parameters.ReversalShare, parameters.ReadShare = 0.05, 0.1, 0.15
	run, err := NewRun(backend, parameters)
	require.NoError(t, err)
	require.NoError(t, run.SetUp(t.Context()))
	requestCount := 0
	backend.intercept = func(_ Request, execute func() fakeAnswer) fakeAnswer {
		if requestCount++; requestCount%3 == 0 {
			return fakeAnswer{errorCode: client.CodeOverloaded}
		}
		return execute()
	}
	var refusedCount atomic.Int64
	for range testOperationCount {
		run.OfferNext(t.Context(), time.Now(), func(completion Completion) {
			if IsExcessLoad(completion.Err) {
				refusedCount.Add(1)
			}
		})
	}
	run.WaitForAnswers()
	require.Equal(t, testOperationCount, requestCount)
	require.EqualValues(t, testOperationCount/3, refusedCount.Load())

	require.NoError(t, run.ResendRefused(t.Context()))
	var callLog bytes.Buffer
	for _, call := range backend.calls {
		require.NoError(t, json.NewEncoder(&callLog).Encode(map[string]any{"key": call.Key, "body": call.Body, "outcome": call.Outcome}))
	}
	options := VerifyOptions{CallLogPath: filepath.Join(t.TempDir(), "calls.jsonl"), DeliveryTimeout: time.Millisecond}
	require.NoError(t, os.WriteFile(options.CallLogPath, callLog.Bytes(), 0o600))
	_, err = run.Verify(t.Context(), options)
	require.NoError(t, err)
}
