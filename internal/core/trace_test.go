package core

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/library/version"
)

var sampledTrace = &wire.TraceContext{TraceIdHigh: 1, TraceIdLow: 2, SpanId: 3, Flags: 1}

// runTracedScript runs a command that restarts, calls, emits, sets a timer and makes two sends, of which one emits and one is rejected.
// It returns the intents that were pending at the end, before their callbacks.
func runTracedScript(t *testing.T, partitions []group.ID, trace *wire.TraceContext) (*testCluster, []*wire.Intent) {
	c := newTenantCluster(t, partitions...)
	command := c.newCommand("get:c/2:b emit:a/1:k timer:a/1:t:5000:emit.a/1.late send:c/1+b/1:script:emit.c/1.k,get.a/3.b send:c/1:script:fail.c/1"+
		formatCall("inner/run1", "emit:a/1:inner"), "a/1", "b/1")
	command.Trace = trace
	require.Nil(t, c.executeAs(service, command).Record.Rejection)
	for range 4 {
		for id := range group.ID(len(c.partitions)) {
			c.reopen(id)
		}
		c.runSendsFor(5 * time.Second)
	}
	c.requireNoSends()
	var intents []*wire.Intent
	for id := range group.ID(len(c.partitions)) {
		for _, intent := range c.listIntents(id, true) {
			intents = append(intents, intent)
			c.applyResults(id, newResult(intent, outcomeApplied))
		}
	}
	c.requireReplayMatches()
	return c, intents
}

func TestCallsSendsAndCallbacksContinueATraceAndTimersEndIt(t *testing.T) {
	for _, partitions := range tenantPlacements {
		c, intents := runTracedScript(t, partitions, sampledTrace)
		countByTraceparent := map[string]int{}
		for _, intent := range intents {
			countByTraceparent[intent.Trace.FormatTraceparent()]++
		}
		require.Equal(t, map[string]int{sampledTrace.FormatTraceparent(): 3, "": 1}, countByTraceparent, partitions)

		type leafClass struct {
			kind                         audit.LeafKind
			isTraced, isSent, isRejected bool
		}
		countByClass := map[leafClass]int{}
		for _, leaf := range c.observedLeaves {
			if leaf.Kind == audit.KindCommand || leaf.Kind == audit.KindEffectResult {
				countByClass[leafClass{leaf.Kind, leaf.Trace != nil, leaf.IsSent, leaf.IsRejected}]++
			}
		}
		require.Equal(t, map[leafClass]int{
			{kind: audit.KindCommand, isTraced: true}:                                 1,
			{kind: audit.KindCommand, isTraced: true, isSent: true}:                   2, // A send, and the notice of the other's rejection.
			{kind: audit.KindCommand, isTraced: true, isSent: true, isRejected: true}: 1,
			{kind: audit.KindCommand, isSent: true}:                                   1, // The timer.
			{kind: audit.KindEffectResult, isTraced: true}:                            3,
		}, countByClass, partitions)
	}
}

func TestTraceChangesNoLeafKeyOrBody(t *testing.T) {
	for _, partitions := range tenantPlacements {
		traced, tracedIntents := runTracedScript(t, partitions, sampledTrace)
		untraced, untracedIntents := runTracedScript(t, partitions, nil)
		for index, partition := range traced.partitions {
			require.Equal(t, untraced.partitions[index].GetTree().GetRoot(), partition.GetTree().GetRoot())
		}
		for index, intent := range tracedIntents {
			intent.Trace = nil
			require.Equal(t, wire.Marshal(untracedIntents[index]), wire.Marshal(intent))
		}
	}
}

func TestRetryWithAnotherTraceIsTheSameCommand(t *testing.T) {
	c := newTenantCluster(t, 0, 1)
	command := c.newCommand("emit:a/1:k", "a/1", "b/1")
	command.Trace = sampledTrace
	receipt := wire.Marshal(c.executeAs(service, command).Record.Receipt)
	for _, command.Trace = range []*wire.TraceContext{nil, {TraceIdLow: 9, SpanId: 9}} {
		retry := c.executeAs(service, command)
		require.True(t, retry.Replayed)
		require.Equal(t, receipt, wire.Marshal(retry.Record.Receipt))
	}
	intents := c.listIntents(0, true)
	require.Len(t, intents, 1)
	require.Equal(t, sampledTrace.FormatTraceparent(), intents[0].Trace.FormatTraceparent())
}

func TestPartitionBelowProtocol4StoresNoTrace(t *testing.T) {
	c := newTestClusterAtVersion(t, version.Third, 0)
	c.deployRequirements("inner", "i1", nil)
	c.deployRequirements("script", "s1", nil)
	command := c.newCommand("emit:a/1:k", "a/1")
	command.Trace = sampledTrace
	c.applyItems(0, makeCommandItem(command))
	require.Nil(t, c.listIntents(0, true)[0].Trace)
	require.Equal(t, []state.ObservedLeaf(nil), c.observedLeaves)
}
