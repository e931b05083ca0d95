package replay

import (
	"bytes"
	"encoding/json"
	"slices"

	"github.com/google/uuid"

	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/runner"
	"github.com/nivara-health/quorate/internal/library/schema"
)

// Change is a recorded run of a handler that the candidate would end differently, or cannot repeat.
type Change struct {
	// Partition and LogIndex are where the handler ran.
	Partition group.ID  `json:"partition"`
	LogIndex  uint64    `json:"log_index"`
	CommandID uuid.UUID `json:"command_id"`
	Handler   string    `json:"handler"`
	Home      string    `json:"home"`
	// Differences lists any of result, rejection, writes, intents and sends.
	Differences []string `json:"differences,omitempty"`
	// Undetermined says why the candidate has no outcome.
	Undetermined string  `json:"undetermined,omitempty"`
	Recorded     *Answer `json:"recorded"`
	Candidate    *Answer `json:"candidate,omitempty"`
}

// Answer is what a client gets from one version.
type Answer struct {
	Result    json.RawMessage `json:"result,omitempty"`
	Rejection *wire.Rejection `json:"rejection,omitempty"`
}

// candidateLoader supplies the candidate's artifact, which no partition has staged.
type candidateLoader struct {
	execution.Loader
	codeHash execution.CodeHash
	artifact *wire.Artifact
}

// Load implements execution.Loader.
func (l candidateLoader) Load(codeHash execution.CodeHash, readArtifact func() (*wire.Artifact, error)) (execution.Program, error) {
	if codeHash == l.codeHash {
		readArtifact = func() (*wire.Artifact, error) { return l.artifact, nil }
	}
	return l.Loader.Load(codeHash, readArtifact)
}

func (r *replayer) recordComparison(report *Report, comparison *runner.Comparison) {
	report.ComparedCount++
	recorded, candidate := comparison.Recorded, comparison.Candidate
	change := &Change{Partition: report.Partition, LogIndex: comparison.LogIndex, Handler: recorded.Handler.Name, Home: comparison.Command.Home}
	copy(change.CommandID[:], comparison.Command.Id)
	switch candidate.Outcome.GetStatus() {
	case corepb.OutcomeStatus_OUTCOME_STATUS_COMMITTED:
		if change.Differences = r.listDifferences(recorded.Outcome, candidate.Outcome); len(change.Differences) == 0 {
			return
		}
		report.ChangedCount++
		change.Candidate = convertAnswer(candidate)
	case corepb.OutcomeStatus_OUTCOME_STATUS_UNSPECIFIED:
		change.Undetermined = "the candidate has no such handler"
	case corepb.OutcomeStatus_OUTCOME_STATUS_MISSING_READ:
		change.Undetermined = "the candidate needs a row of another partition that the recorded run did not bring"
	default:
		change.Undetermined = "the candidate needs an entity that was locked"
	}
	if change.Undetermined != "" {
		report.UndeterminedCount++
	}
	change.Recorded = convertAnswer(recorded)
	r.changeMutex.Lock()
	defer r.changeMutex.Unlock()
	r.OnChange(change)
}

func (r *replayer) listDifferences(recorded, candidate *corepb.Outcome) (names []string) {
	for _, part := range []struct {
		name    string
		isEqual bool
	}{
		{"result", bytes.Equal(recorded.Result, candidate.Result)},
		{"rejection", areEqual(recorded.Rejection, candidate.Rejection)},
		{"writes", areEqualButForCodeHash(sortWrites(recorded.Writes), sortWrites(candidate.Writes), r.candidateHash)},
		{"intents", areEqualButForCodeHash(recorded.Intents, candidate.Intents, r.candidateHash)},
		{"sends", areEqualButForCodeHash(recorded.Sends, candidate.Sends, r.candidateHash)},
	} {
		if !part.isEqual {
			names = append(names, part.name)
		}
	}
	return names
}

func areEqual[M wire.Message](a, b M) bool { return bytes.Equal(wire.Marshal(a), wire.Marshal(b)) }

// areEqualButForCodeHash ignores the bytes at which the candidate's messages have its codeHash. The runtime stamps it
// on a callee's intents, on sends and their rejection notices, and on the encoded sends in the rows of timers.
func areEqualButForCodeHash[M wire.Message](recorded, candidate []M, codeHash execution.CodeHash) bool {
	return slices.EqualFunc(recorded, candidate, func(a, b M) bool {
		expected, actual := wire.Marshal(a), wire.Marshal(b)
		if len(expected) != len(actual) {
			return false
		}
		offset := 0
		for part := range bytes.SplitSeq(actual, codeHash[:]) {
			if !bytes.HasPrefix(expected[offset:], part) {
				return false
			}
			offset += len(part) + len(codeHash)
		}
		return true
	})
}

// sortWrites returns a copy in key order, since the order of writes to different rows changes no state.
func sortWrites(writes []*corepb.Row) []*corepb.Row {
	return slices.SortedFunc(slices.Values(writes), func(a, b *corepb.Row) int { return bytes.Compare(a.Key, b.Key) })
}

func convertAnswer(run runner.Run) *Answer {
	answer := &Answer{Rejection: run.Outcome.Rejection.CloneVT()}
	if answer.Rejection == nil {
		var err error
		if answer.Result, err = schema.DecodeToJSON(run.Handler.Result, run.Outcome.Result); err != nil {
			// A result that does not match its schema is shown in base64.
			answer.Result, _ = json.Marshal(run.Outcome.Result)
		}
	}
	return answer
}
