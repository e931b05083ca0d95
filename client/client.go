// Package client is the Go client of Quorate.
//
// A Client keeps one stream to each node that it uses, batches whatever is
// waiting, sends each request to its partition's leader, and retries it without
// a second execution. It is safe for concurrent use; share one per process.
package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/nivara-health/quorate/internal/server/protocol"
	"github.com/nivara-health/quorate/internal/wire"
)

// Defaults of Config.
const (
	DefaultMaxInFlight    = 16384
	DefaultRequestTimeout = 30 * time.Second
)

// Config configures a Client.
type Config struct {
	// URLs lists one or more nodes. The client learns the others from them.
	URLs  []string
	Token string
	// CertificateAuthorityFile names the cluster's ca.pem, for https URLs. Empty selects the system's authorities.
	CertificateAuthorityFile string
	// TrustRootFile names the cluster's trust-root file. Only VerifyReceipt reads it.
	TrustRootFile string
	// MaxInFlight bounds the unfinished commands and queries; further calls block.
	MaxInFlight int
	// RequestTimeout bounds a request with all its retries.
	RequestTimeout time.Duration
	// DisableRetries makes every request a single attempt.
	DisableRetries bool
	// DisableDirectRouting sends requests only to URLs, which forward them. It
	// adds a hop; set it if the nodes' own addresses are unreachable.
	DisableDirectRouting bool
	// ObserveAttempt, if set, is called concurrently as each attempt of a
	// command or query ends. It must not block.
	ObserveAttempt func(Attempt)
}

// Attempt describes one try of a command or query.
type Attempt struct {
	// CommandID is zero for a query.
	CommandID CommandID
	IsQuery   bool
	// Number counts a request's attempts from 1.
	Number int
	// Node is the URL that the attempt was routed to; empty if none was reachable.
	Node      string
	Partition int
	// Code is empty if the attempt succeeded.
	Code    Code
	Latency time.Duration
}

// Client is a connection to one cluster.
type Client struct {
	config    Config
	sender    httpSender
	tlsConfig *tls.Config
	// lifetime ends with Close.
	lifetime   context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	clock      serverClock
	router     router
	launcher   launcher
	refresher  refresher
	leaders    leaderTracker

	// mutex guards nodes, and orders the start of goroutines before Close.
	mutex sync.Mutex
	// nodes is indexed by URL.
	nodes map[string]*node
}

// New validates config and returns a Client. It connects on first use.
func New(config Config) (*Client, error) {
	if len(config.URLs) == 0 || config.Token == "" {
		return nil, errors.New("client.Config: URLs and Token are required")
	}
	if config.MaxInFlight < 0 || config.RequestTimeout < 0 {
		return nil, fmt.Errorf("client.Config: MaxInFlight (%d) and RequestTimeout (%s) must not be negative",
			config.MaxInFlight, config.RequestTimeout)
	}
	config.RequestTimeout = cmp.Or(config.RequestTimeout, DefaultRequestTimeout)
	transport, err := newHTTPTransport(config.CertificateAuthorityFile)
	if err != nil {
		return nil, fmt.Errorf("client.Config: %w", err)
	}
	c := &Client{
		config:    config,
		router:    router{isDirectRoutingDisabled: config.DisableDirectRouting, followerOffset: rand.IntN(1 << 16)},
		sender:    httpSender{httpClient: &http.Client{Transport: transport}, token: config.Token},
		tlsConfig: transport.TLSClientConfig.Clone(),
		nodes:     map[string]*node{},
	}
	c.launcher = launcher{client: c, slots: make(chan struct{}, cmp.Or(config.MaxInFlight, DefaultMaxInFlight))}
	c.leaders = leaderTracker{client: c, notices: map[int]*wire.LeaderNotice{}}
	c.refresher.client = c
	for index, nodeURL := range config.URLs {
		if err := validateNodeURL(nodeURL); err != nil {
			return nil, fmt.Errorf("client.Config: URLs[%d] %w", index, err)
		}
		c.router.seeds = append(c.router.seeds, c.getNode(nodeURL))
	}
	c.clock.initializeClock()
	c.lifetime, c.cancel = context.WithCancel(context.Background())
	c.startGoroutine(c.runMonitor)
	return c, nil
}

// Connect loads the cluster's description and clock, unless it is loaded.
// The first request does so too.
func (c *Client) Connect(ctx context.Context) error {
	_, err := c.refresher.getTopology(ctx)
	return err
}

// Close ends all unfinished requests with an error and releases the
// connections. It must not be called from a callback.
func (c *Client) Close() {
	c.mutex.Lock()
	c.cancel()
	c.mutex.Unlock()
	c.goroutines.Wait()
	c.sender.httpClient.CloseIdleConnections()
}

// startGoroutine runs function unless the client is closed.
func (c *Client) startGoroutine(function func()) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.lifetime.Err() != nil {
		return false
	}
	c.goroutines.Go(function)
	return true
}

func (c *Client) getNode(nodeURL string) *node {
	nodeURL = strings.TrimRight(nodeURL, "/")
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.nodes[nodeURL] == nil {
		c.nodes[nodeURL] = &node{
			client: c, url: nodeURL, sent: map[uint64]*call{},
			wakeup: make(chan struct{}, 1), pacer: protocol.NewBatchPacer(),
		}
	}
	return c.nodes[nodeURL]
}
