package partition

import (
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/coretest"
	"github.com/nivara-health/quorate/internal/library/catalog"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/protocol/executor"
	"github.com/nivara-health/quorate/internal/protocol/matching"
	"github.com/nivara-health/quorate/internal/verify/gatewaystub"
)

// matchedCluster is an archivedCluster with a gateway that lists and looks up its payments, and a Matcher.
type matchedCluster struct{ *archivedCluster }

func newMatchedCluster(t *testing.T) matchedCluster {
	c := matchedCluster{newArchivedCluster(t)}
	c.config.Gateways[0].ListURL, c.config.Gateways[0].LookupURL = "simulated", "simulated"
	c.startMatcher()
	return c
}

func (c matchedCluster) startMatcher() *matching.Matcher { return c.startMatcherOn(c) }

func (c matchedCluster) startMatcherOn(cluster matching.Cluster) *matching.Matcher {
	return c.startMatcherOf(cluster, []group.ID{0})
}

func (c matchedCluster) startMatcherOf(cluster matching.Cluster, ledPartitions []group.ID) *matching.Matcher {
	matcher := matching.New(matching.Config{
		Cluster: cluster, ClusterConfig: c.config, Loop: c.NewProcess().NewLoop("matching"), Client: c.gateway, Archive: c.archive,
		ListHoldingPartitions: func() []group.ID { return ledPartitions }, Logger: slog.New(slog.DiscardHandler),
	})
	matcher.Start()
	return matcher
}

func (c matchedCluster) createStatement(payments ...string) *matching.Statement {
	statement, err := matching.ParseStatement(fmt.Appendf(nil, `{"since": "2000-01-01T00:00:00Z", "until": %q, "payment_count": %d, "payments": [%s]}`,
		time.Unix(0, c.GetUnixNanos()).Format(time.RFC3339), len(payments), strings.Join(payments, ",")))
	require.NoError(c.t, err)
	return statement
}

func (c matchedCluster) supplyStatement(matcher *matching.Matcher, gateway string, payments ...string) {
	matcher.SupplyStatement(gateway, c.createStatement(payments...), func(err error) { require.NoError(c.t, err) })
	c.RunFor(5 * time.Second)
}

func (c matchedCluster) Handle(request *wire.Request, respond func(*wire.Response)) {
	c.groups[request.Group].getLeader().Handle(request, respond)
}

// GetCatalog has the staged versions, of which none is active.
func (c matchedCluster) GetCatalog() *catalog.Catalog {
	source := &wire.Catalog{}
	for _, staged := range c.groups[0].getLeader().machine.GetModules().ListStagedVersions() {
		source.Modules = append(source.Modules, &wire.CatalogModule{Name: staged.Manifest.Module, Versions: []*wire.ModuleVersion{staged}})
	}
	compiled, err := catalog.Compile(source)
	require.NoError(c.t, err)
	return compiled
}

func (c matchedCluster) getOutbox() *wire.OutboxState {
	return c.group.getLeader().machine.GetOutboxes().CopyOutboxes()[0]
}

func (c matchedCluster) countPayments() (count int) {
	for _, call := range c.gateway.Log.Calls {
		if call.Outcome == gatewaystub.OutcomeApplied {
			count++
		}
	}
	return count
}

// emitRefusedIntent returns a count of entries after which the intent is pending. It needs review afterwards.
func (c matchedCluster) emitRefusedIntent() (entryCount int) {
	c.gateway.Bank.Settings.Down = true
	c.call(c.newCommand("emit:a/1:claim", "a/1"))
	c.waitUntilStable()
	c.RunFor(time.Second)
	entryCount = len(c.group.log)
	c.refusePendingIntents()
	return entryCount
}

// refusePendingIntents ends an outage of the gateway, which then answers the pending intents with status 400.
func (c matchedCluster) refusePendingIntents() {
	c.gateway.Bank.Settings.Down = false
	c.gateway.InterceptCall = func(call executor.Call) *executor.Reply {
		if call.IsLookup {
			return nil
		}
		return &executor.Reply{Status: http.StatusBadRequest}
	}
	c.RunFor(10 * time.Second)
	c.gateway.InterceptCall = nil
}

func (c matchedCluster) resolveFirstIntent(action wire.EffectAction) wire.Code {
	return c.sendOperation(&wire.EffectOperation{Action: action, Sequence: 1, Key: c.gateway.Log.Calls[0].Key}).Code
}

func (c matchedCluster) loseHistory(keptEntryCount int) {
	c.group.rollBack(keptEntryCount)
	c.group.beginEpoch(2)
	c.RunFor(time.Minute)
}

func (c matchedCluster) scanForMatching(gateway string, kind wire.MatchingScanKind) *wire.MatchingPage {
	return c.group.getLeader().machine.GetLostHistory().ScanForMatching(gateway, &wire.MatchingScan{Kind: kind})
}

func (c matchedCluster) listLostPayments(gateway string) []*wire.LostPayment {
	return c.scanForMatching(gateway, wire.MatchingScanKind_MATCHING_SCAN_KIND_LOST_PAYMENTS).LostPayments
}

// callMatcher returns the result of an operator's request to a node that leads no partition.
func (c matchedCluster) callMatcher(gateway string, request func(*matching.Matcher, string, func(error))) error {
	result := errors.New("no answer")
	request(c.startMatcherOf(c, nil), gateway, func(err error) { result = err })
	c.RunFor(10 * time.Second)
	return result
}

