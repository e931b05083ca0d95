package partition

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/coretest"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/verify/knownbug"
)

func (c matchedCluster) checkNoPayment() error {
	if count := c.countPayments(); count > 0 {
		return fmt.Errorf("the gateway has applied %d payments, expected 0", count)
	}
	return nil
}

// removeAppliedResolutionFromArchive resolves a new intent, and returns the archive to a copy that precedes its command.
// entryCount is the length of the log at that copy.
func (c matchedCluster) removeAppliedResolutionFromArchive() (entryCount int) {
	c.call(c.newCommand("add:a/1:a", "a/1"))
	c.RunFor(5 * time.Second)
	entryCount, rollBackArchive := len(c.group.log), c.copyArchive()
	c.emitRefusedIntent()
	require.Equal(c.t, wire.Code_CODE_OK, c.resolveFirstIntent(wire.EffectAction_EFFECT_ACTION_RESOLVE_APPLIED))
	rollBackArchive()
	return entryCount
}

func TestPauseThatAnOldArchiveLacksIsInForceAfterTheHold(t *testing.T) {
	c := newMatchedCluster(t)
	c.call(c.newCommand("add:a/1:a", "a/1"))
	c.RunFor(5 * time.Second)
	rollBackArchive := c.copyArchive()
	c.losePauseChanges(func() {
		c.pauseEffects()
		c.RunFor(5 * time.Second)
		rollBackArchive()
	})
	c.RunFor(time.Minute)
	require.False(t, c.group.getLeader().IsHoldingPayments())
	knownbug.ExpectLimit(t, "unrecorded_pause", c.checkNoPayment)
}

func TestResubmittedKeyWhoseResolutionANewArchiveLacksIsNotSent(t *testing.T) {
	c := newMatchedCluster(t)
	entryCount := c.removeAppliedResolutionFromArchive()
	c.config.HoldCauses = []config.HoldCause{config.HoldCauseNewArchive}
	c.loseHistory(entryCount)
	c.acknowledgeDecision(coretest.Gateway, "unreadable:archive")
	c.RunFor(time.Minute)
	c.releaseManualHold()
	require.NotNil(t, c.call(c.newCommand("emit:a/1:claim", "a/1")).Receipt)
	c.RunFor(10 * time.Second)
	knownbug.ExpectLimit(t, "resubmission_after_new_archive", c.checkNoPayment)
}

func TestAppliedResolutionThatAnOldArchiveLacksIsNotPaidAgain(t *testing.T) {
	c := newMatchedCluster(t)
	entryCount := c.removeAppliedResolutionFromArchive()
	c.loseHistory(entryCount)
	require.NotNil(t, c.call(c.newCommand("emit:a/1:claim", "a/1")).Receipt)
	c.RunFor(10 * time.Second)
	knownbug.ExpectLimit(t, "K2", c.checkNoPayment)
}
