package partition

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

func TestLeaderLogsOnlyTheTraceOfTheRequest(t *testing.T) {
	command := &wire.Command{Id: []byte("id"), Module: "m", Handler: "h", Payload: []byte("p"), Home: "a:1", FieldPresence: []byte("f")}
	require.Equal(t, 7, command.ProtoReflect().Descriptor().Fields().Len(), "attachTrace must copy a new field")
	trace, traced := &wire.TraceContext{TraceIdHigh: 1, TraceIdLow: 2, SpanId: 3, Flags: 1}, command.CloneVT()
	traced.Trace = trace

	require.Same(t, command, attachTrace(command, nil))
	require.Equal(t, wire.Marshal(traced), wire.Marshal(attachTrace(command, trace)))
	require.Equal(t, wire.Marshal(command), wire.Marshal(attachTrace(traced, nil)))
	require.Equal(t, 31, traced.SizeVT()-command.SizeVT())
}

func TestLeaderLogsNoUnknownFieldOfACommand(t *testing.T) {
	known := &wire.Command{Module: "claims"}
	received := known.CloneVT()
	require.NoError(t, received.UnmarshalVT([]byte("\xa3\x01\xac\x01")))
	item := makeItem(&wire.Request{Operation: &wire.Request_Command{Command: received}})
	require.Equal(t, wire.Marshal(known), wire.Marshal(item.GetCommand()))
}
