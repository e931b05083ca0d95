package requestfile

import (
	"encoding/binary"
	"os"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
)

// runAndRecordCommands runs a job in which each line ends with its code, and returns the command of each line.
func runAndRecordCommands(t *testing.T, cluster *fakeCluster, codes map[string]client.Code) map[string]client.Command {
	commands := map[string]client.Command{}
	var answers []func()
	cluster.Send = func(command client.Command, line []byte, done func(*client.Result, error)) {
		commands[string(line)] = command
		answers = append(answers, func() { done(nil, &client.Error{Code: codes[string(line)]}) })
		if len(answers) == len(codes) {
			for _, answer := range answers {
				answer()
			}
		}
	}
	_, err := cluster.runJob(t.Context())
	require.Error(t, err)
	return commands
}

func TestNextRunReplacesOnlyIDsThatWereNeverExecuted(t *testing.T) {
	for _, hasFixedIDs := range []bool{false, true} {
		cluster := newFakeCluster(t, formatLines(3))
		cluster.HasFixedIDs = hasFixedIDs
		first := runAndRecordCommands(t, cluster, map[string]client.Code{
			"request 1": client.CodeUnavailable, "request 2": client.CodeOutcomeUnknown, "request 3": client.CodeTooOld,
		})
		// These refusals say nothing about the attempts of the first run.
		refusals := map[string]client.Code{
			"request 1": client.CodeUnavailable, "request 2": client.CodeUnavailable, "request 3": client.CodeUnavailable,
		}
		for range 2 {
			for line, command := range runAndRecordCommands(t, cluster, refusals) {
				isRenewable := line == "request 1" && !hasFixedIDs
				require.Equal(t, isRenewable, command.ID != first[line].ID, line)
				require.Equal(t, isRenewable, command.IDStore != nil, line)
			}
		}
	}
}

func TestResumedJobSendsTheRenewedIDs(t *testing.T) {
	const lineCount = 200
	cluster := newFakeCluster(t, formatLines(lineCount))
	cluster.Concurrency = 64
	var senders sync.WaitGroup
	cluster.Send = func(command client.Command, line []byte, done func(*client.Result, error)) {
		senders.Go(func() {
			command.ID[15] = 1
			assert.NoError(t, command.IDStore.ReplaceID(command.ID))
			assert.Contains(t, string(readFile(t, cluster.IDLogPath)), string(command.ID[:]))
			cluster.sendLine(command, line, done)
		})
	}
	cluster.requireCompletion(t, Counts{Rejected: lineCount})
	senders.Wait()
	cluster.Send = cluster.sendLine
	cluster.requireCompletion(t, Counts{Rejected: lineCount})
	require.NoError(t, os.Remove(cluster.ResultsPath))
	cluster.requireCompletion(t, Counts{Rejected: lineCount})
	require.NoFileExists(t, cluster.IDLogPath+redoSuffix)
}

func TestRecordThatARenewalHasTornIsRepaired(t *testing.T) {
	for writtenBytes := range recordBytes + 1 {
		cluster := newFakeCluster(t, formatLines(1))
		oldID := runAndRecordCommands(t, cluster, map[string]client.Code{"request 1": client.CodeOutcomeUnknown})["request 1"].ID
		renewed := idRecord{lineNumber: 1, lineHash: hashLine([]byte("request 1")), commandID: client.CommandID{1, 15: 1}}
		log, encoded := readFile(t, cluster.IDLogPath), renewed.appendEncoded(nil)
		copy(log[len(log)-recordBytes:], encoded[:writtenBytes])
		require.NoError(t, os.WriteFile(cluster.IDLogPath, log, 0o600))
		require.NoError(t, os.WriteFile(cluster.IDLogPath+redoSuffix, append(binary.BigEndian.AppendUint64(nil, 0), encoded...), 0o600))

		expectedID := renewed.commandID
		if writtenBytes <= 24 {
			expectedID = oldID
		}
		commands := runAndRecordCommands(t, cluster, map[string]client.Code{"request 1": client.CodeOutcomeUnknown})
		require.Equal(t, expectedID, commands["request 1"].ID, "%d bytes written", writtenBytes)
	}
}
