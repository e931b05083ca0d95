package checker

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"time"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/verify/localcluster"
	"github.com/nivara-health/quorate/internal/verify/workload"
)

// httpSender makes recorded attempts over the HTTP API. Unlike the Go client it
// never answers in a node's stead, so every code except no_answer is the node's own.
type httpSender struct {
	recorder   *recorder
	token      string
	httpClient *http.Client
}

// httpAnswer is a result or a problem document.
type httpAnswer struct {
	Result       json.RawMessage  `json:"result"`
	Rejection    client.Rejection `json:"rejection"`
	Receipt      client.Receipt   `json:"receipt"`
	SessionToken string           `json:"session_token"`
	Code         client.Code      `json:"code"`
	Detail       string           `json:"detail"`
	isReplayed   bool
}

// session is used by one goroutine at a time.
type session struct {
	number int
	token  string
}

// sendAttempt sends the request in template to node, and returns the recorded attempt. activeSession may be nil.
func (s *httpSender) sendAttempt(ctx context.Context, node *localcluster.Node, template Attempt, activeSession *session, timeout time.Duration) *Attempt {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	attempt := &template
	attempt.Node, attempt.Start = node.Name, s.recorder.getElapsed()
	defer s.recorder.finishAttempt(attempt)
	if activeSession != nil {
		attempt.Session = activeSession.number
	}
	answer, err := s.exchangeRequest(ctx, node.URL, attempt, activeSession)
	if err != nil {
		attempt.Code, attempt.Message = codeNoAnswer, err.Error()
		return attempt
	}
	attempt.Code, attempt.Message, attempt.IsReplayed = answer.Code, answer.Detail, answer.isReplayed
	attempt.Receipt, attempt.Rejection, attempt.Result = answer.Receipt, answer.Rejection.Code, answer.Result
	if activeSession != nil && answer.Code == "" {
		activeSession.token = answer.SessionToken
	}
	return attempt
}

func (s *httpSender) exchangeRequest(ctx context.Context, nodeURL string, attempt *Attempt, activeSession *session) (answer httpAnswer, err error) {
	collection, parameters := "commands", ""
	if attempt.isRead() {
		collection = "queries"
		if activeSession != nil {
			parameters = "?consistency=session"
		}
	}
	url := fmt.Sprintf("%s/v1/%s/%s/%s%s", nodeURL, collection, workload.ModuleName, attempt.Handler, parameters)
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(attempt.Request))
	if err != nil {
		return answer, err
	}
	// Otherwise net/http repeats a request with an Idempotency-Key, and one attempt would be two.
	request.GetBody = nil
	request.Header.Set("Authorization", "Bearer "+s.token)
	if !attempt.isRead() {
		request.Header.Set("Idempotency-Key", attempt.CommandID.String())
	}
	if activeSession != nil && activeSession.token != "" {
		request.Header.Set("Session-Token", activeSession.token)
	}
	response, err := s.httpClient.Do(request)
	if err != nil {
		return answer, err
	}
	defer response.Body.Close()
	if err := json.NewDecoder(response.Body).Decode(&answer); err != nil {
		return answer, fmt.Errorf("decode a response with status %d: %w", response.StatusCode, err)
	}
	if (response.StatusCode == http.StatusOK) != (answer.Code == "") {
		answer.Code = client.Code(fmt.Sprintf("status %d with code %q", response.StatusCode, answer.Code))
	}
	answer.isReplayed = response.Header.Get("Idempotent-Replayed") == "true"
	return answer, nil
}
