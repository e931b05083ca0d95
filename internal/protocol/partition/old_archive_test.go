package partition

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

// copyArchive returns a function that returns the archive to its present objects.
func (c matchedCluster) copyArchive() (rollBack func()) {
	contentByName := map[string][]byte{}
	names, err := c.store.List(c.t.Context(), "")
	require.NoError(c.t, err)
	for _, name := range names {
		contentByName[name], err = c.store.Read(c.t.Context(), name)
		require.NoError(c.t, err)
	}
	return func() {
		names, err := c.store.List(c.t.Context(), "")
		for _, name := range names {
			if content, wasCopied := contentByName[name]; wasCopied {
				err = errors.Join(err, c.store.Write(c.t.Context(), name, content))
			} else {
				err = errors.Join(err, c.store.Delete(c.t.Context(), name))
			}
		}
		require.NoError(c.t, err)
	}
}

func TestLostPaymentThatTheArchiveLacksShowsThatItMayLackResolutions(t *testing.T) {
	for _, losesArchive := range []bool{true, false} {
		c := newMatchedCluster(t)
		c.gateway.Bank.Settings.Down = true
		c.call(c.newCommand("emit:a/1:claim", "a/1"))
		c.RunFor(5 * time.Second)
		entryCount, rollBackArchive := len(c.group.log), c.copyArchive()
		if c.refusePendingIntents(); losesArchive {
			require.Equal(t, wire.Code_CODE_OK, c.resolveFirstIntent(wire.EffectAction_EFFECT_ACTION_RESOLVE_DECLINED))
		}
		c.call(c.newCommand("emit:a/2:unrelated", "a/2"))
		c.RunFor(time.Minute)
		lostKey := c.gateway.Log.Calls[len(c.gateway.Log.Calls)-1].Key
		if losesArchive {
			rollBackArchive()
		}
		c.loseHistory(entryCount)
		override := &wire.LostPaymentAcknowledgement{Keys: []string{lostKey}, Overrides: true}
		response := c.sendMatchingStep(&wire.MatchingStep{Step: &wire.MatchingStep_Acknowledge{Acknowledge: override}})
		require.Equal(t, wire.Code_CODE_OK, response.Code, response.Message)
		c.RunFor(time.Minute)
		// With a current archive, nobody has declined the intent, and it needs no review.
		require.Equal(t, map[bool]int{true: 1, false: 2}[losesArchive], c.countPayments())
		require.Equal(t, losesArchive, c.getOutbox().NeedsReviewCount == 1)
	}
}
