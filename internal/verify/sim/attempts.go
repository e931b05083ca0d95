package sim

import (
	"bytes"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/library/session"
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

// listPartitions returns the partitions of m's family and, if includesAll, of m and its provider.
func (s *simulation) listPartitions(m member, includesAll bool) []group.ID {
	partitions := s.cluster.Placement.NamedGroups
	if includesAll {
		return []group.ID{partitions[m.getFamilyID()], partitions[m.getID()], partitions[m.getProviderID()]}
	}
	return []group.ID{partitions[m.getFamilyID()]}
}

// hasKeptEpoch reports whether the partitions of listPartitions had no cold start after the rollback. Their
// majorities resumed with intact disks, so they have lost nothing and serve until they learn of a disagreement.
func (v *verifier) hasKeptEpoch(m member, includesAll bool) bool {
	return !slices.ContainsFunc(v.listPartitions(m, includesAll), func(partition group.ID) bool {
		return v.getPartitionStatus(int(partition)).Epoch != v.nemesis.rollback.epochs[partition]
	})
}

// isLedInKeptEpoch is hasKeptEpoch for the present, since a later fault can still cause a cold start. It requires
// an elected leader, so a replica that answers from an old disk before its cold start does not satisfy it.
func (w *workload) isLedInKeptEpoch(r *read) bool {
	return w.nemesis.mayHalt() && !slices.ContainsFunc(w.listPartitions(r.member, r.isSummary), func(partition group.ID) bool {
		leader, keptEpoch := w.findLeader(partition), w.nemesis.rollback.epochs[partition]
		if leader == nil || w.hasEpochEnded(session.Position{Partition: partition, Epoch: keptEpoch}) {
			return true
		}
		report, _ := leader.findReplica(partition)
		return report.Details.Epoch != keptEpoch
	})
}

func (v *verifier) isReadInKeptEpoch(r *read) bool {
	return r.wasLedInKeptEpoch || v.hasKeptEpoch(r.member, r.isSummary)
}

// verifyNoServiceBeforeHalt requires that partitions which had a cold start after the rollback showed nothing of their state.
func (v *verifier) verifyNoServiceBeforeHalt() {
	restoreTime := v.nemesis.rollback.restoreTime
	for _, r := range v.workload.reads {
		v.require(r.startTime <= restoreTime || v.isReadInKeptEpoch(r), "P4: a read succeeded between the rollback and the halt")
	}
	for _, c := range v.workload.claims {
		v.require(c.startTime <= restoreTime || !c.isExecuted || v.hasKeptEpoch(c.member, true),
			"P4: a claim was executed between the rollback and the halt")
	}
}
