package main

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzParseCPUList(f *testing.F) {
	f.Add("0-3,8")
	f.Fuzz(func(t *testing.T, list string) {
		cpus, _ := parseCPUList(list)
		for _, cpu := range cpus {
			if cpu < 0 || cpu > maxCPUNumber {
				t.Fatalf("CPU %d is out of range", cpu)
			}
		}
	})
}

func FuzzParseLineWithID(f *testing.F) {
	f.Add([]byte(`{"command_id": "01a2ce8b-ee31-7000-bb36-84356723b3a8", "request": {"a": 1}}`))
	f.Fuzz(func(t *testing.T, line []byte) {
		if id, request, err := parseLineWithID(line); err == nil {
			require.False(t, id.IsZero())
			require.True(t, json.Valid(line) && json.Valid(request))
		}
	})
}
