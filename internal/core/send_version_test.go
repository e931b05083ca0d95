package core

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/sendqueue"
	"github.com/nivara-health/quorate/internal/core/state"
)

func TestTimerFallsBackIfTheActiveVersionCannotExpandItsDeclarations(t *testing.T) {
	c := newSendingCluster(t, 0)
	c.run("timer:a/1:key:1000:add.a/1.fired", "a/1")
	c.deployChanged("v3", 3, func(manifest *wire.Manifest) {
		// The ID exceeds the limit of 256 bytes.
		const template = "{script}{script}{script}{script}{script}"
		run1 := manifest.Handlers[2]
		run1.Entities = append(run1.Entities, &wire.EntityDeclaration{EntityType: "account", IdTemplate: template + template + template + template})
	})
	c.runSendsFor(time.Second)
	require.Equal(t, "1", c.run("get:a/1:fired", "a/1", "a/2"))
	c.requireNoSends()
}

func TestFailedSendFallsBackOnTheVersionThatAcceptedIt(t *testing.T) {
	for _, partitions := range sendPlacements {
		c := newSendingCluster(t, partitions...)
		c.deployReceiver("accepting", 3)
		// The first send throttles the module, so the second one waits for the next version.
		c.run("send:a/1:receiver:burn send:a/1:receiver:burn", "a/1")
		c.run("send:b/1+c/1:receiver:panic.faulty,add.c/1.a", "a/1")
		c.deployReceiver("faulty", 4)
		c.runSendsFor(time.Second)
		c.runSendsFor(time.Second)
		require.Len(t, c.listFailedSends(), 1)
		c.deployChanged("renaming", 5, func(manifest *wire.Manifest) { manifest.Module, manifest.Handlers[4].Name = "receiver", "renamed" })
		c.runSendsFor(time.Second)
		require.Equal(t, "1", c.run("get:c/1:a", "c/1"))
		c.requireNoSends()
		c.requireReplayMatches()
	}
}

func TestUnacknowledgedSendsCountTowardTheirModulesLimit(t *testing.T) {
	c := newSendingCluster(t, 0, 1)
	submitSend := func() state.Result { return c.submit(c.newCommand("send:b/1:script:add.b/1.a", "a/1")) }
	require.NotNil(t, submitSend().Record)
	c.reopen(0)
	// Stands for other sends that leave room for one byte.
	c.partitions[0].metadata.Sends.QueuedBytes += sendqueue.MaxQueuedSendBytesForClients - 1
	require.Equal(t, wire.Code_CODE_OVERLOADED, submitSend().Code)
	c.deliverAll()
	require.Empty(t, c.partitions[0].metadata.ForwardedSends)
	require.NotNil(t, submitSend().Record)
}

func TestSendAndCallbackDoNotFallBackOnAVersionThatLacksARequiredName(t *testing.T) {
	c := newSendingCluster(t, 0)
	c.run("timer:a/1:key:1000:add.a/1.fired emit:a/1:key", "a/1")
	requireTable := func(manifest *wire.Manifest) {
		account := manifest.EntityTypes[0]
		table := account.Tables[0].CloneVT()
		table.Name = "reservations"
		account.Tables, manifest.Required = append(account.Tables, table), []string{"table account/reservations"}
	}
	c.deployChanged("v3", 3, func(manifest *wire.Manifest) {
		requireTable(manifest)
		manifest.Handlers[2].Name, manifest.Effects[0].Callback = "renamed", ""
	})
	c.reportResult(0, c.listIntents(0, true)[0], wire.EffectOutcome_EFFECT_OUTCOME_APPLIED)
	c.runSendsFor(time.Second)
	require.Equal(t, "- -", c.run("get:a/1:fired get:a/1:applied", "a/1", "a/2"))
	require.Contains(t, c.listFailedSends()[0].Failure.Message, "Module.Required")
	c.deployChanged("v4", 4, requireTable)
	c.runSendsFor(time.Second)
	require.Equal(t, "1 1", c.run("get:a/1:fired get:a/1:applied", "a/1"))
	c.requireReplayMatches()
}
