package gatewaystub

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

const (
	// BulkPath receives several payouts in one call, as JSON Lines.
	BulkPath = PayoutsPath + "/bulk"

	maxBulkBytes     = 8 << 20
	maxBulkLineCount = 4096
)

// BulkElement is one line of a bulk request.
type BulkElement struct {
	Key      string         `json:"idempotency_key"`
	NotAfter time.Time      `json:"not_after,omitzero"`
	Body     jsontext.Value `json:"body"`
}

// ParseBulkRequest returns a Request for each line of body that is not blank. That of a malformed line has a Fault.
func ParseBulkRequest(body []byte) (requests []Request) {
	for line := range bytes.Lines(body) {
		if len(bytes.TrimSpace(line)) == 0 {
			continue
		}
		var element BulkElement
		err := json.Unmarshal(line, &element)
		request := Request{Key: element.Key, Body: element.Body, NotAfter: element.NotAfter}
		if err != nil {
			request.Fault = "the line must be a JSON object with idempotency_key, body and not_after (RFC 3339)"
		}
		if requests = append(requests, request); len(requests) > maxBulkLineCount {
			break
		}
	}
	return requests
}

// AppendBulkLine appends the line that answers the payout of key with r.
func (r *Response) AppendBulkLine(lines []byte, key string) []byte {
	lines = appendJSONString(append(lines, `{"idempotency_key":`...), key)
	lines = strconv.AppendInt(append(lines, `,"http_status":`...), int64(r.Status), 10)
	if r.Replayed {
		lines = append(lines, `,"replayed":true`...)
	}
	if len(r.Body) > 0 {
		lines = append(append(lines, `,"body":`...), bytes.TrimSpace(r.Body)...)
	}
	return append(lines, "}\n"...)
}

// handleBulkCall treats each line as a call of its own. A dropped response leaves its line out.
func (s *server) handleBulkCall(writer http.ResponseWriter, httpRequest *http.Request) {
	body, err := io.ReadAll(http.MaxBytesReader(writer, httpRequest.Body, maxBulkBytes))
	requests := ParseBulkRequest(body)
	if err != nil || len(requests) == 0 || len(requests) > maxBulkLineCount {
		message := fmt.Sprintf("the body must have 1 to %d lines and at most %d bytes", maxBulkLineCount, maxBulkBytes)
		http.Error(writer, message, http.StatusBadRequest)
		return
	}
	localRequests, bodies := s.shards.splitRequests(requests)
	answers := make([][]byte, len(bodies))
	var forwarding sync.WaitGroup
	for index, body := range bodies {
		if len(body) > 0 {
			forwarding.Go(func() {
				// The lines of a shard that fails are left out, so their outcome is unknown.
				var answer bytes.Buffer
				if s.shards.copyResponse(httpRequest.Context(), &answer, index, http.MethodPost, BulkPath, body) == nil {
					answers[index] = answer.Bytes()
				}
			})
		}
	}
	answers[s.shards.ownIndex] = s.executeBulkRequests(localRequests)
	forwarding.Wait()
	lines := bytes.Join(answers, nil)
	if len(lines) == 0 {
		panic(http.ErrAbortHandler)
	}
	writer.Header().Set("Content-Type", "application/x-ndjson")
	writer.Header().Set("Content-Length", strconv.Itoa(len(lines)))
	_, _ = writer.Write(lines)
}

// executeBulkRequests returns a line for each of requests whose response is not dropped.
func (s *server) executeBulkRequests(requests []Request) (lines []byte) {
	calls := make([]*PendingCall, len(requests))
	for index, request := range requests {
		calls[index] = ParseRequest(request)
	}
	for index, response := range s.executeCalls(calls...) {
		if !response.Dropped {
			lines = response.AppendBulkLine(lines, calls[index].request.Key)
		}
	}
	return lines
}
