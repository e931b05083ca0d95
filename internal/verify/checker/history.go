// Package checker runs a cluster of real processes under load and faults,
// records what its clients saw, and checks that history against the guarantees
// in docs/concepts/guarantees.md.
//
// Run produces a History, and Check is a pure function of one.
package checker

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"github.com/klauspost/compress/gzip"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/verify/gatewaystub"
)

const (
	historyFormatVersion = 1
	// codeNoAnswer marks an HTTP request that ended without a response.
	codeNoAnswer client.Code = "no_answer"

	handlerSubmitClaim = "submit_claim"
	handlerGetClaim    = "get_claim"
	handlerReadMember  = "check_eligibility"
	handlerReadLedger  = "get_ledger"
)

// History is everything that a run observed.
type History struct {
	Header   Header
	Attempts []*Attempt
	Faults   []*Fault
	Calls    []*gatewaystub.Call
	Proofs   []*ProofRecord
	Roots    []*RootRecord
	// Findings are the violations that only the live run can detect.
	Findings []*Violation
}

// Header describes a run.
type Header struct {
	FormatVersion int       `json:"format_version"`
	Seed          uint64    `json:"seed"`
	StartTime     time.Time `json:"start_time"`
	ReplicaCount  int       `json:"replica_count"`
	// TrustRoot is the one that the cluster was created with.
	TrustRoot string `json:"trust_root"`
	// RefusalTimeout bounds the answer to a write that is sent to a minority.
	RefusalTimeout time.Duration `json:"refusal_timeout_ns"`
	// DedupRetention is 0 if it outlasts the run.
	DedupRetention time.Duration `json:"dedup_retention_ns,omitempty"`
	// LatestFence is the latest fence of any partition after the last fault: zero without a cold start, and nil if it was not read.
	LatestFence *time.Time `json:"latest_fence,omitempty"`
	// HasSends is set if the run had sends and timers, and SentCommandCount of them ran.
	HasSends         bool `json:"sends,omitempty"`
	SentCommandCount int  `json:"sent_commands,omitempty"`
	// HasModuleCalls is set if the run had orders, which call other modules, and OrderCount of them got a receipt.
	HasModuleCalls bool `json:"module_calls,omitempty"`
	OrderCount     int  `json:"orders,omitempty"`
	// HasFeed is set if the run read the change feed, which had FeedRecordCount records.
	HasFeed         bool `json:"feed,omitempty"`
	FeedRecordCount int  `json:"feed_records,omitempty"`
	// HasReferenceTables is set if the run used reference tables, and checked ReferenceAnswerCount answers.
	HasReferenceTables   bool `json:"reference_tables,omitempty"`
	ReferenceAnswerCount int  `json:"reference_answers,omitempty"`
	// HasJobs is set if the run had jobs, which made JobVisitCount visits.
	HasJobs       bool `json:"jobs,omitempty"`
	JobVisitCount int  `json:"job_visits,omitempty"`
	// HasExpiry is set if the run had expiring rows, of which ExpiredRowCount were deleted.
	HasExpiry       bool `json:"expiry,omitempty"`
	ExpiredRowCount int  `json:"expired_rows,omitempty"`
	// IsComplete is set if the run recorded the cluster's final state.
	IsComplete bool `json:"complete"`
}

// Attempt is one request and its answer. Times count from Header.StartTime on a monotonic clock.
type Attempt struct {
	Start time.Duration `json:"start_ns"`
	End   time.Duration `json:"end_ns"`
	// Node is empty if the client chose the node.
	Node string `json:"node,omitempty"`
	// CommandID is zero for a read.
	CommandID client.CommandID `json:"command_id,omitzero"`
	Handler   string           `json:"handler"`
	Request   json.RawMessage  `json:"request"`
	// Register numbers the register that the request addresses, from 1; see register.
	Register int `json:"register,omitempty"`
	// Bit is the one bit that a write adds to its register.
	Bit uint64 `json:"bit,omitempty"`
	// Session numbers the session, from 1. A read in a session has session consistency.
	Session int `json:"session,omitempty"`
	// IsToMinority marks a new command whose node was cut off from the majority for the whole attempt.
	IsToMinority bool `json:"to_minority,omitempty"`
	// IsFinal marks a strong read after every fault and write has ended.
	IsFinal bool `json:"final,omitempty"`

	// Code is empty if the attempt got a receipt or a query result.
	Code       client.Code     `json:"code,omitempty"`
	Message    string          `json:"message,omitempty"`
	Receipt    client.Receipt  `json:"receipt,omitzero"`
	IsReplayed bool            `json:"replayed,omitempty"`
	Rejection  string          `json:"rejection,omitempty"`
	Result     json.RawMessage `json:"result,omitempty"`
}

func (a *Attempt) getIDTime() time.Time {
	return time.UnixMilli(int64(binary.BigEndian.Uint64(a.CommandID[:]) >> 16))
}

