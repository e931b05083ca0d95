package sandbox_test

import (
	"encoding/json"
	"fmt"
	"maps"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
	"pgregory.net/rapid"

	"github.com/nivara-health/quorate/internal/execution"
	"github.com/nivara-health/quorate/internal/sandbox"
	"github.com/nivara-health/quorate/sdk/limits"
)

var buildReference = buildOnce("testdata/reference", sandbox.Limits{})

// keyRecordingHost lists the keys that a handler reads.
type keyRecordingHost struct {
	memoryHost
	keys []string
}

func (h *keyRecordingHost) Get(entity, table, key []byte) ([]byte, bool, error) {
	h.keys = append(h.keys, string(key))
	return h.memoryHost.Get(entity, table, key)
}

// createRateRows includes rows that exceed the guest's buffer or a list's pool, and rows with an unknown field.
func createRateRows() (rows map[string][]byte, keys []string) {
	encodeText := func(length int) string {
		return string(protowire.AppendString([]byte{0x0a}, fmt.Sprint(length, strings.Repeat("t", length))))
	}
	rows, keys = map[string][]byte{}, []string{"missing", strings.Repeat("k", limits.MaxKeyBytes+1)}
	for index, value := range []string{
		"", encodeText(1), encodeText(2) + "\x10\x04", encodeText(20_000), encodeText(70_000),
		strings.Repeat("\x10\x06", 7), strings.Repeat("\x10\x08", 100), encodeText(3) + "\x18\x01",
	} {
		key := strings.Repeat("k", index)
		rows["rates:reference\x00_rows\x00"+key], keys = []byte(value), append(keys, key)
	}
	return rows, keys
}

func TestGetManyEqualsAGetOfEachKey(t *testing.T) {
	module := loadModule(t, sharedLoader, buildReference)
	in := module.newInstance(t)
	defer in.Close()
	rows, allKeys := createRateRows()
	rapid.Check(t, func(rt *rapid.T) {
		keyCount := rapid.IntRange(0, 40).Draw(rt, "keyCount")
		keys := rapid.SliceOfN(rapid.SampledFrom(allKeys[:rapid.IntRange(4, len(allKeys)).Draw(rt, "variety")]),
			keyCount, keyCount).Draw(rt, "keys")
		var hosts [2]keyRecordingHost
		for index := range hosts {
			request, err := json.Marshal(map[string]any{"keys": keys, "is_batch": index == 1})
			require.NoError(rt, err)
			invocation := module.newInvocation(t, "copy_rates", string(request))
			invocation.ReferenceAccess, invocation.AllowsPreparedInput = execution.ReferenceAccessFull, true
			hosts[index].rows = maps.Clone(rows)
			run, err := in.Run(invocation, &hosts[index])
			require.True(rt, in.Reset())
			require.NoError(rt, err)
			require.Nil(rt, run.Outcome.Rejection)
		}
		require.Equal(rt, hosts[0].keys, hosts[1].keys)
		require.Equal(rt, hosts[0].rows, hosts[1].rows)
	})
	require.True(t, in.EqualsImage())
}

func TestGetManyRejectsAMalformedRow(t *testing.T) {
	module, host := loadModule(t, sharedLoader, buildReference), newMemoryHost()
	host.rows["rates:reference\x00_rows\x00a"] = []byte("\x0a\x05")
	invocation := module.newInvocation(t, "copy_rates", `{"keys": ["b", "a"], "is_batch": true}`)
	invocation.ReferenceAccess = execution.ReferenceAccessFull
	outcome, err := module.Invoke(invocation, host)
	require.NoError(t, err)
	require.Contains(t, outcome.Rejection.GetMessage(), "does not match the row type")
}
