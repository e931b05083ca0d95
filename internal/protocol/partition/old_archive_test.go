package partition

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/verify/knownbug"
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

func TestOldArchiveLacksADecline(t *testing.T) {
	for _, hasLostPayment := range []bool{true, false} {
		c := newMatchedCluster(t)
		c.gateway.Bank.Settings.Down = true
		c.call(c.newCommand("emit:a/1:claim", "a/1"))
		c.RunFor(5 * time.Second)
		entryCount, rollBackArchive := len(c.group.log), c.copyArchive()
		c.refusePendingIntents()
		require.Equal(t, wire.Code_CODE_OK, c.resolveFirstIntent(wire.EffectAction_EFFECT_ACTION_RESOLVE_DECLINED))
		if hasLostPayment {
			c.call(c.newCommand("emit:a/2:unrelated", "a/2"))
			c.RunFor(time.Minute)
		}
		rollBackArchive()
		if c.loseHistory(entryCount); !hasLostPayment {
			knownbug.ExpectLimit(t, "K2", c.checkNoPayment)
			continue
		}
		c.releaseManualHold()
		require.Equal(t, 1, c.countPayments())
		require.EqualValues(t, 1, c.getOutbox().NeedsReviewCount)
	}
}
