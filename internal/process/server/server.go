// Package server serves the HTTP API and the streaming client protocol of one node.
//
// The JSON documents are the public types of package client, so both ends share one definition.
package server

import (
	"cmp"
	"context"
	"crypto/rand"
	"log/slog"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/contract/wire/protocol"
	"github.com/nivara-health/quorate/internal/library/access"
	"github.com/nivara-health/quorate/internal/library/catalog"
	"github.com/nivara-health/quorate/internal/process/connlimit"
	"github.com/nivara-health/quorate/internal/process/fairshare"
	"github.com/nivara-health/quorate/internal/process/issuer"
	"github.com/nivara-health/quorate/internal/process/readlog"
	"github.com/nivara-health/quorate/internal/process/tenantlimit"
	"github.com/nivara-health/quorate/internal/protocol/matching"
)

const modulesPath = "/v1/modules"

// Backend is the node behind a Server. Its methods are safe for concurrent use and do not block.
type Backend interface {
	// Handle calls respond once, from any goroutine, with a Response that the server may modify.
	Handle(request *wire.Request, respond func(*wire.Response))
	Describe() *wire.ClusterDescription
	GetLeaderTable() *wire.LeaderTable
	// GetCatalog returns nil until the node has a catalog.
	GetCatalog() *catalog.Catalog
	// RefreshCatalog asks the control group for its catalog, and calls done on an answer or a timeout.
	RefreshCatalog(done func())
	// ConfirmCatalog reports whether GetCatalog now includes every change that had succeeded before the call.
	ConfirmCatalog(done func(isConfirmed bool))
	// ConfirmDistribution reports whether more than half of the nodes have the current catalog.
	ConfirmDistribution(done func(isOnMajority bool))
	IsReady() bool
	// AnnounceRestart calls done with the peers that will not restart without regard to this node, until WithdrawRestart.
	AnnounceRestart(done func(stayingNodes []group.NodeID))
	WithdrawRestart()
	// GetLiveness tells which members are up. One whose state is unknown is absent.
	GetLiveness() map[group.NodeID]bool
	// HasTokenLease is false once the node has been unable to learn of revocations for too long.
	HasTokenLease() bool
	GetUnixNanos() int64
	// GetTickInterval returns the time between two proposals of commands, or 0, and GetTickDelay the time until the next.
	GetTickInterval() time.Duration
	GetTickDelay() time.Duration
	// ForceRecovery lets this node's replica recover its group from a bare majority.
	ForceRecovery(id group.ID) error
	// ConfirmClock accepts this node's clock after a step.
	ConfirmClock() error
}

// Config configures a Server.
type Config struct {
	// ClusterID is public, as in the node's certificate.
	ClusterID string
	Backend   Backend
	NodeID    group.NodeID
	// NodeURL is the URL at which the node's peers reach it.
	NodeURL       string
	Credentials   *access.Registry
	ClusterSecret []byte
	Host          Host
	ReadLog       *readlog.Log
	// Issuer is nil unless the cluster accepts OIDC tokens.
	Issuer *issuer.Verifier
	// TenantRequestsPerSecond must be positive.
	TenantRequestsPerSecond int
	// AssessArchive and ListArchiveLocations may be nil.
	AssessArchive        func(zone string) client.ArchiveSurvival
	ListArchiveLocations func() []client.ArchiveLocation
	// Links may be nil. All peers are then near and reach each other.
	Links Links
	// Webhooks may be nil. The node then accepts no events.
	Webhooks Webhooks
	// AllowsSpares is that of config.Node.
	AllowsSpares bool
	// ExplainUnreadiness, unless it is nil, returns a known reason why the node is not ready, or "".
	ExplainUnreadiness func() string
	// Metrics serves /metrics and Profiler serves /debug/pprof/, if they are set.
	Metrics, Profiler http.Handler
	Logger            *slog.Logger
}

// Server is the http.Handler of a node's clients.
type Server struct {
	backend              Backend
	nodeID               group.NodeID
	nodeURL              string
	authorizer           *authorizer
	host                 Host
	readLog              *readlog.Log
	assessArchive        func(zone string) client.ArchiveSurvival
	links                Links
	listArchiveLocations func() []client.ArchiveLocation
	explainUnreadiness   func() string
	processID            string
	logger               *slog.Logger
	router               http.Handler
	// lifetime ends with Close.
	lifetime context.Context
	cancel   context.CancelFunc
	// requestMemory and streamMemory count the bytes of unfinished HTTP requests and of streams.
	requestMemory, streamMemory *fairshare.Budget
	streamSlots, feedSlots      *fairshare.Budget
	// feedConversionMutex limits the conversion of pages to JSON to one core, which leaves the others to commands.
	feedConversionMutex sync.Mutex
	// conversions has one element for each large result that is being converted to JSON.
	conversions chan struct{}

	statementUpload matching.Upload
}

// endpoint returns the JSON document of a successful request: encoded, or as a Go value.
type endpoint func(w http.ResponseWriter, r *http.Request) (any, *problem)

// methods holds one path's endpoints by HTTP method.
type methods map[string]endpoint

