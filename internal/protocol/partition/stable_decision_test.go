package partition

import (
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/coretest"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/protocol/executor"
	"github.com/nivara-health/quorate/internal/protocol/partition/request"
)

// newClusterAwaitingDecisions has one intent that needs review, and one blocked send that would emit another.
func newClusterAwaitingDecisions(t *testing.T) (_ *archivedCluster, decisionByName map[string]*wire.EffectOperation) {
	c := newArchivedCluster(t)
	c.gateway.InterceptCall = func(executor.Call) *executor.Reply { return &executor.Reply{Status: http.StatusBadRequest} }
	c.activateChangedManifest(func(manifest *wire.Manifest) { coretest.AddTargets(manifest, "receiver") })
	c.call(c.newCommand("emit:a/1:claim send:a/2:receiver:emit.a/2.claim", "a/1"))
	c.RunFor(10 * time.Second)
	intent := c.call(&wire.Request{Operation: &wire.Request_ListEffects{ListEffects: &wire.ListEffectsRequest{}}}).GetEffects().Intents[0]
	return c, map[string]*wire.EffectOperation{
		"pause":    {Action: wire.EffectAction_EFFECT_ACTION_PAUSE},
		"applied":  {Action: wire.EffectAction_EFFECT_ACTION_RESOLVE_APPLIED, Sequence: intent.Sequence, Key: intent.Key},
		"declined": {Action: wire.EffectAction_EFFECT_ACTION_RESOLVE_DECLINED, Sequence: intent.Sequence, Key: intent.Key},
		"discard":  {Action: wire.EffectAction_EFFECT_ACTION_DISCARD_SENDS, Key: "receiver/run1"},
	}
}

func (c *archivedCluster) isDecisionInForce() bool {
	status := c.group.getLeader().machine.GetStatus()
	outbox := status.Outboxes[0]
	return outbox.Paused || outbox.AppliedCount+outbox.DeclinedCount+status.Sends.GetDiscardedCount() > 0
}

func (c *archivedCluster) retryOperation(operation *wire.EffectOperation) *wire.Response {
	return c.call(&wire.Request{Operation: &wire.Request_EffectOperation{EffectOperation: operation}})
}

// loseUnarchivedEntries is a cold start with just what a restore would have.
func (c *archivedCluster) loseUnarchivedEntries() {
	c.group.rollBack(int(c.group.getLeader().leader.archiving.Archiver.GetPublishedIndex()))
	c.group.beginEpoch(2)
	c.RunFor(time.Minute)
}

func TestDecisionActsInAnArchiveOutageAndIsAcknowledgedAfterIt(t *testing.T) {
	for _, name := range []string{"pause", "applied", "declined", "discard"} {
		t.Run(name, func(t *testing.T) {
			c, decisionByName := newClusterAwaitingDecisions(t)
			decision := decisionByName[name]
			c.archiveErr = errors.New("outage")
			response := c.sendOperation(decision)
			require.Equal(t, wire.Code_CODE_OUTCOME_UNKNOWN, response.Code)
			require.Contains(t, response.Message, "the archive does not hold that yet")
			require.True(t, c.isDecisionInForce())

			for range 2 {
				require.Equal(t, wire.Code_CODE_OUTCOME_UNKNOWN, c.retryOperation(decision).Code)
				require.Contains(t, c.sendOperation(decision.CloneVT()).Message, "the archive does not hold that yet", "a repeat under a new ID")
				c.group.beginTerm(1, nil)
				c.RunFor(time.Second)
			}
			c.archiveErr = nil
			c.RunFor(10 * time.Second)
			response = c.retryOperation(decision)
			require.Equal(t, wire.Code_CODE_OK, response.Code, response.Message)
			require.True(t, response.Replayed)
		})
	}
}

func TestAcknowledgedDecisionSurvivesTheLossOfUnarchivedEntries(t *testing.T) {
	for _, name := range []string{"pause", "applied", "declined", "discard"} {
		t.Run(name, func(t *testing.T) {
			c, decisionByName := newClusterAwaitingDecisions(t)
			startUnixNanos := c.GetUnixNanos()
			require.Equal(t, wire.Code_CODE_OK, c.sendOperation(decisionByName[name]).Code)
			require.Less(t, time.Duration(c.GetUnixNanos()-startUnixNanos), 500*time.Millisecond, "the segment is written at once")
			c.loseUnarchivedEntries()
			require.True(t, c.isDecisionInForce())

			c.activateChangedManifest(func(manifest *wire.Manifest) { manifest.Module = "receiver" })
			c.RunFor(time.Minute)
			require.Equal(t, name != "discard", c.group.getLeader().machine.GetStatus().Sends.ExecutedCount > 0)
		})
	}
}

func TestRetriedDecisionSucceedsWithAnArchiveThatIsSlowerThanARequest(t *testing.T) {
	c, decisionByName := newClusterAwaitingDecisions(t)
	c.latency = 2 * request.Timeout
	codes := []wire.Code{c.sendOperation(decisionByName["pause"]).Code}
	for range 2 {
		codes = append(codes, c.retryOperation(decisionByName["pause"]).Code)
	}
	require.Equal(t, []wire.Code{wire.Code_CODE_OUTCOME_UNKNOWN, wire.Code_CODE_OUTCOME_UNKNOWN, wire.Code_CODE_OK}, codes)
}

func TestIdleLeaderLogsAChangeOfItsGateways(t *testing.T) {
	c := newArchivedCluster(t)
	c.RunFor(3 * time.Duration(c.config.DedupRetention)) // No housekeeping entry follows.
	c.config.Gateways[0].URL += "?account=second"
	c.group.beginTerm(1, nil)
	c.RunFor(10 * time.Second)
	c.loseUnarchivedEntries()
	logged, unixNanos := c.group.getLeader().machine.GetGatewayConfigs()
	require.Equal(t, config.EncodeGateways(c.config.Gateways), logged)
	require.Less(t, unixNanos, c.GetUnixNanos()-int64(time.Minute))
}
