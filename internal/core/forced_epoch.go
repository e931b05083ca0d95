package core

// An epoch that begins on a state of protocol 1 is stored and audited as not forced, although the cluster may have a later
// protocol that the surviving replica had not logged. Its payments must be held too. The fact is kept among the ledger's
// keys, which no digest covers, and no entry depends on it. Replicas of earlier builds, and replays, therefore agree.

import (
	"encoding/binary"
	"slices"

	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/kv"
)

func makeForcedEpochKey(epochID uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{kv.LedgerPrefix, ledgerForcedPrefix}, epochID)
}

func (l *Lineage) markEpochForced(epochID uint64) {
	l.store.Set(makeForcedEpochKey(epochID), []byte{1})
	l.forcedEpochIDs = append(l.forcedEpochIDs, epochID)
}

func (l *Lineage) loadForcedEpochs() {
	for _, epoch := range l.epochs {
		if !epoch.Genesis && l.store.Get(makeForcedEpochKey(epoch.Id)) != nil {
			l.forcedEpochIDs = append(l.forcedEpochIDs, epoch.Id)
		}
	}
}

// isForced must not decide what an entry does.
func (l *Lineage) isForced(epoch *corepb.Epoch) bool {
	return epoch.Forced || slices.Contains(l.forcedEpochIDs, epoch.Id)
}
