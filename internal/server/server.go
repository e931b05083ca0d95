// Package server serves the HTTP API and the streaming client protocol of one node.
//
// The JSON documents are the public types of package client, so both ends share one definition.
package server

import (
	"cmp"
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/hex"
	"log/slog"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/nivara-health/quorate/internal/catalog"
	"github.com/nivara-health/quorate/internal/group"
	"github.com/nivara-health/quorate/internal/server/protocol"
	"github.com/nivara-health/quorate/internal/wire"
	"github.com/nivara-health/quorate/internal/wire/wireconnect"
)

const modulesPath = "/v1/modules"

// Backend is the node behind a Server. Its methods are safe for concurrent use and do not block.
type Backend interface {
	// Handle calls respond once, from any goroutine, with a Response that the server may modify.
	Handle(request *wire.Request, respond func(*wire.Response))
	Describe() *wire.ClusterDescription
	// GetCatalog returns nil until the node has a catalog.
	GetCatalog() *catalog.Catalog
	// RefreshCatalog asks the control group for its catalog, and calls done on an answer or a timeout.
	RefreshCatalog(done func())
	IsReady() bool
	GetUnixNanos() int64
	// ForceRecovery lets this node's replica recover its group from a bare majority.
	ForceRecovery(id group.ID) error
	// ConfirmClock accepts this node's clock after a step.
	ConfirmClock() error
}

// Config configures a Server.
type Config struct {
	Backend Backend
	NodeID  group.NodeID
	// TokenHash is the SHA-256 hash of the bearer token, in hexadecimal.
	TokenHash string
	// Metrics serves /metrics, if it is set.
	Metrics http.Handler
	Logger  *slog.Logger
}

// Server is the http.Handler of a node's clients.
type Server struct {
	backend   Backend
	nodeID    group.NodeID
	tokenHash []byte
	logger    *slog.Logger
	mux       *http.ServeMux
	// lifetime ends with Close.
	lifetime context.Context
	cancel   context.CancelFunc
	// reservedBytes is the memory charged to unfinished HTTP requests.
	reservedBytes atomic.Int64
	streamCount   atomic.Int32
}

// endpoint returns the JSON document of a successful request: encoded, or as a Go value.
type endpoint func(w http.ResponseWriter, r *http.Request) (any, *problem)

// methods holds one path's endpoints by HTTP method.
type methods map[string]endpoint

// New returns a Server. With a malformed TokenHash it refuses every token.
func New(config Config) *Server {
	s := &Server{backend: config.Backend, nodeID: config.NodeID, logger: cmp.Or(config.Logger, slog.Default()), mux: http.NewServeMux()}
	s.tokenHash, _ = hex.DecodeString(config.TokenHash)
	s.lifetime, s.cancel = context.WithCancel(context.Background())

	s.mux.Handle("/healthz", methods{http.MethodGet: getHealth})
	s.mux.Handle("/readyz", methods{http.MethodGet: s.getReadiness})
	for pattern, handler := range map[string]methods{
		"/v1/commands/{module}/{handler}":                {http.MethodPost: s.postCommand},
		"/v1/queries/{module}/{handler}":                 {http.MethodPost: s.postQuery},
		"/v1/partitions/{partition}/proofs/{leaf_index}": {http.MethodGet: s.getProof},
		"/v1/partitions/{partition}/root":                {http.MethodGet: s.getRoot},
		"/v1/partitions/{partition}/effects":             {http.MethodGet: s.getEffects, http.MethodPost: s.postEffectOperation},
		"/v1/status":                                     {http.MethodGet: s.getStatus},
		modulesPath:                                      {http.MethodGet: s.getModules, http.MethodPost: s.postModule},
		"/v1/groups/{partition}/force-recovery":          {http.MethodPost: s.postForceRecovery},
		"/v1/clock/confirm":                              {http.MethodPost: s.postConfirmClock},
	} {
		s.mux.Handle(pattern, s.Authenticate(s.limitMemory(handler)))
	}
	_, service := wireconnect.NewQuorateServiceHandler(streamService{s}, connect.WithCodec(protocol.Codec{}),
		connect.WithCompression("gzip", nil, nil), connect.WithReadMaxBytes(protocol.MaxRequestBatchBytes))
	s.mux.Handle(wireconnect.QuorateServiceDescribeProcedure, s.Authenticate(service))
	s.mux.Handle(wireconnect.QuorateServiceStreamProcedure, s.Authenticate(service))
	if config.Metrics != nil {
		s.mux.Handle("/metrics", s.Authenticate(config.Metrics))
	}
	s.mux.Handle("/", s.Authenticate(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		newProblem(wire.Code_CODE_NOT_FOUND, "no route matches the request's path").write(w)
	})))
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
}

// ServeHTTP implements http.Handler.
func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) { s.mux.ServeHTTP(w, r) }

// Close makes each stream refuse new requests, and end once it has answered the
// others. It returns at once; http.Server.Shutdown then waits for the streams.
func (s *Server) Close() { s.cancel() }

// Authenticate passes to next only the requests with the cluster's bearer token.
func (s *Server) Authenticate(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
		hash := sha256.Sum256([]byte(token))
		if !strings.EqualFold(scheme, "Bearer") || subtle.ConstantTimeCompare(hash[:], s.tokenHash) != 1 {
			w.Header().Set("WWW-Authenticate", "Bearer")
			newProblem(wire.Code_CODE_UNAUTHENTICATED, "header Authorization must hold the cluster's bearer token").write(w)
			return
		}
		next.ServeHTTP(w, r)
	})
}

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
	if document, failure := serve(w, r); failure != nil {
		failure.write(w)
	} else {
		writeJSON(w, http.StatusOK, "application/json", document)
	}
}

func getHealth(http.ResponseWriter, *http.Request) (any, *problem) {
	return map[string]string{"status": "ok"}, nil
}

func (s *Server) getReadiness(w http.ResponseWriter, r *http.Request) (any, *problem) {
	if s.lifetime.Err() != nil || !s.backend.IsReady() {
		return nil, newProblem(wire.Code_CODE_UNAVAILABLE, "node %v is not ready", s.nodeID)
	}
	return getHealth(w, r)
}