// releaseManualHold also acknowledges the open lost payments as booked.
func (c matchedCluster) releaseManualHold() {
	c.t.Helper()
	require.True(c.t, c.group.getLeader().IsHoldingPayments())
	for _, gateway := range c.config.Gateways {
		require.NoError(c.t, c.callMatcher(gateway.Name, (*matching.Matcher).ReleaseManualHold))
		acknowledgement := &wire.LostPaymentAcknowledgement{Overrides: true}
		for _, record := range c.listLostPayments(gateway.Name) {
			acknowledgement.Keys = append(acknowledgement.Keys, record.Key)
		}
		response := c.sendOperation(&wire.EffectOperation{
			Action: wire.EffectAction_EFFECT_ACTION_MATCH, Gateway: gateway.Name,
			Matching: &wire.MatchingStep{Step: &wire.MatchingStep_Acknowledge{Acknowledge: acknowledgement}},
		})
		require.Equal(c.t, wire.Code_CODE_OK, response.Code, response.Message)
	}
	c.RunFor(20 * time.Second)
	require.False(c.t, c.group.getLeader().IsHoldingPayments())
}

func TestIntentResolvedInLostHistoryIsSentOnlyByAnOperator(t *testing.T) {
	for _, action := range []wire.EffectAction{wire.EffectAction_EFFECT_ACTION_RESOLVE_DECLINED, wire.EffectAction_EFFECT_ACTION_RESOLVE_APPLIED} {
		for _, losesCommand := range []bool{false, true} {
			c := newMatchedCluster(t)
			initialCount := len(c.group.log)
			pendingCount := c.emitRefusedIntent()
			require.Equal(t, wire.Code_CODE_OK, c.resolveFirstIntent(action))
			if losesCommand {
				c.loseHistory(initialCount)
				c.releaseManualHold()
				c.operateOutbox(wire.EffectAction_EFFECT_ACTION_END_RECONCILIATION)
				c.call(c.newCommand("emit:a/1:claim", "a/1"))
			} else {
				c.loseHistory(pendingCount)
				c.releaseManualHold()
			}
			c.call(c.newCommand("emit:a/1:other", "a/1"))
			c.waitUntilStable()
			c.RunFor(time.Second)
			require.Equal(t, 1, c.countPayments())
			require.EqualValues(t, 1, c.getOutbox().NeedsReviewCount)

			require.Equal(t, wire.Code_CODE_OK, c.resolveFirstIntent(wire.EffectAction_EFFECT_ACTION_RESEND))
			c.waitUntilStable()
			c.RunFor(time.Second)
			require.Equal(t, 2, c.countPayments())
		}
	}
}

func TestLostKeyIsLookedUpAfterTheReconciliationHasEnded(t *testing.T) {
	c := newMatchedCluster(t)
	c.gateway.Bank.Settings.KeyRetentionMilliseconds = 30_000
	c.loseAPayment(5 * time.Second)
	c.RunFor(time.Minute)
	c.releaseManualHold()
	require.Equal(t, wire.Code_CODE_OK, c.operateOutbox(wire.EffectAction_EFFECT_ACTION_END_RECONCILIATION).Code)
	c.call(c.newCommand("emit:a/1:lost", "a/1"))
	c.waitUntilStable()
	c.RunFor(time.Second)
	require.EqualValues(t, 1, c.getOutbox().AppliedCount)
	require.Equal(t, 1, c.countPayments())
}

func TestColdStartOfOnePartitionHoldsThePaymentsOfItsPeers(t *testing.T) {
	c := matchedCluster{&archivedCluster{testCluster: newTestCluster(t, 1, 2, 1)}}
	matcher := c.startMatcher()
	for epochID := uint64(2); epochID <= 3; epochID++ {
		paymentCount := c.countPayments()
		c.groups[1].beginEpoch(epochID)
		c.RunFor(5 * time.Second)
		require.NotNil(t, c.call(c.newCommand("emit:a/1:$time", "a/1")).Receipt)
		c.RunFor(time.Minute)
		require.Equal(t, paymentCount, c.countPayments())
		c.supplyStatement(matcher, coretest.Gateway)
		require.Equal(t, paymentCount+1, c.countPayments())
	}
}

func TestKeyThatLostHistoryPaidAtAnotherGatewayIsNotSent(t *testing.T) {
	c := matchedCluster{newArchivedCluster(t)}
	c.config.Gateways = append(c.config.Gateways, config.Gateway{Name: "second"})
	matcher := c.startMatcher()
	c.loseHistory(len(c.group.log))
	c.call(c.newCommand("emit:a/1:claim", "a/1"))
	scan := &wire.MatchingScan{Kind: wire.MatchingScanKind_MATCHING_SCAN_KIND_INTENTS}
	intent := c.group.getLeader().machine.GetLostHistory().ScanForMatching(coretest.Gateway, scan).Intents[0]
	c.supplyStatement(matcher, "second", formatPayment(intent.Key, intent.Body))
	c.supplyStatement(matcher, coretest.Gateway)
	require.Zero(t, c.countPayments())
	c.releaseManualHold()
	require.Zero(t, c.countPayments())
	require.EqualValues(t, 1, c.getOutbox().NeedsReviewCount)
}
