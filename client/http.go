package client

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"time"

	"github.com/nivara-health/quorate/internal/contract/wire/protocol"
	"github.com/nivara-health/quorate/internal/library/delay"
)

// readAttemptTimeout bounds a read that can be repeated at another node. It doubles with each attempt.
const readAttemptTimeout = time.Second

// httpCall is a request to the HTTP API.
type httpCall struct {
	method string
	path   string
	// nodeURL is empty if any node may answer.
	nodeURL string
	// id is zero for a read.
	id   CommandID
	body []byte
	// timeout replaces Config.RequestTimeout and attemptTimeout if it is set.
	timeout time.Duration
	// extraTimeout is added to the timeout of each attempt.
	extraTimeout  time.Duration
	recoveryProof string
	// isDownload exempts a response from both timeouts while its body keeps arriving.
	isDownload bool
	// onProgress, unless it is nil, follows each read of a successful response's body.
	onProgress func()
}

// retry repeats attempt until it succeeds or fails for good. id is zero for a read.
func (c *Client) retry(ctx context.Context, id CommandID, timeout time.Duration, attempt func(context.Context) *Error) error {
	return c.runAttempts(ctx, id, timeout, !c.config.DisableRetries, attempt)
}

func (c *Client) runAttempts(ctx context.Context, id CommandID, timeout time.Duration, canRetry bool, attempt func(context.Context) *Error) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	defer context.AfterFunc(c.lifetime, cancel)()
	history, startTime := attemptHistory{id: id}, time.Now()
	for c.lifetime.Err() == nil && ctx.Err() == nil {
		failure := attempt(ctx)
		if failure == nil {
			return nil
		}
		history.attemptCount++
		failure = c.escalateFailure(failure, &history, startTime)
		// An attempt that the timeout interrupted says less than the one before it.
		if ctx.Err() == nil || history.lastFailure == nil || failure.Code != CodeUnavailable && failure.Code != history.lastFailure.Code {
			history.recordFailure(failure)
		}
		if !canRetry || failure.isFinal || !failure.Code.IsRetryable() || !delay.SleepFor(ctx, getBackoff(history.attemptCount, failure.Code)) {
			break
		}
	}
	return history.getFinalError(cmp.Or(c.getClosedError(), ctx.Err()))
}

// callHTTP sends call, with retries, and decodes the answer into target.
func (c *Client) callHTTP(ctx context.Context, call httpCall, target any) error {
	var previous *node
	readTimeout, callerContext := readAttemptTimeout, ctx
	return c.retry(ctx, call.id, cmp.Or(call.timeout, c.config.RequestTimeout), func(ctx context.Context) *Error {
		timeout := cmp.Or(call.timeout, attemptTimeout)
		if call.nodeURL != "" {
			previous = c.getNode(call.nodeURL)
		} else if previous = cmp.Or(c.router.selectNode(previous), c.router.seeds[0]); call.id.IsZero() &&
			!c.config.DisableRetries {
			timeout, readTimeout = readTimeout, min(2*readTimeout, attemptTimeout)
		}
		ctx, cancel := context.WithTimeout(ctx, timeout+call.extraTimeout)
		defer cancel()
		if call.isDownload {
			return c.downloadDocument(callerContext, ctx, previous, call, target)
		}
		if call.timeout > attemptTimeout && !c.config.DisableRetries && len(c.router.getRoutableNodes()) > 1 {
			go c.cancelOnSilence(ctx, previous, cancel)
		}
		return c.sendHTTP(ctx, previous, call, target)
	})
}

// cancelOnSilence ends a long attempt once its node has not answered a health check within attemptTimeout.
func (c *Client) cancelOnSilence(ctx context.Context, destination *node, cancel context.CancelFunc) {
	for delay.SleepFor(ctx, readAttemptTimeout) {
		timeout := time.AfterFunc(attemptTimeout, cancel)
		// A stopping node refuses connections, but may still answer the attempt.
		_ = c.sendHTTP(ctx, destination, httpCall{method: http.MethodGet, path: "/healthz"}, &struct{}{})
		timeout.Stop()
	}
}

func (c *Client) sendHTTP(ctx context.Context, destination *node, call httpCall, target any) *Error {
	request, err := http.NewRequestWithContext(ctx, call.method, destination.url+call.path, bytes.NewReader(call.body))
	if err != nil {
		return newError(CodeInvalidRequest, "%v", err)
	}
	c.authorize(request.Header)
	if call.recoveryProof != "" {
		request.Header.Set(protocol.HeaderRecoveryProof, call.recoveryProof)
	}
	if !call.id.IsZero() {
		request.Header.Set(protocol.HeaderIdempotencyKey, call.id.String())
		request.Header.Set(protocol.HeaderNodeURL, destination.url)
		// Otherwise net/http would repeat the request itself, and hide an attempt with an unknown outcome.
		// It also does so for http.NoBody, by which NewRequest replaces an empty reader.
		request.Body, request.GetBody = io.NopCloser(bytes.NewReader(call.body)), nil
	}
	response, err := c.httpClient.Do(request)
	if isMisconfigured := destination.recordConnection(err); isMisconfigured || isConnectFailure(err) {
		failure := newError(CodeUnavailable, "node %s: %v", destination.url, errors.Unwrap(err))
		if failure.isMisconfiguration = isMisconfigured; call.nodeURL != "" {
			failure.onlyNode = destination
		}
		return failure
	} else if err != nil {
		return newError(CodeOutcomeUnknown, "%v", err)
	}
	defer response.Body.Close()
	buffer := bytes.NewBuffer(make([]byte, 0, min(max(response.ContentLength, 0), maxResponseBytes)+bytes.MinRead))
	reader := io.LimitReader(response.Body, maxResponseBytes)
	if call.onProgress != nil && response.StatusCode == http.StatusOK {
		reader = io.TeeReader(reader, progressWriter(call.onProgress))
	}
	_, err = buffer.ReadFrom(reader)
	body := buffer.Bytes()
	if err == nil && response.StatusCode == http.StatusOK {
		if err = decodeDocument(body, target); err == nil {
			return nil
		}
	}
	if err != nil {
		return newError(CodeOutcomeUnknown, "read the response of node %s: %v", destination.url, err)
	}
	var problem struct {
		Code   Code   `json:"code"`
		Status int    `json:"status"`
		Detail string `json:"detail"`
	}
	if json.Unmarshal(body, &problem) != nil || !problem.Code.isKnown() || !call.id.IsZero() && problem.Status != response.StatusCode {
		return newError(CodeOutcomeUnknown, "node %s answered %s without a problem document", destination.url, response.Status)
	}
	isDirect := destination.isDescribed.Load() || response.Header.Get(protocol.HeaderDirect) == "true"
	// These describe only one delivery: a token can expire or be revoked between two.
	isTransient := problem.Code.IsRetryable() || problem.Code == CodeUnauthenticated || problem.Code == CodeForbidden
	if !call.id.IsZero() && !isDirect && isTransient && problem.Code != CodeOutcomeUnknown {
		failure := newError(CodeOutcomeUnknown, "%s may be a load balancer that has repeated the request; its last answer was %s: %s",
			destination.url, problem.Code, problem.Detail)
		failure.isFinal = !problem.Code.IsRetryable()
		return failure
	}
	return &Error{Code: problem.Code, Message: problem.Detail}
}

func fetchDocument[T any](ctx context.Context, c *Client, nodeURL, path string) (*T, error) {
	document := new(T)
	if err := c.callHTTP(ctx, httpCall{method: http.MethodGet, nodeURL: nodeURL, path: path}, document); err != nil {
		return nil, err
	}
	return document, nil
}
