package sim

// The invariant of output commit: a cut that lacks a sent intent or an acknowledged decision has a cause for a
// manual hold, and only an operator's choice to discard history, or an earlier protocol, gives it one.
//
// The sends are recorded as they leave a node, and the cut is what package backup
// computes from the archive's objects. No position that a node has published is used.

import (
	"bytes"
	"encoding/json"
	"errors"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core"
	"github.com/nivara-health/quorate/internal/library/version"
	"github.com/nivara-health/quorate/internal/process/backup"
	"github.com/nivara-health/quorate/internal/process/ledger"
	"github.com/nivara-health/quorate/internal/protocol/executor"
)

const (
	// A probe replays the whole archive, so only probeShare of the writes that follow
	// an output get one, and at most maxProbeCount between two losses of history.
	probeShare    = 0.15
	maxProbeCount = 3

	counterCutProbed        = "outcome.cut_probed"
	counterSendRestorable   = "outcome.send_restorable"
	counterDecisionRestored = "outcome.decision_restored"
	counterOutputBeyondCut  = "outcome.output_beyond_held_cut"
)

// outputHistory holds what has left the cluster since an operator last released a manual hold.
type outputHistory struct {
	*simulation
	// initialBackup precedes every intent, so a probe finds intents only in the archive. It is nil without hasProcedures.
	initialBackup    *storedBackup
	sentKeys         []string
	decisionReceipts []*wire.Receipt
	hasNewOutput     bool
	probeCount       int
}

func (h *outputHistory) recordSend(call executor.Call) {
	if h.hasNewOutput = true; call.ReceiveLines == nil {
		h.sentKeys = append(h.sentKeys, call.Key)
		return
	}
	for line := range bytes.Lines(call.Body) {
		var item struct {
			Key string `json:"idempotency_key"`
		}
		err := json.Unmarshal(line, &item)
		h.require(err == nil, "decode a line of a bulk call: %v", err)
		h.sentKeys = append(h.sentKeys, item.Key)
	}
}

func (h *outputHistory) recordDecision(receipt *wire.Receipt) {
	h.decisionReceipts, h.hasNewOutput = append(h.decisionReceipts, receipt), true
}

// forgetOutputs accompanies a release, by which the operator takes over what was lost.
func (h *outputHistory) forgetOutputs() { h.sentKeys, h.decisionReceipts = nil, nil }

// probeBeforeWrite runs when the most has been sent on the archive's present content.
func (h *outputHistory) probeBeforeWrite() {
	if h.initialBackup != nil && h.hasNewOutput && h.probeCount < maxProbeCount && h.drawChance(probeShare) {
		h.probeCount++
		h.probeLatestCut()
	}
	h.hasNewOutput = false
}

// probeLatestCut verifies what a restore would keep if every disk were lost now. It changes nothing.
func (h *outputHistory) probeLatestCut() {
	prepared, err := h.prepareRestore(h.initialBackup, backup.CutOptions{})
	if errors.Is(err, ledger.ErrEmpty) && (len(h.sentKeys) == 0 || !version.OutputCommit.AppliesAt(h.upgradePlan.initialVersion)) {
		return
	}
	h.require(err == nil, "compute the latest cut: %v", err)
	h.counts[counterCutProbed]++
	h.verifyCut(prepared)
}

func (h *outputHistory) verifyCut(prepared *preparedRestore) {
	report := prepared.cut.Report
	isHeld := len(report.HoldCauses) > 0
	h.require(!isHeld || !prepared.isLatestCut || !version.OutputCommit.AppliesAt(h.upgradePlan.initialVersion) ||
		slices.ContainsFunc(h.nemesis.rollbacks, func(r rollback) bool { return !r.keepsOutputs }),
		"the latest cut has the hold causes %v, but no operator has discarded history", report.HoldCauses)
	verifyOutput := func(isKept bool, counterName, format string, output any) {
		if h.require(isKept || isHeld, format, output); !isKept {
			counterName = counterOutputBeyondCut
		}
		h.counts[counterName]++
	}
	isEmitted := h.readEmittedKeys(prepared)
	for _, key := range h.sentKeys {
		verifyOutput(isEmitted[key], counterSendRestorable, "P3: the sent intent %s lies beyond the restorable cut", key)
	}
	for _, receipt := range h.decisionReceipts {
		verifyOutput(isReceiptKept(report, receipt), counterDecisionRestored,
			"P3: the acknowledged decision at %s lies beyond the restorable cut", receiptPosition{receipt})
	}
}

func isReceiptKept(report *backup.Report, receipt *wire.Receipt) bool {
	return slices.ContainsFunc(report.Partitions[receipt.Partition].KeptEpochs, func(kept ledger.KeptEpoch) bool {
		return kept.Epoch == receipt.Epoch && receipt.LogIndex <= kept.LastLogIndex
	})
}

// readEmittedKeys returns the effect keys in the restored rows.
func (h *outputHistory) readEmittedKeys(prepared *preparedRestore) map[string]bool {
	isEmitted := map[string]bool{}
	for _, partition := range prepared.cut.Report.Partitions {
		id := group.ID(partition.Partition)
		machine, err := core.Open(core.Config{
			Partition: id, Placement: &h.cluster.Placement, Store: prepared.scratch.OpenOfflineState(id), Loader: h.module,
		}, partition.LogIndex)
		h.require(err == nil, "open partition %d of the cut: %v", id, err)
		for scan := (&wire.MatchingScan{Kind: wire.MatchingScanKind_MATCHING_SCAN_KIND_KEYS}); ; {
			page := machine.GetLostHistory().ScanForMatching(gatewayName, scan)
			for _, key := range page.Keys {
				isEmitted[key] = true
			}
			if scan.Cursor = page.NextCursor; len(scan.Cursor) == 0 {
				break
			}
		}
	}
	return isEmitted
}