// New returns a Server.
func New(config Config) *Server {
	s := &Server{backend: config.Backend, nodeID: config.NodeID, explainUnreadiness: config.ExplainUnreadiness, logger: cmp.Or(config.Logger, slog.Default())}
	s.links = cmp.Or[Links](config.Links, localLinks{})
	s.requestMemory, s.streamMemory = fairshare.NewBudget(tenantPercent), fairshare.NewBudget(tenantPercent)
	s.authorizer = &authorizer{
		backend: config.Backend, nodeID: config.NodeID, credentials: config.Credentials, clusterSecret: config.ClusterSecret,
		host: config.Host, issuer: config.Issuer,
		tenants: tenantAdmission{limiter: tenantlimit.New(config.TenantRequestsPerSecond), requestMemory: s.requestMemory, startTime: time.Now()},
	}
	s.host, s.processID, s.nodeURL = config.Host, rand.Text(), strings.TrimSuffix(config.NodeURL, "/")
	s.conversions, s.listArchiveLocations = make(chan struct{}, maxConversionCount), config.ListArchiveLocations
	s.assessArchive, s.readLog = config.AssessArchive, config.ReadLog
	s.streamSlots, s.feedSlots = fairshare.NewBudget(tenantPercent), fairshare.NewBudget(tenantFeedPercent)
	s.lifetime, s.cancel = context.WithCancel(context.Background())

	s.router = s.newRouter(config)
	return s
}

// ConfigureHTTPServer enables cleartext HTTP/2, which streams need, and bounds
// headers and idle connections. Streams rule out ReadTimeout and WriteTimeout.
func ConfigureHTTPServer(httpServer *http.Server) {
	httpServer.Protocols = &http.Protocols{}
	httpServer.Protocols.SetHTTP1(true)
	httpServer.Protocols.SetHTTP2(true)
	httpServer.Protocols.SetUnencryptedHTTP2(true)
	httpServer.HTTP2 = &http.HTTP2Config{
		MaxReceiveBufferPerConnection: 4<<20 - 1,
		MaxReceiveBufferPerStream:     4<<20 - 1,
		WriteByteTimeout:              time.Minute,
	}
	httpServer.ReadHeaderTimeout, httpServer.IdleTimeout = 10*time.Second, 2*time.Minute
	httpServer.MaxHeaderBytes = 128 << 10
	httpServer.ConnContext, httpServer.ConnState = connlimit.AddConnection, connlimit.RecordState
}

// ServeHTTP implements http.Handler.
func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	markDirectResponse(w, r, s.nodeURL)
	s.router.ServeHTTP(w, r)
}

// markDirectResponse sets protocol.HeaderDirect if the client has dialed nodeURL. Only then is a refusal definite.
func markDirectResponse(w http.ResponseWriter, r *http.Request, nodeURL string) {
	if dialed := r.Header.Get(protocol.HeaderNodeURL); dialed != "" && strings.TrimSuffix(dialed, "/") == strings.TrimSuffix(nodeURL, "/") {
		w.Header().Set(protocol.HeaderDirect, "true")
	}
}

// Close makes each stream refuse new requests, and end once it has answered the
// others. It returns at once; http.Server.Shutdown then waits for the streams.
func (s *Server) Close() { s.cancel() }

func (m methods) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	serve := m[r.Method]
	if r.Method == http.MethodHead {
		serve = m[http.MethodGet]
	}
	if serve == nil {
		allowed := strings.Join(slices.Sorted(maps.Keys(m)), ", ")
		w.Header().Set("Allow", allowed)
		failure := newProblem(wire.Code_CODE_INVALID_REQUEST, "method is not allowed, expected %s", allowed)
		failure.status = http.StatusMethodNotAllowed
		failure.write(w)
		return
	}
	document, failure := serve(w, r)
	if failure == nil {
		failure = writeDocument(w, r, document)
	}
	if failure != nil {
		failure.write(w)
	}
}

func newHealthEndpoint(clusterID string) endpoint {
	return func(w http.ResponseWriter, r *http.Request) (any, *problem) {
		w.Header().Set(protocol.HeaderCluster, clusterID)
		return getHealth(w, r)
	}
}

func getHealth(http.ResponseWriter, *http.Request) (any, *problem) {
	return map[string]string{"status": "ok"}, nil
}

func (s *Server) getReadiness(w http.ResponseWriter, r *http.Request) (any, *problem) {
	if unixNanos := s.backend.GetUnixNanos(); unixNanos != 0 {
		w.Header().Set(protocol.HeaderTime, strconv.FormatInt(time.Unix(0, unixNanos).UnixMilli(), 10))
	}
	if s.lifetime.Err() != nil || !s.backend.IsReady() {
		if s.explainUnreadiness != nil {
			if reason := s.explainUnreadiness(); reason != "" {
				return nil, newProblem(wire.Code_CODE_UNAVAILABLE, "node %v is not ready: %s", s.nodeID, reason)
			}
		}
		return nil, newProblem(wire.Code_CODE_UNAVAILABLE, "node %v is not ready", s.nodeID)
	}
	return getHealth(w, r)
}
