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
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/contract/wire/protocol"
	"github.com/nivara-health/quorate/internal/library/dialer"
)

// Defaults of Config.
const (
	DefaultMaxInFlight     = 16384
	DefaultRequestTimeout  = 30 * time.Second
	DefaultOverloadTimeout = time.Second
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
	// ClusterSecret is the cluster_secret of a node's config. Only ForceRecovery needs it, at a node without a token lease.
	ClusterSecret []byte
	// MaxInFlight bounds the unfinished commands and queries; further calls block. So that no partition
	// blocks another, each may exceed it by an equal share of the same number. Batch commands have as many again.
	MaxInFlight int
	// RequestTimeout bounds a request with all its retries. It does not end a page of the feed that keeps arriving.
	RequestTimeout time.Duration
	// OverloadTimeout bounds the time for which a request waits for capacity. It then ends as CodeOverloaded, unexecuted.
	// It does not apply to a batch command or a request that has met an outage, and is longer while such requests drain.
	OverloadTimeout time.Duration
	// DisableRetries makes every request a single attempt.
	DisableRetries bool
	// DisableDirectRouting sends requests only to URLs, which forward them. It
	// adds a hop; set it if the nodes' own addresses are unreachable.
	DisableDirectRouting bool
	// DialAddresses overrides the host:port that the client dials for the host:port in a node's URL, as for a tunnel.
	DialAddresses map[string]string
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
	config Config
	// token replaces config.Token.
	token      atomic.Pointer[string]
	httpClient *http.Client
	tlsConfig  *tls.Config
	// lifetime ends with Close.
	lifetime   context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	// slots are shared by all partitions.
	slots, batchSlots slotPool
	clock             serverClock
	router            router

	mutex sync.Mutex
	// nodes is indexed by URL.
	nodes map[string]*node
	// notices holds the newest leader notice of each partition.
	notices map[int]*wire.LeaderNotice
	// nextRefresh is the refresh that new callers join; it has not begun.
	nextRefresh *refresh
	// refreshMutex is held while a refresh runs.
	refreshMutex sync.Mutex
}

// New validates config and returns a Client. It connects on first use.
func New(config Config) (*Client, error) {
	if len(config.URLs) == 0 || config.Token == "" {
		return nil, errors.New("client.Config: URLs and Token are required")
	}
	if err := validateToken(config.Token); err != nil {
		return nil, fmt.Errorf("client.Config: %w", err)
	}
	if config.MaxInFlight < 0 || config.RequestTimeout < 0 || config.OverloadTimeout < 0 {
		return nil, errors.New("client.Config: MaxInFlight, RequestTimeout and OverloadTimeout must not be negative")
	}
	config.RequestTimeout = cmp.Or(config.RequestTimeout, DefaultRequestTimeout)
	config.OverloadTimeout = cmp.Or(config.OverloadTimeout, DefaultOverloadTimeout)
	transport, err := newHTTPTransport(config.CertificateAuthorityFile)
	if err != nil {
		return nil, fmt.Errorf("client.Config: %w", err)
	}
	c := &Client{
		config:     config,
		router:     router{isDirectRoutingDisabled: config.DisableDirectRouting, followerOffset: rand.IntN(1 << 16)},
		httpClient: &http.Client{Transport: schemeCheckingTransport{dialer.Pool{Transport: transport}}},
		tlsConfig:  transport.TLSClientConfig.Clone(),
		slots:      make(slotPool, cmp.Or(config.MaxInFlight, DefaultMaxInFlight)),
		batchSlots: make(slotPool, cmp.Or(config.MaxInFlight, DefaultMaxInFlight)),
		nodes:      map[string]*node{},
		notices:    map[int]*wire.LeaderNotice{},
	}
	c.token.Store(&config.Token)
	transport.DialContext = c.dialAddress
	for index, nodeURL := range config.URLs {
		if err := validateNodeURL(nodeURL); err != nil {
			return nil, fmt.Errorf("client.Config: URLs[%d] %w", index, err)
		}
		c.router.seeds = append(c.router.seeds, c.getNode(nodeURL))
	}
	c.clock.initialize()
	c.lifetime, c.cancel = context.WithCancel(context.Background())
	c.startGoroutine(c.runMonitor)
	return c, nil
}

// Connect loads the cluster's description and clock, unless it is loaded.
// The first request does so too.
func (c *Client) Connect(ctx context.Context) error {
	_, err := c.getTopology(ctx)
	return err
}

// Close ends all unfinished requests with an error and releases the
// connections. It must not be called from a callback.
func (c *Client) Close() {
	c.mutex.Lock()
	c.cancel()
	c.mutex.Unlock()
	c.goroutines.Wait()
	c.httpClient.CloseIdleConnections()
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
			client: c, url: nodeURL, sent: map[uint64]*call{}, abandoned: map[uint64]abandonedAttempt{},
			wakeup: make(chan struct{}, 1), pacer: protocol.NewBatchPacer(), tickPacer: newTickPacer(),
		}
	}
	return c.nodes[nodeURL]
}

func (c *Client) dialAddress(ctx context.Context, network, address string) (net.Conn, error) {
	return dialer.DialContext(ctx, network, cmp.Or(c.config.DialAddresses[address], address))
}
