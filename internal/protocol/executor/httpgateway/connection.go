package httpgateway

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/library/schema"
	"github.com/nivara-health/quorate/internal/protocol/executor"
)

const (
	// maxResponseBytes bounds a response, headers included, apart from the bodies that it repeats.
	maxResponseBytes = 4 << 20
	// maxBodyGrowthFactor allows for the indentation and the escapes that a gateway adds to a body.
	maxBodyGrowthFactor = 4
)

// getResponseLimit gives a response room for the body of its intent, and a page of a listing for the largest that a send can have.
func getResponseLimit(call *executor.Call) int64 {
	if call.ListQuery != "" {
		return maxResponseBytes + schema.MaxJSONOutputBytes
	}
	return maxResponseBytes + maxBodyGrowthFactor*int64(max(len(call.Body), call.ExpectedBodyBytes))
}

var invisiblePattern = regexp.MustCompile(`[^!-~]+`)

// endpoint is a parsed gateway URL.
type endpoint struct {
	// address is the proxy's, if there is one. It then either gets tunnelRequest, or isForwarded is true.
	address, tunnelRequest string
	isForwarded            bool
	// tlsConfig is nil for an http URL.
	tlsConfig *tls.Config
	// lookupTarget is target with an idempotency_key parameter that lacks its value.
	target, lookupTarget string
	// commonHeaders ends the request line and holds the headers of every call.
	commonHeaders string
	// hasIrregularQuery is true if the query has a semicolon or a malformed escape. It is then sent as written.
	hasIrregularQuery bool
	// echoesSendKeys is true if the latest 2xx response to a single send has named a key, and no unattributed response has followed.
	echoesSendKeys atomic.Bool

	// Client.mutex guards the remaining fields. idle is a stack, so that surplus connections time out.
	// Each of its workers has a connection.
	idle []*worker
	// waiting is oldest first. It is empty unless idle is empty and dialCount or workerCount is at its limit.
	waiting []job
	// waitingForDial has the jobs that no idle connection could carry, oldest first.
	waitingForDial []job
	// dialCount counts the workers that have not yet returned from openConnection.
	dialCount                   int
	workerCount, maxWorkerCount int
}

// parseEndpoint takes headers as lines that each end in CRLF.
func parseEndpoint(rawURL, headers string, tlsConfig *tls.Config, selectProxy proxySelector) (*endpoint, error) {
	parsed, err := url.Parse(rawURL)
	if err != nil || parsed.Hostname() == "" || parsed.Scheme != "http" && parsed.Scheme != "https" {
		// The parser's error would quote the URL's password.
		return nil, errors.New("gateway URL is not an absolute http or https URL")
	}
	if strings.HasPrefix(parsed.Path, config.OmittedTargetPrefix) {
		return nil, fmt.Errorf("gateway URL has %s, because the backup lacks its path and query; put them into the config", parsed.Path)
	}
	query, err := url.ParseQuery(parsed.RawQuery)
	hasIrregularQuery := err != nil
	if hasIrregularQuery {
		parsed.RawQuery = invisiblePattern.ReplaceAllStringFunc(parsed.RawQuery, url.PathEscape)
	} else {
		parsed.RawQuery = query.Encode()
	}
	if !strings.Contains("\n"+headers, "\nAccept-Encoding:") {
		// A request without this header accepts any content coding (RFC 9110, section 12.5.3).
		headers += "Accept-Encoding: identity\r\n"
	}
	result := &endpoint{
		hasIrregularQuery: hasIrregularQuery,
		address:           net.JoinHostPort(parsed.Hostname(), cmp.Or(parsed.Port(), parsed.Scheme)),
		target:            parsed.RequestURI(),
		commonHeaders:     " HTTP/1.1\r\nHost: " + parsed.Host + "\r\nUser-Agent: quorate\r\n" + headers,
	}
	if parsed.Scheme == "https" {
		result.tlsConfig = tlsConfig.Clone()
		result.tlsConfig.ServerName = parsed.Hostname()
	}
	parsed.RawQuery = strings.TrimPrefix(parsed.RawQuery+"&idempotency_key=", "&")
	result.lookupTarget = parsed.RequestURI()
	if parsed.User != nil {
		if parsed.User.String() == config.OmittedUserInfo {
			return nil, fmt.Errorf("gateway URL has %s, because the backup lacks its user information; put that into the config", config.OmittedUserInfo)
		}
		if strings.Contains("\n"+headers, "\nAuthorization:") {
			return nil, errors.New("gateway URL has user information, and a file gives another Authorization header")
		}
		result.commonHeaders += "Authorization: " + formatBasicCredentials(parsed.User) + "\r\n"
	}
	return result, result.configureProxy(parsed, selectProxy)
}

