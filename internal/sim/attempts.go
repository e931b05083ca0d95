package sim

import (
	"bytes"
	"slices"

	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/wire"
)

// attemptKey is all that an outcome says about the attempt that it ends.
type attemptKey struct {
	home   uint32
	number uint64
}

// verifyAttemptNumbers requires that no home ever gives one number to two commands, also across a rollback.
// The exception is an attempt that was stamped before the disks were copied: an old disk can hold an uncommitted log tail that the
// lost history had replaced. The cold start commits it under the old numbers, and the channels' hashes then differ.
func (v *verifier) verifyAttemptNumbers(payload []byte) {
	peerMessage := &corepb.PeerMessage{}
	v.require(peerMessage.UnmarshalVTUnsafe(payload) == nil, "a partition sent a malformed message")
	for _, encoded := range peerMessage.ChannelBatch.GetMessages() {
		message := &corepb.ChannelMessage{}
		v.require(message.UnmarshalVTUnsafe(encoded) == nil, "a partition sent a malformed channel message")
		v.calls.verifyPinnedVersions(peerMessage.ChannelBatch.Sender, message)
		if attempt := message.GetPrepare(); attempt != nil && attempt.Route[0] == peerMessage.ChannelBatch.Sender {
			key, command := attemptKey{attempt.Route[0], attempt.Number}, wire.Marshal(attempt.Command)
			earlier, isUsed := v.attemptCommands[key]
			rollback := v.nemesis.rollback
			mayBeInOldTail := rollback.restoreTime != 0 && v.mode != ModeRestore &&
				attempt.UnixNanos <= v.GetUnixNanos()-int64(v.GetElapsed()-rollback.lastBackupTime-maxClockError)
			v.require(!isUsed || mayBeInOldTail || bytes.Equal(earlier, command), "P4: partition %d gave attempt number %d to two commands", key.home, key.number)
			v.attemptCommands[key] = command
		}
	}
}

// verifyNoServiceBeforeHalt requires that partitions which disagree after the rollback showed nothing of their state.
// One whose majority resumed with intact disks has lost nothing, and serves until it learns of the disagreement.
func (v *verifier) verifyNoServiceBeforeHalt() {
	rollback := v.nemesis.rollback
	hadColdStart := func(name string) bool {
		partition := v.cluster.Placement.NamedGroups[name]
		return v.getPartitionStatus(int(partition)).Epoch != rollback.epochs[partition]
	}
	touchesColdStart := func(m member) bool {
		return slices.ContainsFunc([]string{m.getID(), m.getFamilyID(), m.getProviderID()}, hadColdStart)
	}
	for _, r := range v.workload.reads {
		if r.startTime <= rollback.restoreTime {
			continue
		}
		v.require(!hadColdStart(r.member.getFamilyID()) && (!r.isSummary || !touchesColdStart(r.member)),
			"P4: a read succeeded between the rollback and the halt")
		expected := computeSummary(r.member, v.workload.claims, func(c *claim) bool {
			return c.receipt != nil && c.firstReceiptTime < r.startTime && (!r.isSessionRead || slices.Contains(r.sessionClaims, c))
		})
		v.require(r.isAtMost(expected, r.summary), "P5: a partition that kept its epoch returned %+v, expected at least %+v", r.summary, expected)
	}
	for _, c := range v.workload.claims {
		v.require(c.startTime <= rollback.restoreTime || !c.isExecuted || !touchesColdStart(c.member),
			"P4: a claim was executed between the rollback and the halt")
	}
}
