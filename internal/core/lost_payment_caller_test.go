package core

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/coretest"
	"github.com/nivara-health/quorate/internal/library/version"
)

// runLostPaymentScript runs script in the lost-payment handler, on the entity a/1.
func (c *testCluster) runLostPaymentScript(script string) {
	require.Equal(c.t, wire.Code_CODE_OK, c.applyMatchingStep(&wire.MatchingStep{Step: &wire.MatchingStep_Deliver{Deliver: &wire.LostPaymentDelivery{
		Key: "K", Module: "script", Effect: "payout", Request: c.newCommand(script, "a/1").Payload,
	}}}))
}

func TestRequiredRoleAppliesToTheSendsOfALostPaymentHandler(t *testing.T) {
	for _, protocolVersion := range []uint32{version.Fourth, version.Fifth} {
		c := newTestClusterAtVersion(t, protocolVersion, 0)
		deployVersion := func(name string, requiredRoles ...string) {
			c.deployArtifact(c.buildArtifact(name, func(manifest *wire.Manifest) {
				coretest.AddTargets(manifest, "script")
				addLostPaymentHandler(manifest)
				manifest.Handlers[2].RequiredRoles = requiredRoles
			}))
		}
		deliverPayment := func() string {
			c.runLostPaymentScript("add:a/1:booked send:a/2:script:add.a/2.sent")
			c.runSendsFor(time.Second)
			return c.runAs(operator, "get:a/1:booked get:a/2:sent", "a/1", "a/2")
		}
		deployVersion("guarded", "script:approver")
		c.advanceManualHold(coretest.Gateway, wire.ManualHoldStage_MANUAL_HOLD_STAGE_RELEASING)
		require.Equal(t, map[uint32]string{version.Fourth: "1 1", version.Fifth: "- -"}[protocolVersion], deliverPayment())

		// The refused run has booked nothing, so the payment is delivered again.
		deployVersion("unguarded")
		require.Equal(t, "1 1", deliverPayment())
		c.requireReplayMatches()
	}
}

func TestUpdatesOfALostPaymentInheritItsCaller(t *testing.T) {
	c := newLosingCluster(t)
	c.bookLostPayment("paid")
	c.reopen(0)
	require.Equal(t, wire.LostPaymentCaller, wire.Caller(c.getPayment().Intent.Caller))
}

// A returned rejection would be final, and so end a timer that ran until the finalization.
func TestTimerWithoutACallerIsRetriedIfItsCalleeRequiresARole(t *testing.T) {
	c := newTestClusterAtVersion(t, version.Third, 0)
	c.deployRequirements("inner", "i1", nil)
	c.deployRequirements("script", "s1", nil)
	call := strings.TrimSpace(formatCall("inner/run1", "add:a/1:a"))
	c.run("timer:a/1:t:5000:"+strings.ReplaceAll(call, ":", "."), "a/1")
	c.protocolVersion = version.Fifth
	c.deployRequirements("inner", "i2", requireApprover)
	c.runSendsFor(6 * time.Second)
	require.Len(t, c.listFailedSends(), 1)

	c.deployRequirements("inner", "i3", nil)
	c.runSendsFor(time.Minute)
	require.Equal(t, "1", c.runAs(operator, "get:a/1:a", "a/1"))
	c.requireReplayMatches()
}

// The handler has committed and the hold can end, so nothing would repeat a send that a returned rejection has ended.
func TestSendOfALostPaymentIsRetriedIfItsCalleeRequiresARole(t *testing.T) {
	c := newTestCluster(t, 0)
	c.deployRequirements("inner", "i1", requireApprover)
	c.deployArtifact(c.buildArtifact("s1", func(manifest *wire.Manifest) {
		coretest.AddTargets(manifest, "script")
		coretest.AddImports(manifest, "inner")
		addLostPaymentHandler(manifest)
	}))
	c.advanceManualHold(coretest.Gateway, wire.ManualHoldStage_MANUAL_HOLD_STAGE_RELEASING)
	call := strings.TrimSpace(formatCall("inner/run1", "add:a/1:a"))
	c.runLostPaymentScript("send:a/1:script:" + strings.ReplaceAll(call, ":", "."))
	c.runSendsFor(time.Second)
	require.Len(t, c.listFailedSends(), 1)

	c.deployRequirements("inner", "i2", nil)
	c.runSendsFor(time.Minute)
	require.Equal(t, "1", c.runAs(operator, "get:a/1:a", "a/1"))
	c.requireReplayMatches()
}

// The timer is set below protocol 4, and sends to a handler that requires a role when it fires.
func TestRequiredRoleAppliesToWorkWithoutACaller(t *testing.T) {
	for protocolVersion, expected := range map[uint32]string{version.Fourth: "1", version.Fifth: "-"} {
		c := newTestClusterAtVersion(t, version.Third, 0)
		deployVersion := func(name string, requiredRoles ...string) {
			c.deployArtifact(c.buildArtifact(name, func(manifest *wire.Manifest) {
				coretest.AddTargets(manifest, "script")
				manifest.Handlers[4].RequiredRoles = requiredRoles
			}))
		}
		deployVersion("first")
		c.run("timer:a/1:t:5000:add.a/1.fired,send.a/2+a/3.script.echo", "a/1")
		c.protocolVersion = protocolVersion
		deployVersion("guarded", "script:approver")
		c.runSendsFor(6 * time.Second)
		readRows := func() string { return c.runAs(operator, "get:a/1:fired", "a/1") }
		require.Equal(t, expected, readRows())

		// The timer is retried, so a version without the requirement runs it.
		deployVersion("unguarded")
		c.runSendsFor(time.Minute)
		require.Equal(t, "1", readRows())
		c.requireReplayMatches()
	}
}
