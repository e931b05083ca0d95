// Package clienttest plays the transcripts of clients/conformance, which state the retry rules of every client.
//
// The mock nodes both reply and judge, so a language's runner only makes a call and reports its end. They speak
// the HTTP API, and the streaming protocol of the Go client. These rules hold in every transcript:
//
//   - A call makes exactly the scripted attempts.
//   - An ID changes only while every attempt was definitely refused, never after clock_skew, and never if the caller chose it.
//   - A generated ID follows the median of the nodes' clocks, and the call reports the last ID that it has sent.
//   - No retry precedes the delay that the node has asked for.
//   - A partition that is down gets 256 retries at once and then 100 a second, and they delay no other partition's.
package clienttest

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/go-json-experiment/json"
)

// Limits are settings of the client. Zero selects its default.
type Limits struct {
	TimeoutMillis         int `json:"timeout_ms,omitzero"`
	OverloadTimeoutMillis int `json:"overload_timeout_ms,omitzero"`
	MaxInFlight           int `json:"max_in_flight,omitzero"`
}

// Transcript scripts one call.
type Transcript struct {
	Name string `json:"name"`
	Limits
	// Nodes has the kind of each node; by default, three are "good". The others are "plaintext", "down", the
	// certificates "untrusted", "wrong_host" and "expired", and "expects_https" and "expects_http", whose URL has the other scheme.
	Nodes             []string `json:"nodes"`
	ClockOffsetsHours []int    `json:"clock_offsets_hours"`
	// ClockDelayMillis delays each answer of /readyz.
	ClockDelayMillis int  `json:"clock_delay_ms"`
	IsQuery          bool `json:"is_query"`
	IsBatch          bool `json:"is_batch"`
	// HasID makes the caller choose the command's ID.
	HasID bool `json:"has_id"`
	// BackgroundCallCount commands wait for another partition, which stays unavailable.
	BackgroundCallCount int `json:"background_call_count"`
	// Attempts are in order of arrival, at whichever node.
	Attempts []Attempt `json:"attempts"`
	// ExpectedCode is empty if the call must end with a response.
	ExpectedCode string `json:"expected_code"`
	// ExpectedMessage is a regular expression.
	ExpectedMessage string `json:"expected_message"`
}

// Attempt is what one attempt must look like, and its reply.
type Attempt struct {
	ExpectNewID     bool  `json:"expect_new_id"`
	ExpectOtherNode bool  `json:"expect_other_node"`
	ExpectRenewable *bool `json:"expect_renewable"`
	// Reply is "success", "rejection", a code of the HTTP API, or a fault: "disconnect", "silence", "truncation",
	// "proxy_error" or "foreign_receipt".
	Reply             string `json:"reply"`
	DelayMillis       int    `json:"delay_ms"`
	RetryAfterSeconds int    `json:"retry_after_s"`
	IsExcessLoad      bool   `json:"is_excess_load"`
	// IsIndirect answers as through a load balancer, which cannot repeat a stream's request.
	IsIndirect bool `json:"is_indirect"`
	// ReplacesCertificates makes all nodes untrusted, and closes their connections.
	ReplacesCertificates bool `json:"replaces_certificates"`
	// Repeats applies the last Attempt to any further ones.
	Repeats bool `json:"repeats"`
}

func (a Attempt) isDefiniteRefusal() bool {
	return !a.IsIndirect && (a.Reply == "unavailable" || a.Reply == "overloaded" || a.Reply == "clock_skew")
}

func loadTranscripts(directory string) (transcripts []Transcript, err error) {
	paths, _ := filepath.Glob(filepath.Join(directory, "*.json"))
	for _, path := range paths {
		content, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		var loaded []Transcript
		if err := json.Unmarshal(content, &loaded, json.RejectUnknownMembers(true)); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		transcripts = append(transcripts, loaded...)
	}
	if len(transcripts) == 0 {
		return nil, fmt.Errorf("directory %s has no transcript", directory)
	}
	return transcripts, nil
}
