// Package dialer opens every TCP connection of a node, a client or a command, so that none waits for a path that drops packets
// while another one works.
//
// net.Dialer tries the addresses of one family in turn, and gives each at least 2 s, which is the whole timeout of a peer's
// handshake. DialContext instead starts the next attempt after attemptDelay, as in RFC 8305, and keeps the first connection.
package dialer

import (
	"cmp"
	"context"
	"net"
	"net/netip"
	"strings"
	"time"
)

const attemptDelay = 250 * time.Millisecond

// lookUpHost is a variable so that a test can give a name several addresses.
var lookUpHost = net.DefaultResolver.LookupHost

// DialContext is net.Dialer.DialContext for TCP. Its error is a *net.OpError of the operation "dial".
func DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	host, port, err := net.SplitHostPort(address)
	if _, parseErr := netip.ParseAddr(host); err != nil || parseErr == nil || host == "" {
		return new(net.Dialer).DialContext(ctx, network, address)
	}
	hosts, err := lookUpHost(ctx, host)
	if err != nil {
		return nil, &net.OpError{Op: "dial", Net: network, Err: err}
	}
	return dialConcurrently(ctx, network, alternateFamilies(hosts), port)
}

// alternateFamilies keeps the order within IPv4 and IPv6, and begins with the first of hosts. A family without a working
// route would otherwise delay each connection once for every address that it has.
func alternateFamilies(hosts []string) (ordered []string) {
	var first, other []string
	for _, host := range hosts {
		if strings.Contains(host, ":") == strings.Contains(hosts[0], ":") {
			first = append(first, host)
		} else {
			other = append(other, host)
		}
	}
	for ; len(first) > 0; first, other = other, first[1:] {
		ordered = append(ordered, first[0])
	}
	return append(ordered, other...)
}

// dialConcurrently returns the first connection, or else the first error. hosts is not empty.
func dialConcurrently(ctx context.Context, network string, hosts []string, port string) (net.Conn, error) {
	type result struct {
		connection net.Conn
		err        error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results, returned := make(chan result), make(chan struct{})
	defer close(returned)
	dialHost := func(host string) {
		connection, err := new(net.Dialer).DialContext(ctx, network, net.JoinHostPort(host, port))
		select {
		case results <- result{connection, err}:
		case <-returned:
			if err == nil {
				_ = connection.Close() // Nothing has been written.
			}
		}
	}
	var firstErr error
	for startedCount, failedCount := 0, 0; failedCount < len(hosts); {
		var nextAttempt <-chan time.Time
		if startedCount < len(hosts) {
			go dialHost(hosts[startedCount])
			startedCount, nextAttempt = startedCount+1, time.After(attemptDelay)
		}
		select {
		case <-nextAttempt:
		case finished := <-results:
			if finished.err == nil {
				return finished.connection, nil
			}
			failedCount, firstErr = failedCount+1, cmp.Or(firstErr, finished.err)
		}
	}
	return nil, firstErr
}
