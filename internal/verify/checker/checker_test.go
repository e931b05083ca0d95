package checker

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/verify/gatewaystub"
	"github.com/nivara-health/quorate/internal/verify/testbinary"
)

func findAttempt(h *History, matches func(*Attempt) bool) *Attempt {
	return h.Attempts[slices.IndexFunc(h.Attempts, matches)]
}

func findWrite(h *History) *Attempt {
	return findAttempt(h, func(a *Attempt) bool { return a.Bit != 0 && a.Code == "" && a.Session != 0 })
}

// appendAttempt appends a copy of source that starts after every other attempt.
func appendAttempt(h *History, source Attempt) *Attempt {
	source.Start, source.End = time.Hour, time.Hour+1
	h.Attempts = append(h.Attempts, &source)
	return &source
}

// appendEmptyRead appends a read that misses an acknowledged write.
func appendEmptyRead(h *History) *Attempt {
	return appendAttempt(h, Attempt{Handler: handlerReadLedger, Register: findWrite(h).Register, Result: json.RawMessage(`{}`)})
}

// quickFaults need no long waits. TestFaultCatalogue in e2e runs the others.
var quickFaults = []string{
	"kill", "pause", "partition", "one-way", "wipe", "corrupt", "rollback", "kill-all", "kill-all-damaged",
	"clock", "gateway-drop", "gateway-down", "gateway-errors",
}

var historyEdits = map[string]func(*History){
	CheckReceipts:    func(h *History) { appendAttempt(h, *findWrite(h)).Code = client.CodeTooOld },
	CheckSingleRun:   func(h *History) { appendAttempt(h, *findWrite(h)).Receipt.LeafIndex++ },
	CheckNotExecuted: func(h *History) { refuseAttempts(h, findWrite(h).CommandID) },
	CheckPayouts: func(h *History) {
		index := slices.IndexFunc(h.Calls, func(call *gatewaystub.Call) bool { return call.Outcome == gatewaystub.OutcomeApplied })
		h.Calls = append(h.Calls, h.Calls[index])
	},
	CheckAtomicity:    func(h *History) { appendEmptyRead(h).IsFinal = true },
	CheckStrongReads:  func(h *History) { appendEmptyRead(h) },
	CheckSessionReads: func(h *History) { appendEmptyRead(h).Session = findWrite(h).Session },
	CheckProofs:       func(h *History) { h.Proofs[0].Proof.InclusionPath[0][0]++ },
	CheckRoots:        func(h *History) { h.Roots[len(h.Roots)-1].AuditRoot[0]++ },
	CheckMinority:     func(h *History) { findAttempt(h, func(a *Attempt) bool { return a.IsToMinority }).End += time.Hour },
	CheckModel:        func(h *History) { findWrite(h).Code = client.CodeIDConflict },
	CheckRecovery:     func(h *History) { h.Header.IsComplete = false },
}

var furtherEdits = []struct {
	name, check string
	editHistory func(*History)
}{
	{"MissingRegisterAfterTheSessionsWrite", CheckSessionReads, func(h *History) {
		read := appendEmptyRead(h)
		read.Session, read.Result, read.Rejection = findWrite(h).Session, nil, "unknown_provider"
	}},
	{"RetryGetsTheReceiptOfARefusedAttempt", CheckNotExecuted, func(h *History) {
		retry := *findWrite(h)
		refuseAttempts(h, retry.CommandID)
		appendAttempt(h, retry).IsReplayed = true
	}},
	{"ProofOfAnotherResult", CheckProofs, func(h *History) {
		for _, attempt := range h.Attempts {
			attempt.Result = bytes.Replace(attempt.Result, []byte(`"allowed_cents":`), []byte(`"allowed_cents":1`), 1)
		}
	}},
}

func refuseAttempts(h *History, id client.CommandID) {
	for _, attempt := range h.Attempts {
		if attempt.CommandID == id {
			attempt.Code = client.CodeUnavailable
		}
	}
}

var executable string

func TestMain(m *testing.M) { os.Exit(testbinary.RunTests(m.Run, &executable)) }

//ci:cpus 10
func TestRunPassesAndEachCheckFailsOnAModifiedHistory(t *testing.T) {
	history, err := Run(t.Context(), Options{
		Seed: 1, Duration: 10 * time.Second, Rate: 100, Faults: quickFaults, FaultDuration: 800 * time.Millisecond,
		// This requires an explicit answer; quorate check applies the 2 s target.
		RefusalTimeout: 30 * time.Second, Directory: t.TempDir(), Executable: executable, Output: t.Output(),
	})
	require.NoError(t, err)
	report := Check(history)
	PrintSummary(t.Output(), history, report)
	require.Empty(t, report.GetFailedChecks())
	path := filepath.Join(t.TempDir(), "history.jsonl.gz")
	require.NoError(t, history.WriteFile(path))

	for _, edit := range furtherEdits {
		t.Run(edit.name, func(t *testing.T) {
			t.Parallel()
			saved, err := ReadHistory(path)
			require.NoError(t, err)
			edit.editHistory(saved)
			require.Contains(t, Check(saved).GetFailedChecks(), edit.check)
		})
	}
	for _, result := range report {
		t.Run(result.Name, func(t *testing.T) {
			t.Parallel()
			require.Positive(t, result.SubjectCount)
			saved, err := ReadHistory(path)
			require.NoError(t, err)
			require.Empty(t, Check(saved).GetFailedChecks())
			historyEdits[result.Name](saved)
			require.Contains(t, Check(saved).GetFailedChecks(), result.Name)
		})
	}
}
