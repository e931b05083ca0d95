package main

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
)

func TestNilCommandIDIsAUsageError(t *testing.T) {
	arguments := []string{"submit", "m", "c", "{}", "--cluster", os.DevNull, "--id"}
	require.Equal(t, exitUsage, runCommandLine(append(arguments, client.CommandID{}.String())))
	require.Equal(t, exitFailure, runCommandLine(append(arguments, "00000000-0001-7000-8000-000000000000")))
}

func TestLineWithARepeatedKeyIsRefused(t *testing.T) {
	const prefix = `{"command_id": "00000000-0001-7000-8000-000000000000", "request": {}`
	for suffix, isValid := range map[string]bool{"}": true, `, "request": {}}`: false, `, "Request": {}}`: false, "} {}": false} {
		_, _, err := parseLineWithID([]byte(prefix + suffix))
		require.Equal(t, isValid, err == nil, suffix)
	}
}

func TestCommandWhoseAnswerCannotBeWrittenHasAnUnknownOutcome(t *testing.T) {
	readOnly, err := os.Open(os.DevNull)
	require.NoError(t, err)
	defer readOnly.Close()
	defer func(original *os.File) { os.Stdout = original }(os.Stdout)
	os.Stdout = readOnly
	err = sendOneRequest(nil, func(_ []byte, done func(*client.Result, error)) {
		done(&client.Result{Rejection: &client.Rejection{Code: "declined"}, Receipt: client.Receipt{CommandID: client.CommandID{1}}}, nil)
	})
	var exit exitError
	require.ErrorAs(t, err, &exit)
	require.Equal(t, exitOutcomeUnknown, exit.code)
}
