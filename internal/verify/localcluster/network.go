package localcluster

import (
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/library/config"
)

const (
	proxyBufferBytes        = 64 << 10
	throttledBytesPerSecond = 512 << 10
)

// LinkState is what a link does with the messages that one node sends to another.
type LinkState int

const (
	// LinkOpen forwards them.
	LinkOpen LinkState = iota
	// LinkStalled holds them, and delivers them when the link opens.
	LinkStalled
	// LinkReset closes every connection.
	LinkReset
	// LinkThrottled forwards throttledBytesPerSecond on each connection.
	LinkThrottled
)

// Network routes the traffic between nodes through one loopback proxy for each
// ordered pair. Clients are not affected. Pass ConfigureNode as
// Options.ConfigureNode, and then call GetError.
type Network struct {
	links map[[2]string]*link
	err   error
}

// ConfigureNode starts the proxies through which node dials its peers.
func (n *Network) ConfigureNode(node *config.Node) {
	if n.links == nil {
		n.links = map[[2]string]*link{}
	}
	node.DialAddresses = map[group.NodeID]string{}
	for _, peer := range node.Cluster.Nodes {
		if peer.ID == node.ID {
			continue
		}
		created, err := startLink(peer.GetAddress(), nil)
		if err != nil {
			n.err = errors.Join(n.err, fmt.Errorf("start the proxy from %s to %s: %w", node.ID, peer.ID, err))
			continue
		}
		n.links[[2]string{node.ID.String(), peer.ID.String()}] = created
		node.DialAddresses[peer.ID] = created.listener.Addr().String()
	}
}

// GetError returns the failures of ConfigureNode.
func (n *Network) GetError() error { return n.err }

// SetLinks sets the state of the link from each sender to each receiver. The opposite direction is unchanged.
func (n *Network) SetLinks(senders, receivers []*Node, state LinkState) {
	for _, sender := range senders {
		for _, receiver := range receivers {
			if selected := n.links[[2]string{sender.Name, receiver.Name}]; selected != nil {
				selected.setState(state)
			}
		}
	}
}

// Close stops the proxies.
func (n *Network) Close() {
	for _, closed := range n.links {
		Proxy{closed}.Close()
	}
}

// Proxy is a link to a server that is no node.
type Proxy struct{ link *link }

// StartProxy listens on a free loopback port.
func StartProxy(targetAddress string) (Proxy, error) {
	started, err := startLink(targetAddress, nil)
	return Proxy{started}, err
}

// GetAddress returns the host and port of the proxy.
func (p Proxy) GetAddress() string { return p.link.listener.Addr().String() }

// SetState applies to open connections too.
func (p Proxy) SetState(state LinkState) { p.link.setState(state) }

// Close stops the proxy.
func (p Proxy) Close() {
	_ = p.link.listener.Close()
	p.link.setState(LinkReset)
	p.link.goroutines.Wait()
}

// link is a TCP proxy to one address.
type link struct {
	listener net.Listener
	target   string
	// route is nil unless the link connects two regions.
	route      *regionRoute
	goroutines sync.WaitGroup

	// stateChanged.L guards the fields below.
	stateChanged *sync.Cond
	state        LinkState
	connections  map[net.Conn]struct{}
}

func startLink(target string, route *regionRoute) (*link, error) {
	listener, err := net.Listen("tcp", formatAddress(0))
	if err != nil {
		return nil, err
	}
	l := &link{listener: listener, target: target, route: route, stateChanged: sync.NewCond(&sync.Mutex{}), connections: map[net.Conn]struct{}{}}
	l.goroutines.Go(func() {
		for {
			source, err := listener.Accept()
			if err != nil {
				return
			}
			l.goroutines.Go(func() { l.serveConnection(source) })
		}
	})
	return l, nil
}

func (l *link) setState(state LinkState) {
	l.stateChanged.L.Lock()
	defer l.stateChanged.L.Unlock()
	l.state = state
	l.stateChanged.Broadcast()
	if state == LinkReset {
		for connection := range l.connections {
			_ = connection.Close()
		}
	}
}

// waitWhileStalled returns the state that follows.
func (l *link) waitWhileStalled() LinkState {
	l.stateChanged.L.Lock()
	defer l.stateChanged.L.Unlock()
	for l.state == LinkStalled {
		l.stateChanged.Wait()
	}
	return l.state
}

// trackConnection returns the function that closes connection.
func (l *link) trackConnection(connection net.Conn) (closeConnection func()) {
	l.stateChanged.L.Lock()
	defer l.stateChanged.L.Unlock()
	l.connections[connection] = struct{}{}
	if l.state == LinkReset {
		_ = connection.Close()
	}
	return func() {
		_ = connection.Close()
		l.stateChanged.L.Lock()
		defer l.stateChanged.L.Unlock()
		delete(l.connections, connection)
	}
}

func (l *link) serveConnection(source net.Conn) {
	defer l.trackConnection(source)()
	if l.waitWhileStalled() == LinkReset {
		return
	}
	if l.route != nil {
		l.route.waitForHandshake()
	}
	destination, err := net.Dial("tcp", l.target)
	if err != nil {
		return
	}
	defer l.trackConnection(destination)()
	var forward, backward io.WriteCloser = destination, source
	if route := l.route; route != nil {
		var deliveries sync.WaitGroup
		defer deliveries.Wait()
		forward = startDelayedWriter(destination, route.forward, route.isBetweenNodes, &deliveries)
		backward = startDelayedWriter(source, route.backward, route.isBetweenNodes, &deliveries)
	}
	l.goroutines.Go(func() { l.copyBytes(backward, destination) })
	l.copyBytes(forward, source)
}

// copyBytes also delays the end of the stream while the link is stalled.
func (l *link) copyBytes(destination io.WriteCloser, source net.Conn) {
	defer destination.Close()
	buffer := make([]byte, proxyBufferBytes)
	for {
		byteCount, err := source.Read(buffer)
		state := l.waitWhileStalled()
		if state == LinkReset || err != nil {
			return
		}
		if state == LinkThrottled {
			time.Sleep(time.Duration(byteCount) * time.Second / throttledBytesPerSecond)
		}
		if _, err := destination.Write(buffer[:byteCount]); err != nil {
			return
		}
	}
}
