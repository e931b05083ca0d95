package core

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/verify/knownbug"
)

// The paying run does not access the owner, which is below the floor already.
func TestDependentStaysWhileAPaymentFromBeforeItsOwnersDeletionIsUnfinished(t *testing.T) {
	for _, testCase := range []struct {
		action, entityID string
		partition        group.ID
		// deciderIDs, if set, puts the run on a partition with a higher floor.
		deciderIDs []string
	}{
		{action: "a/2", entityID: "a/2"},
		{action: "?a/2", entityID: "a/2"},
		{action: "b/1", entityID: "b/1", partition: 1},
		{action: "?b/1", entityID: "b/1", partition: 1},
		{action: "a/2", entityID: "a/2", deciderIDs: []string{"b/1"}},
	} {
		c := newExpiringCluster(t)
		c.putRow("a/1", "claim", oldUnixSeconds, testCase.action)
		c.setRetention(rowRetention, 0)
		c.setRetention(rowRetention/2, 1)
		// The row's own time is far ahead, as if its table had no time field.
		script := fmt.Sprintf("date:%s:claim:%d emit:%[1]s:appeal", testCase.entityID, 2*startUnixSeconds)
		c.run(script, append([]string{testCase.entityID}, testCase.deciderIDs...)...)
		hasRowLater := func() bool {
			c.runPass(0)
			c.deliverAll()
			c.runPass(1)
			return c.hasRow(testCase.entityID, "claim")
		}
		require.True(t, hasRowLater(), "%+v", testCase)
		require.False(t, c.hasRow("a/1", "claim"), "%+v", testCase)
		c.reportResult(testCase.partition, c.listIntents(testCase.partition, true)[0], wire.EffectOutcome_EFFECT_OUTCOME_APPLIED)
		require.False(t, hasRowLater(), "%+v", testCase)
		c.requireNoMarks()
		c.requireReplayMatches()
	}
}

func TestCheckedDependentOfAReusedIDLastsAsLongAsItsNewOwner(t *testing.T) {
	c := newExpiringCluster(t)
	putDependent := fmt.Sprintf("date:b/1:claim:%d", 2*startUnixSeconds)
	c.putRow("a/1", "claim", oldUnixSeconds, "?b/1")
	c.run(putDependent+" put:b/1:keep:1", "b/1")
	c.setRetention(rowRetention, 0, 1)
	c.runPass(0)
	c.deliverAll()
	require.False(t, c.hasRow("a/1", "claim"))
	require.True(t, c.hasRow("b/1", "claim"))

	c.putRow("a/1", "claim", startUnixSeconds, "?b/1")
	c.run(putDependent+" delete:b/1:keep", "b/1")
	c.runPass(1)
	require.True(t, c.hasRow("a/1", "claim"))
	knownbug.ExpectFailure(t, "reused_id_inherits_dependent_mark", func() error {
		if !c.hasRow("b/1", "claim") {
			return errors.New("the dependent is deleted, although its owner is above the floor")
		}
		return nil
	})
}
