package partition

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/coretest"
	"github.com/nivara-health/quorate/internal/core/expiry"
	"github.com/nivara-health/quorate/internal/library/version"
	"github.com/nivara-health/quorate/internal/protocol/matching"
)

// scanRecorder counts the scans of a Matcher by kind.
type scanRecorder struct {
	matchedCluster
	counts map[wire.MatchingScanKind]int
}

func (r scanRecorder) Handle(request *wire.Request, respond func(*wire.Response)) {
	if scan := request.GetListEffects().GetScan(); scan != nil {
		r.counts[scan.Kind]++
	}
	r.matchedCluster.Handle(request, respond)
}

// newExpiringCluster has no Matcher.
func newExpiringCluster(t *testing.T) matchedCluster {
	c := matchedCluster{newArchivedCluster(t)}
	c.config.Gateways[0].ListURL, c.config.Gateways[0].LookupURL = "simulated", "simulated"
	artifact := coretest.NewExpiringArtifact(1)
	codeHash := execution.ComputeCodeHash(artifact)
	c.call(&wire.Request{Operation: &wire.Request_StageModule{StageModule: &wire.StageModule{CompressedArtifact: execution.CompressArtifact(artifact), CodeHash: codeHash[:]}}})
	c.call(&wire.Request{Operation: &wire.Request_ActivateModule{ActivateModule: &wire.ActivateModule{CodeHash: codeHash[:], ControlEpoch: 2}}})
	return c
}

func (c matchedCluster) setRowRetention(retention time.Duration) {
	response := c.sendOperation(coretest.NewExpirySetting(int64(retention), math.MaxInt64))
	require.Equal(c.t, wire.Code_CODE_OK, response.Code, response.Message)
}

func (c matchedCluster) getExpiry() *wire.ExpiryStatus {
	return c.group.getLeader().machine.GetStatus().Expiries[0]
}

// payAndExpire returns the statement's line of a payment whose key has expired.
func (c matchedCluster) payAndExpire() string {
	yesterday := time.Unix(0, c.GetUnixNanos()).UTC().Truncate(24*time.Hour).AddDate(0, 0, -1)
	c.sendOperation(coretest.NewExpirySetting(int64(time.Minute), yesterday.UnixNano()))
	c.call(c.newCommand("emit:a/1:claim/"+yesterday.Format(time.DateOnly), "a/1"))
	c.setRowRetention(time.Minute)
	c.RunFor(time.Duration(expiry.KeyGraceNanos) + 2*time.Minute)
	require.Equal(c.t, 1, c.countPayments())
	require.EqualValues(c.t, 1, c.getExpiry().ExpiredKeyCount)
	return formatPayment(c.gateway.Log.Calls[0].Key, []byte("{}"))
}

func TestIdleLeaderExpiresRowsExceptDuringAPaymentHold(t *testing.T) {
	c := newExpiringCluster(t)
	putRow := func() { c.call(c.newCommand(fmt.Sprintf("date:a/1:row:%d", c.GetUnixNanos()/1e9), "a/1")) }
	c.setRowRetention(20 * time.Second)
	putRow()
	c.RunFor(15 * time.Second)
	require.Zero(t, c.getExpiry().ExpiredRowCount)
	c.RunFor(15 * time.Second)
	require.EqualValues(t, 1, c.getExpiry().ExpiredRowCount)

	putRow()
	c.loseHistory(len(c.group.log))
	require.True(t, c.group.getLeader().IsHoldingPayments())
	require.EqualValues(t, 1, c.getExpiry().ExpiredRowCount)
	c.startMatcher()
	c.RunFor(time.Minute)
	require.EqualValues(t, 2, c.getExpiry().ExpiredRowCount)
}

func TestNoPassRunsUntilTheUpgradeIsFinalized(t *testing.T) {
	c := newTestClusterAtVersion(t, 1, 1, 3, version.Fifth)
	leader, artifact := c.groups[0].getLeader(), coretest.NewExpiringArtifact(1)
	codeHash, setting := execution.ComputeCodeHash(artifact), coretest.NewExpirySetting(int64(time.Second), math.MaxInt64)
	setting.OperationId = coretest.MakeID(c.GetUnixNanos(), 1000)
	leader.call(&wire.Request{Operation: &wire.Request_StageModule{StageModule: &wire.StageModule{CompressedArtifact: execution.CompressArtifact(artifact), CodeHash: codeHash[:]}}})
	leader.call(&wire.Request{Operation: &wire.Request_ActivateModule{ActivateModule: &wire.ActivateModule{CodeHash: codeHash[:], ControlEpoch: 2}}})
	leader.call(&wire.Request{Operation: &wire.Request_EffectOperation{EffectOperation: setting}})
	c.RunFor(5 * time.Second)
	require.Zero(t, leader.machine.GetStatus().Expiries[0].StepCount)
	c.protocolVersion = version.Sixth
	c.RunFor(5 * time.Second)
	require.NotZero(t, leader.machine.GetStatus().Expiries[0].PassCount)
}

