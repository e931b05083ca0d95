package servertest

import (
	"context"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/kv/kvtest"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/access"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/library/catalog"
	"github.com/nivara-health/quorate/internal/library/placement"
	"github.com/nivara-health/quorate/internal/library/schema/schematest"
	"github.com/nivara-health/quorate/internal/process/readlog"
	"github.com/nivara-health/quorate/internal/process/server"
)

// Properties of every Cluster. Placement group rNN is partition NN.
const (
	Token          = "test-token"
	ClusterSecret  = "test-secret"
	PartitionCount = 3
)

var placementTable = placement.Table{RootPartitionCount: PartitionCount, NamedGroups: map[string]group.ID{"r00": 0, "r01": 1, "r02": 2}}

// Cluster is a set of nodes with the module of schematest.NewManifest.
type Cluster struct {
	Nodes []*Node
	// Leaders holds each partition's leader: an index into Nodes, plus 1.
	Leaders [PartitionCount]atomic.Uint32
	// UnlistedCount is how many of the last Nodes are omitted from descriptions, as before they were added.
	UnlistedCount atomic.Int32
	// NonReplicaCount is how many of the last listed Nodes are described as holding no replica.
	NonReplicaCount atomic.Int32
	// Catalog is the control group's.
	Catalog atomic.Pointer[catalog.Catalog]

	ledger ledger
}

// StartCluster starts nodeCount nodes, and stops them when the test ends.
func StartCluster(t testing.TB, nodeCount int) *Cluster {
	return StartConfiguredCluster(t, nodeCount, func(*server.Config) {})
}

// StartConfiguredCluster is StartCluster with configure applied to each server's config.
func StartConfiguredCluster(t testing.TB, nodeCount int, configure func(*server.Config)) *Cluster {
	cluster := &Cluster{ledger: ledger{records: map[string]*wire.Response{}}}
	cluster.Deploy(t, schematest.NewManifest())
	for partition := range PartitionCount {
		tree, err := audit.OpenTree(kvtest.NewStore(), 0)
		require.NoError(t, err)
		cluster.ledger.trees[partition] = tree
		cluster.Leaders[partition].Store(uint32(partition%nodeCount + 1))
	}
	for index := range nodeCount {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		node := &Node{URL: "http://" + listener.Addr().String(), cluster: cluster}
		node.Catalog.Store(cluster.Catalog.Load())
		node.leaderTable.Store(wire.NewLeaderTable(PartitionCount))
		tokenHash := sha256.Sum256([]byte(Token))
		node.Credentials = access.NewRegistry(tokenHash[:])
		node.Credentials.Merge(nil)
		readLog, err := readlog.Open(readlog.Config{
			Directory: t.TempDir(), Logger: slog.New(slog.DiscardHandler), WriteObject: func(context.Context, string, ...[]byte) error { return nil },
		})
		require.NoError(t, err)
		t.Cleanup(readLog.Close)
		serverConfig := server.Config{
			ReadLog: readLog,
			Backend: node, NodeID: group.NodeID(index + 1), NodeURL: node.URL, Credentials: node.Credentials, Host: &node.Host,
			Metrics:       http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "up 1") }),
			ClusterSecret: []byte(ClusterSecret),
			Profiler:      http.NotFoundHandler(),
			Logger:        slog.New(slog.DiscardHandler),

			TenantRequestsPerSecond: 1_000_000,
		}
		configure(&serverConfig)
		node.Server = server.New(serverConfig)
		node.httpServer.Handler = node.Server
		server.ConfigureHTTPServer(&node.httpServer)
		go func() { _ = node.httpServer.Serve(pausableListener{listener, &node.pause}) }()
		t.Cleanup(node.Kill)
		cluster.Nodes = append(cluster.Nodes, node)
	}
	return cluster
}

// Deploy replaces the control group's catalog. Nodes learn of it only by RefreshCatalog.
func (c *Cluster) Deploy(t testing.TB, versions ...*wire.Manifest) {
	compiled, err := catalog.Compile(schematest.NewCatalog(versions...))
	require.NoError(t, err)
	c.Catalog.Store(compiled)
}

// GetURLs returns every node's URL.
func (c *Cluster) GetURLs() (urls []string) {
	for _, node := range c.Nodes {
		urls = append(urls, node.URL)
	}
	return urls
}

// process is a node's server.
type process struct {
	Server      *server.Server
	Credentials *access.Registry
	Host        Host

	httpServer http.Server
	pause      sync.RWMutex
}

// Kill closes the node's listener and connections.
func (p *process) Kill() { _ = p.httpServer.Close() }

// Pause withholds everything that the node sends, until resume is called.
func (p *process) Pause() (resume func()) {
	p.pause.Lock()
	return p.pause.Unlock
}

type pausableListener struct {
	net.Listener
	pause *sync.RWMutex
}

func (l pausableListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	return pausableConnection{connection, l.pause}, err
}

type pausableConnection struct {
	net.Conn
	pause *sync.RWMutex
}

func (c pausableConnection) Write(buffer []byte) (int, error) {
	c.pause.RLock()
	defer c.pause.RUnlock()
	return c.Conn.Write(buffer)
}