func (e *endpoint) appendRequest(request []byte, call *executor.Call) []byte {
	appendText := func(parts ...string) {
		for _, part := range parts {
			request = append(request, part...)
		}
	}
	switch {
	case call.ReceiveLines != nil:
		appendText("POST ", e.target, e.commonHeaders,
			"Content-Type: application/x-ndjson\r\nContent-Length: ", strconv.Itoa(len(call.Body)), "\r\n")
	case call.ListQuery != "":
		appendText("GET ", strings.TrimSuffix(e.lookupTarget, "idempotency_key="), call.ListQuery, e.commonHeaders)
	case call.IsLookup:
		appendText("GET ", e.lookupTarget, url.QueryEscape(call.Key), e.commonHeaders)
	default:
		appendText("POST ", e.target, e.commonHeaders, "Idempotency-Key: ", call.Key,
			"\r\nContent-Type: application/json\r\nContent-Length: ", strconv.Itoa(len(call.Body)), "\r\n")
	}
	if call.IsLookup {
		// A cached not_found would authorize a second send.
		appendText("Cache-Control: no-cache, no-store\r\n")
	}
	if call.Traceparent != "" {
		appendText("Traceparent: ", call.Traceparent, "\r\n")
	}
	appendText("Not-After: ")
	request = time.Unix(0, call.NotAfterUnixNanos).UTC().AppendFormat(request, time.RFC3339Nano)
	appendText("\r\n\r\n")
	return append(request, call.Body...)
}

// worker owns one connection at a time, and ends when a call leaves it without one.
type worker struct {
	client   *Client
	endpoint *endpoint
	jobs     chan job
	// Client.mutex guards idleTime, which is when w last became idle, and idleTimer, which is set while it is.
	idleTime  time.Time
	idleTimer *time.Timer

	// connection is socket, or a TLS connection over it.
	connection net.Conn
	socket     *pollableSocket
	// responseCount and usedKeys describe the earlier calls on the connection. usedKeys is nil if none had a key.
	responseCount int
	usedKeys      *keyFilter
	// stopAbort unregisters the function that closes connection when the client closes.
	stopAbort     func() bool
	limitedReader io.LimitedReader
	reader        *bufio.Reader
	request       []byte
	lineBuffer    []byte
	reuse         connectionReuse
}

// prepareCall leaves w with a connection, unless next must not be sent.
func (w *worker) prepareCall(ctx context.Context, next *job) error {
	switch {
	case next.mustDial:
		w.discardConnection()
		return w.openConnection(ctx, next.deadline)
	case time.Now().After(next.deadline):
		return errors.New("the call's timeout expired while it waited for a connection")
	}
	return nil
}

// makeCall returns errConnectionNotIdle as Reply.Err if next needs another connection.
func (w *worker) makeCall(ctx context.Context, next *job) executor.Reply {
	if err := w.prepareCall(ctx, next); err != nil {
		return executor.Reply{NotSent: true, Err: err}
	}
	w.request = w.endpoint.appendRequest(w.request[:0], &next.call)
	// A write after the deadline fails, so a call that a pause has delayed is not transmitted.
	err := w.connection.SetDeadline(next.deadline)
	switch {
	case err != nil:
		defer w.closeConnection()
		return executor.Reply{NotSent: true, Err: err}
	case next.mustDial:
		err = w.writeRequest(&next.call)
	default:
		err = w.writeIfIdle(&next.call)
	}
	if errors.Is(err, executor.ErrSendLeaseExpired) || errors.Is(err, errConnectionNotIdle) {
		return executor.Reply{NotSent: true, Err: err}
	}
	var reply executor.Reply
	if err == nil {
		reply, err = w.readReply(next)
	}
	if err != nil {
		defer w.closeConnection()
		return executor.Reply{Err: err, NotSent: w.responseCount == 0 && w.limitedReader.N == getResponseLimit(&next.call) && isCertificateRefusal(err)}
	}
	w.responseCount++
	return reply
}

// writeRequest returns the server's refusal of the certificate if the reset that follows it has interrupted the write.
func (w *worker) writeRequest(call *executor.Call) error {
	if call.IsSendLeaseExpired(w.client.GetUnixNanos()) {
		return executor.ErrSendLeaseExpired
	}
	_, err := w.connection.Write(w.request)
	if err != nil && w.responseCount == 0 {
		w.socket.isPolling, w.limitedReader.N = true, getResponseLimit(call)
		if _, readErr := w.reader.Peek(1); isCertificateRefusal(readErr) {
			return readErr
		}
	}
	return err
}