func (a *Attempt) isRead() bool { return a.CommandID.IsZero() }

// mayHaveExecuted is false for too_old, which admits only that an earlier attempt ran.
func (a *Attempt) mayHaveExecuted() bool {
	return a.Code == "" || a.Code == client.CodeOutcomeUnknown || a.Code == codeNoAnswer
}

// Fault is one injected fault, until the cluster has recovered from it.
type Fault struct {
	Name   string        `json:"name"`
	Detail string        `json:"detail"`
	Start  time.Duration `json:"start_ns"`
	End    time.Duration `json:"end_ns"`
}

// ProofRecord is the proof that the cluster gave for a receipt.
type ProofRecord struct {
	Receipt client.Receipt `json:"receipt"`
	Proof   client.Proof   `json:"proof"`
}

// RootRecord is a root as one replica computed it.
type RootRecord struct {
	Node      string `json:"node"`
	Partition int    `json:"partition"`
	client.Root
	// IsUnderLoad marks the replica's latest root while commits continued.
	IsUnderLoad bool `json:"under_load,omitempty"`
}

// historyLine is one line of a history file. Exactly one field is set.
type historyLine struct {
	Header  *Header           `json:"header,omitempty"`
	Fault   *Fault            `json:"fault,omitempty"`
	Attempt *Attempt          `json:"attempt,omitempty"`
	Call    *gatewaystub.Call `json:"gateway_call,omitempty"`
	Proof   *ProofRecord      `json:"proof,omitempty"`
	Root    *RootRecord       `json:"root,omitempty"`
	Finding *Violation        `json:"finding,omitempty"`
}

// WriteFile saves the history as gzip-compressed JSON Lines.
func (h *History) WriteFile(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return fmt.Errorf("write the history: %w", err)
	}
	compressor, _ := gzip.NewWriterLevel(file, gzip.BestSpeed) // The level is valid.
	encoder := json.NewEncoder(compressor)
	err = errors.Join(
		encoder.Encode(historyLine{Header: &h.Header}),
		encodeLines(encoder, "finding", h.Findings), encodeLines(encoder, "fault", h.Faults),
		encodeLines(encoder, "attempt", h.Attempts), encodeLines(encoder, "gateway_call", h.Calls),
		encodeLines(encoder, "proof", h.Proofs), encodeLines(encoder, "root", h.Roots),
		compressor.Close(), file.Close(),
	)
	if err != nil {
		return fmt.Errorf("write the history to %s: %w", path, err)
	}
	return nil
}

func encodeLines[T any](encoder *json.Encoder, fieldName string, records []*T) error {
	for _, record := range records {
		if err := encoder.Encode(map[string]*T{fieldName: record}); err != nil {
			return err
		}
	}
	return nil
}

// ReadHistory loads a file that WriteFile saved.
func ReadHistory(path string) (*History, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("read the history: %w", err)
	}
	defer file.Close()
	decompressor, err := gzip.NewReader(file)
	if err != nil {
		return nil, fmt.Errorf("read the history %s: %w", path, err)
	}
	h, decoder := &History{}, json.NewDecoder(decompressor)
	for lineNumber := 1; ; lineNumber++ {
		var line historyLine
		if err := decoder.Decode(&line); errors.Is(err, io.EOF) && lineNumber > 1 {
			return h, nil
		} else if err != nil {
			return nil, fmt.Errorf("read line %d of the history %s: %w", lineNumber, path, err)
		}
		if line.Header != nil {
			h.Header = *line.Header
		}
		if h.Header.FormatVersion != historyFormatVersion {
			return nil, fmt.Errorf("the history %s has format_version %d, expected %d", path, h.Header.FormatVersion, historyFormatVersion)
		}
		h.Faults, h.Attempts = appendPresent(h.Faults, line.Fault), appendPresent(h.Attempts, line.Attempt)
		h.Calls, h.Findings = appendPresent(h.Calls, line.Call), appendPresent(h.Findings, line.Finding)
		h.Proofs, h.Roots = appendPresent(h.Proofs, line.Proof), appendPresent(h.Roots, line.Root)
	}
}

func appendPresent[T any](records []*T, record *T) []*T {
	if record == nil {
		return records
	}
	return append(records, record)
}

// recorder builds a History. It is safe for concurrent use.
type recorder struct {
	mutex   sync.Mutex
	history History
}

func (r *recorder) getElapsed() time.Duration { return time.Since(r.history.Header.StartTime) }

// appendRecord adds record to one of the lists of r.history.
func appendRecord[T any](r *recorder, records *[]*T, record *T) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	*records = append(*records, record)
}

// finishAttempt records an attempt that has just got its answer.
func (r *recorder) finishAttempt(attempt *Attempt) {
	attempt.End = r.getElapsed()
	appendRecord(r, &r.history.Attempts, attempt)
}

// copyHistory returns the records so far.
func (r *recorder) copyHistory() *History {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	history := r.history
	return &history
}