func TestHoldReadsNoRowsUnlessAKeyIsMissing(t *testing.T) {
	for _, hasLoss := range []bool{false, true} {
		c := scanRecorder{newExpiringCluster(t), map[wire.MatchingScanKind]int{}}
		c.startMatcherOn(c)
		if hasLoss {
			c.loseAPayment(5 * time.Second)
			c.RunFor(time.Minute)
			require.Len(t, c.listLostPayments(coretest.Gateway), 1)
		} else {
			c.call(c.newCommand("emit:a/1:settled", "a/1"))
			c.RunFor(10 * time.Second)
			require.EqualValues(t, 1, c.getOutbox().AppliedCount)
			c.loseHistory(len(c.group.log))
		}
		require.Equal(t, hasLoss, c.group.getLeader().IsHoldingPayments())
		require.Equal(t, hasLoss, c.counts[wire.MatchingScanKind_MATCHING_SCAN_KIND_KEYS] > 0)
	}
}

func TestStatementThatCoversExpiredKeysIsRefused(t *testing.T) {
	c := newExpiringCluster(t)
	payment := c.payAndExpire()
	c.loseHistory(len(c.group.log))
	err := c.callMatcher(coretest.Gateway, func(matcher *matching.Matcher, gateway string, done func(error)) {
		matcher.SupplyStatement(gateway, c.createStatement(payment), done)
	})
	require.ErrorContains(t, err, "may have payments whose keys have expired")

	c.startMatcher()
	c.RunFor(time.Minute)
	require.False(t, c.group.getLeader().IsHoldingPayments())
	require.Empty(t, c.listLostPayments(coretest.Gateway))
}

func TestLostRetentionKeepsTheHoldUntilItIsRepeated(t *testing.T) {
	c := newExpiringCluster(t)
	c.startMatcher()
	c.setRowRetention(time.Hour)
	keptCount := len(c.group.log)
	c.setRowRetention(0)
	c.loseHistory(keptCount)
	require.NoError(t, c.callMatcher(coretest.Gateway, (*matching.Matcher).ReleaseManualHold))
	c.RunFor(time.Minute)
	require.True(t, c.group.getLeader().IsHoldingPayments())
	require.Contains(t, c.listLostPayments(coretest.Gateway)[0].Detail, "quorate expiry set")
	c.setRowRetention(0)
	c.RunFor(time.Minute)
	require.False(t, c.group.getLeader().IsHoldingPayments())
}

// The node hosts 64 replicas. Time is simulated.
func TestOnlyThePartitionsThatExpireRowsDivideTheSteps(t *testing.T) {
	const rowCount, rowsPerCommand = 16_000, 500
	for activeCount, expectedRate := range map[group.ID]float64{1: 12_800, 8: 1_600} {
		c := newExpiringCluster(t)
		leader := c.group.getLeader()
		leader.config.CountReplicas = func() int { return 64 }
		leader.leader.createStepProposers()
		for commandIndex := range rowCount / rowsPerCommand {
			var script strings.Builder
			for index := range rowsPerCommand {
				fmt.Fprintf(&script, "date:a/%d:%d:1 ", commandIndex, index)
			}
			c.call(c.newCommand(script.String(), fmt.Sprint("a/", commandIndex)))
		}
		c.RunFor(5 * time.Second)
		c.setRowRetention(time.Hour)
		c.RunUntil(5*time.Second, func() bool { return c.getExpiry().ExpiredRowCount > 0 })
		for id := group.ID(1); id < 64; id++ {
			leader.config.ExpiryActivity.RecordStep(id, id < activeCount, leader.loop.GetElapsed())
		}
		c.RunFor(time.Second)
		require.InEpsilon(t, expectedRate, c.getExpiry().ExpiredRowCount, 0.1)
		c.RunFor(6 * time.Second)
		require.EqualValues(t, rowCount, c.getExpiry().ExpiredRowCount, "the other passes have stopped")
	}
}
