package requestfile

import (
	"bytes"
	"encoding/base64"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/library/session"
)

func TestResumedJobChecksItsSavedReceipts(t *testing.T) {
	token := base64.RawURLEncoding.EncodeToString(session.Vector{{Epoch: 1, Index: 7}}.Encode())
	for code, expected := range map[client.Code]Counts{
		client.CodeTooOld: {Rejected: 3}, client.CodeSessionLost: {Rejected: 2, Failed: 1},
		client.CodeInvalidRequest: {Rejected: 2, Failed: 1}, client.CodeUnavailable: {},
	} {
		c := newFakeCluster(t, formatLines(3))
		c.requireCompletion(t, Counts{Rejected: 3})
		saved := bytes.ReplaceAll(readFile(t, c.ResultsPath), []byte(`"session_token":"`), []byte(`"session_token":"`+token))
		require.NoError(t, os.WriteFile(c.ResultsPath, saved, 0o600))
		c.Send = func(command client.Command, line []byte, done func(*client.Result, error)) {
			switch {
			case string(line) != "request 3":
				c.sendLine(command, line, done)
			case command.Session != nil && command.Session.GetToken() == token:
				done(nil, &client.Error{Code: code})
			default:
				done(nil, &client.Error{Code: client.CodeTooOld})
			}
		}
		counts, err := c.runJob(t.Context())
		require.Equal(t, code == client.CodeUnavailable, err != nil, err)
		require.Equal(t, expected, counts, code)
		earlierPaths, err := filepath.Glob(c.ResultsPath + ".before-loss-*")
		require.NoError(t, err)
		require.Len(t, earlierPaths, expected.Failed)
		require.Equal(t, saved, readFile(t, append(earlierPaths, c.ResultsPath)[0]))
	}
}
