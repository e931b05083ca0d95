package httpgateway

// Calls follow HTTPS_PROXY, HTTP_PROXY and NO_PROXY, as in net/http. A proxy's own error must never count as the gateway's answer:
//
//   - An https URL gets a tunnel, and TLS ends at the gateway. The proxy can answer only CONNECT, before the call is sent.
//   - For an http URL the proxy receives the request itself, and its errors look like the gateway's. So a status
//     outside 2xx counts only in a response that names the call's key. Most proxies refuse a tunnel to such a port.
//
// The proxy is no part of the key scope, since the gateway tells callers apart by their credentials.

import (
	"bufio"
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"time"

	"github.com/nivara-health/quorate/internal/protocol/executor"
)

const maxTunnelResponseBytes = 64 << 10

// proxySelector has the contract of http.Transport.Proxy.
type proxySelector = func(*http.Request) (*url.URL, error)

// configureProxy makes e, whose URL is target, use the proxy that selectProxy returns, if any.
func (e *endpoint) configureProxy(target *url.URL, selectProxy proxySelector) error {
	proxy, err := selectProxy(&http.Request{URL: target})
	if err == nil && proxy == nil {
		return nil
	}
	if err != nil || proxy.Scheme != "http" || proxy.Hostname() == "" {
		// The error or the URL may hold the proxy's password.
		return errors.New("HTTPS_PROXY or HTTP_PROXY is not http://HOST:PORT; correct it, or add the gateway's host to NO_PROXY")
	}
	var authorization string
	if proxy.User != nil {
		authorization = "Proxy-Authorization: " + formatBasicCredentials(proxy.User) + "\r\n"
	}
	e.address = net.JoinHostPort(proxy.Hostname(), cmp.Or(proxy.Port(), "80"))
	if e.tlsConfig != nil {
		authority := net.JoinHostPort(target.Hostname(), cmp.Or(target.Port(), "443"))
		e.tunnelRequest = "CONNECT " + authority + " HTTP/1.1\r\nHost: " + authority + "\r\n" + authorization + "\r\n"
		return nil
	}
	origin := "http://" + target.Host
	e.isForwarded, e.target, e.lookupTarget, e.commonHeaders = true, origin+e.target, origin+e.lookupTarget, e.commonHeaders+authorization
	return nil
}

func formatBasicCredentials(user *url.Userinfo) string {
	password, _ := user.Password()
	return "Basic " + base64.StdEncoding.EncodeToString([]byte(user.Username()+":"+password))
}

// openTunnel sends request to the proxy at the other end of connection. After an error, connection is unusable.
func openTunnel(ctx context.Context, connection net.Conn, request string) error {
	defer context.AfterFunc(ctx, func() { _ = connection.SetDeadline(time.Now()) })()
	if _, err := io.WriteString(connection, request); err != nil {
		return fmt.Errorf("request a tunnel from the proxy: %w", err)
	}
	// A TLS server sends nothing before the client's hello, so the reader cannot consume the gateway's bytes.
	reader := bufio.NewReader(io.LimitReader(connection, maxTunnelResponseBytes))
	response, err := http.ReadResponse(reader, &http.Request{Method: http.MethodConnect}) //nolint:bodyclose // The body is the tunnel.
	if err != nil {
		return fmt.Errorf("request a tunnel from the proxy: %w", redactReadError(err))
	}
	if response.StatusCode/100 != 2 {
		return fmt.Errorf("the proxy has refused the tunnel with status %d", response.StatusCode)
	}
	return nil
}

// discardProxyReply returns what remains of a reply that the proxy may have made itself: an unknown outcome, and a request to slow down.
func discardProxyReply(reply *executor.Reply) executor.Reply {
	if reply.Status == http.StatusTooManyRequests {
		return executor.Reply{Status: reply.Status, RetryAfter: reply.RetryAfter, IsUnattributed: true}
	}
	return executor.Reply{RetryAfter: reply.RetryAfter, Err: fmt.Errorf("status %d without the call's idempotency key, which may be the proxy's own", reply.Status)}
}