// openConnection makes the dial that dispatchJobs has counted for w.
func (w *worker) openConnection(ctx context.Context, deadline time.Time) error {
	defer w.finishDial()
	dialContext, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	socket, err := dialSocket(dialContext, w.endpoint.address)
	if err != nil {
		return err
	}
	if w.endpoint.tunnelRequest != "" {
		if err := openTunnel(dialContext, socket, w.endpoint.tunnelRequest); err != nil {
			_ = socket.Close()
			return err
		}
	}
	var connection net.Conn = socket
	if w.endpoint.tlsConfig != nil {
		secured := tls.Client(socket, w.endpoint.tlsConfig)
		if err := secured.HandshakeContext(dialContext); err != nil {
			_ = socket.Close()
			return err
		}
		connection = secured
	}
	w.socket, w.responseCount, w.usedKeys = socket, 0, nil
	w.connection, w.limitedReader.R = connection, connection
	w.reader = bufio.NewReaderSize(&w.limitedReader, 1024)
	w.stopAbort = context.AfterFunc(ctx, func() { _ = connection.Close() })
	return nil
}

func (w *worker) closeConnection() {
	if w.connection != nil {
		w.stopAbort()
		_ = w.connection.Close()
		w.connection = nil
	}
}

// discardConnection closes a connection that has no call in flight.
func (w *worker) discardConnection() {
	if w.connection != nil {
		w.socket.skipTimeWait()
		w.closeConnection()
	}
}

func (w *worker) readReply(next *job) (executor.Reply, error) {
	w.limitedReader.N = getResponseLimit(&next.call)
	// Closing a body would drain it. Each is read to its end here, or its connection is closed.
	response, err := http.ReadResponse(w.reader, nil) //nolint:bodyclose // See above.
	for err == nil && response.StatusCode < http.StatusOK {
		response, err = http.ReadResponse(w.reader, nil) //nolint:bodyclose // An interim response has no body.
	}
	if err != nil {
		return executor.Reply{}, redactReadError(err)
	}
	reply := executor.Reply{
		Status:     response.StatusCode,
		Replayed:   response.Header.Get("Idempotent-Replayed") == "true",
		RetryAfter: parseRetryAfter(response.Header.Get("Retry-After")),
	}
	if receiveLines := next.call.ReceiveLines; receiveLines != nil && reply.Status == http.StatusOK {
		err = w.readLines(response.Body, receiveLines)
	} else {
		reply.Body, err = readBody(response)
	}
	if err != nil {
		return executor.Reply{}, redactReadError(err)
	}
	if !w.attributeReply(next, &reply, response.Header.Get("Idempotency-Key")) || response.Close {
		w.discardConnection()
	}
	return reply, nil
}

// readBody allocates a short body of a stated length once.
func readBody(response *http.Response) ([]byte, error) {
	const maxPreallocatedBytes = 4 << 10
	if response.ContentLength <= 0 || response.ContentLength > maxPreallocatedBytes || response.Body == http.NoBody {
		return io.ReadAll(response.Body)
	}
	body := make([]byte, response.ContentLength)
	_, err := io.ReadFull(response.Body, body)
	return body, err
}

// certificateAlerts are the TLS alerts from bad_certificate to certificate_unknown, unknown_ca and certificate_required.
var certificateAlerts = []tls.AlertError{42, 43, 44, 45, 46, 48, 116}

// isCertificateRefusal reports whether the server has aborted its handshake, and so read no request. In
// TLS 1.3 that shows only at the first read. Package tls exports the type of a received alert only for QUIC.
func isCertificateRefusal(err error) bool {
	remote, isOperation := errors.AsType[*net.OpError](err)
	return isOperation && remote.Op == "remote error" &&
		slices.ContainsFunc(certificateAlerts, func(alert tls.AlertError) bool { return alert.Error() == remote.Err.Error() })
}

// redactReadError replaces an error of the HTTP parser, which quotes the response.
func redactReadError(err error) error {
	if networkError := net.Error(nil); errors.As(err, &networkError) || errors.Is(err, io.ErrUnexpectedEOF) {
		return fmt.Errorf("read response: %w", err)
	}
	return errors.New("read response: not valid HTTP/1.1")
}

func parseRetryAfter(value string) time.Duration {
	if value == "" {
		return 0
	}
	// A number beyond the range gives the largest one.
	if seconds, err := strconv.ParseUint(value, 10, 32); err == nil || errors.Is(err, strconv.ErrRange) {
		return time.Duration(seconds) * time.Second
	}
	if date, err := http.ParseTime(value); err == nil {
		return max(time.Until(date), 0)
	}
	return 0
}
