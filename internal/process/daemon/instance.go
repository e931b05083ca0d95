package daemon

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"path/filepath"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/loop/systemloop"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/library/handlerlog"
	"github.com/nivara-health/quorate/internal/library/version"
	"github.com/nivara-health/quorate/internal/process/backup"
	"github.com/nivara-health/quorate/internal/process/bootstrap"
	"github.com/nivara-health/quorate/internal/process/certificate"
	"github.com/nivara-health/quorate/internal/process/ledger"
	"github.com/nivara-health/quorate/internal/process/memorybudget"
	"github.com/nivara-health/quorate/internal/process/predecessor"
	"github.com/nivara-health/quorate/internal/process/provision"
	"github.com/nivara-health/quorate/internal/process/quorumstore"
	"github.com/nivara-health/quorate/internal/process/sandbox"
	"github.com/nivara-health/quorate/internal/process/server"
	"github.com/nivara-health/quorate/internal/process/successor"
	"github.com/nivara-health/quorate/internal/process/transport"
	"github.com/nivara-health/quorate/internal/protocol/executor/httpgateway"
	"github.com/nivara-health/quorate/internal/protocol/node"
	"github.com/nivara-health/quorate/internal/protocol/node/gossip"
	"github.com/nivara-health/quorate/internal/protocol/partition/checkpoint"
	"github.com/nivara-health/quorate/internal/protocol/partition/flow"
	"github.com/nivara-health/quorate/internal/protocol/replica/health"
	"github.com/nivara-health/quorate/internal/protocol/replica/recovery"
	"github.com/nivara-health/quorate/internal/protocol/restartmarker"
	"github.com/nivara-health/quorate/internal/protocol/storage"
	"github.com/nivara-health/quorate/internal/protocol/storage/disk"
	"github.com/nivara-health/quorate/internal/protocol/storage/osdisk"
)

const (
	handOverTimeout = 3 * time.Second
	// drainTimeout lets every request but a deployment get its answer.
	drainTimeout = 2500 * time.Millisecond
	closeTimeout = 30 * time.Second
	// loadCancelDelay is how long a stop waits for a loop before it cancels module loads.
	loadCancelDelay = 200 * time.Millisecond
)

// instance is one life of a node, from opening its store until closing it.
type instance struct {
	configPath        string
	executable        string
	compilerArguments []string
	config            *config.Node
	disk              disk.Disk
	logger            *slog.Logger
	// certificates is nil without TLS.
	certificates *certificate.Store
	// writeHandlerLog is nil in production.
	writeHandlerLog func(handlerlog.Record)

	// faults holds the first fault.
	faults        chan error
	runtime       *systemloop.Runtime
	loader        *sandbox.Loader
	restartMarker *restartmarker.Marker
	store         *storage.Store
	entryMemory   *storage.EntryMemory
	transport     *transport.Transport
	gatewayClient *httpgateway.Client
	archive       *checkpoint.Archive
	ledgerArchive *ledger.Archive
	locations     *quorumstore.Maintainer
	accessScores  gossip.AccessScores
	// isSoleLocationWritable is the result of the last probe of an archive with one location.
	isSoleLocationWritable atomic.Bool
	// RecordFounded returns once the archive has the record, or is closed.
	recordFounded func()
	successors    *successor.Watch
	backups       *nodeBackups
	node          *node.Node
	firstStart    *bootstrap.FirstStart
	telemetry     *telemetry
	// removedIDs is set before the node starts.
	removedIDs []group.NodeID
}

// reportFault stops the node, unless err has halted only the replica of one partition, which has logged it.
func (i *instance) reportFault(err error) {
	if errors.Is(err, group.ErrEntryFailed) {
		return
	}
	select {
	case i.faults <- err:
	default:
	}
}

func (i *instance) run(ctx context.Context) (err error) {
	var closeArchive func()
	if i.archive, closeArchive, err = i.openArchive(); err != nil {
		return err
	}
	defer closeArchive()
	var closeBackups func()
	if i.backups, closeBackups, err = i.openBackups(); err != nil {
		return fmt.Errorf("backup: %w", err)
	}
	defer closeBackups()
	i.gatewayClient = httpgateway.New()
	defer i.gatewayClient.Close()
	// The connections of a replaced credential can double their count for a while.
	i.gatewayClient.MaxConnectionCount = getConnectionLimit() / 4
	// This precedes StartWatch, with which a restored node stops the old cluster for good.
	if err := i.gatewayClient.AddGateways(i.config.Cluster.Gateways, i.logger); err != nil {
		return err
	}
	i.faults = make(chan error, 1)
	var stopWatching func()
	err = i.runSlowStep(successorReason, func() (err error) {
		i.successors, stopWatching, err = successor.StartWatch(ctx, successor.WatchConfig{
			Archive: i.ledgerArchive, Node: i.config, ConfigPath: i.getStatePath(), Logger: i.logger, GetUptime: systemUptime.getUptime, OnFault: i.reportFault,
		})
		return err
	})
	if errors.Is(err, context.Canceled) {
		return nil
	} else if err != nil {
		return err
	}
	defer stopWatching()
	defer i.openRestartMarker()()
	i.runtime, i.entryMemory = systemloop.NewAligned(health.TickPeriod), storage.NewEntryMemory()
	// The store opens first: while it verifies its data, peers are refused at once instead of timing out.
	err = i.runSlowStep(storeReason, func() (err error) {
		i.store, err = storage.Open(storage.Options{
			Limits: storage.Limits{LogBytes: i.config.LogBytes}.ScaleCaches(i.config.CacheScale),
			Disk:   i.disk, Runtime: i.runtime, Logger: i.logger,
			OnFault: i.reportFault, RestartMarker: i.restartMarker, EntryMemory: i.entryMemory,
			MapSpillFile: func(byteCount int) ([]byte, func(), error) {
				return osdisk.MapSpillFile(i.config.DataDirectory, byteCount)
			},
		})
		return err
	})
	if err != nil {
		i.runtime.Stop()
		return err
	}
	defer memorybudget.StartEnforcement(i.store, i.config.CacheScale)()
	i.loader = sandbox.NewLoader(sandbox.Options{
		CacheDirectory: cmp.Or(i.config.CacheDirectory, filepath.Join(i.config.DataDirectory, "cache")), Logger: i.logger,
		WriteHandlerLog: i.writeHandlerLog, CompilerArguments: i.compilerArguments,
	})
	i.transport, i.telemetry = i.createTransport(), i.openTelemetry()
	defer i.telemetry.closeTracer()
	i.gatewayClient.GetUnixNanos = i.runtime.GetUnixNanos
	defer func() { err = i.closeComponents(err) }()
	if err := i.checkPlacement(); err != nil {
		return err
	}

	self, _ := i.config.Cluster.GetPeer(i.config.ID)
	listener, err := i.openListener(self)
	if err != nil {
		return err
	}
	defer listener.Close()
	if err := i.startNode(); err != nil {
		return err
	}
	i.logger.Info("serving", "url", self.URL, "data_directory", i.config.DataDirectory)
	return i.serve(ctx, listener)
}

func (i *instance) createTransport() *transport.Transport {
	transportConfig := transport.Config{
		PlacementDigest: i.config.Cluster.Placement.ComputeDigest(),
		ClusterID:       i.config.Cluster.ID, NodeID: i.config.ID, Secret: i.config.ClusterSecret, Addresses: i.listAddresses(i.config.Cluster.Nodes), Logger: i.logger,
	}
	transportConfig.OnFault, transportConfig.Runtime = i.reportFault, i.runtime
	transportConfig.MaxAbsence = recovery.RecordLifetime
	transportConfig.AreAddressesCurrent = func() bool { return i.node.ArePeersCurrent() }
	transportConfig.GetRecordedProtocolVersion = func() uint32 { return i.node.GetRecordedProtocolVersion() }
	if i.certificates != nil {
		transportConfig.Certificates = i.certificates
	}
	return transport.New(transportConfig)
}

func (i *instance) listAddresses(peers []config.Peer) map[group.NodeID]string {
	addresses := map[group.NodeID]string{}
	for _, peer := range peers {
		if !slices.Contains(i.removedIDs, peer.ID) {
			addresses[peer.ID] = cmp.Or(i.config.DialAddresses[peer.ID], peer.GetAddress())
		}
	}
	return addresses
}

// startNode returns once the node may receive messages.
func (i *instance) startNode() error {
	isFirstStart, err := provision.HasBootstrapMarker(i.getStatePath(), i.config)
	if err != nil {
		return err
	}
	if cluster := &i.config.Cluster; len(cluster.AuditMemberships) != cluster.GetTotalPartitionCount() {
		return fmt.Errorf("cluster.audit_memberships has %d entries, expected %d", len(cluster.AuditMemberships), cluster.GetTotalPartitionCount())
	}
	signer, err := i.loadSigner()
	if err != nil {
		return fmt.Errorf("signing_key: %w", err)
	}
	created := make(chan struct{})
	nodeConfig := node.Config{
		ID: i.config.ID, Cluster: &i.config.Cluster, Runtime: i.runtime, Network: i.transport, Store: i.store, Outputs: &flow.OutputWindow{},
		Loader: i.loader, VerifyArtifact: i.loader.Verify, GatewayClient: i.gatewayClient, Logger: i.logger, ProcessorCount: runtime.GOMAXPROCS(0),
		SetPeers: func(peers []config.Peer) { i.transport.SetAddresses(i.listAddresses(peers)) },
		Signer:   signer, Create: isFirstStart, OnCreated: func() { close(created) }, OnFault: i.reportFault, Archive: i.archive,
		ReadIdleShare: newIdleShareReader(), ReadCPUUsage: newCPUUsageReader(),
		ReadDiskUsage:         newDiskUsageReader(i.config.DataDirectory, i.store.SumRetainedLogBytes),
		GetAbsenceCount:       i.transport.GetAbsenceCount,
		GetArchiveLeaseExpiry: i.successors.GetLeaseExpiry, IsAwaitingArchiveCheck: i.successors.IsAwaitingCheck,
		GetArchiveCheckDuration: i.successors.GetCheckDuration,
		HasServingRecord:        i.successors.HasServingRecord, Backups: i.backups.getLocation(), ArchiveAccessScores: &i.accessScores,
	}
	i.configureClock(&nodeConfig)
	i.telemetry.configureNode(&nodeConfig)
	i.configureRowFaults(&nodeConfig)
	if i.node, err = node.New(nodeConfig); err != nil {
		return err
	}
	if err := version.CheckSupported(i.node.GetProtocolVersion()); err != nil {
		return err
	}
	if err := i.refuseRemovedNodes(); err != nil {
		return err
	}
	i.node.SetRemovalBlocked(true)
	i.transport.SetReceiver(i.node)
	i.node.Start()
	if !isFirstStart {
		return nil
	}
	select {
	case <-created:
		if err := provision.RemoveBootstrapMarker(i.getStatePath()); err != nil {
			return err
		}
		go i.recordFounded()
		return nil
	case err := <-i.faults:
		return err
	}
}

func (i *instance) serve(ctx context.Context, listener net.Listener) error {
	metrics := newMetrics(i.node, i.transport, i.store, i.telemetry)
	host, err := i.openHost()
	if err != nil {
		return err
	}
	readLog, err := i.openReadLog()
	if err != nil {
		return err
	}
	defer readLog.Close()
	defer host.startSynchronizing()()
	watchContext, stopWatching := context.WithCancel(ctx)
	defer stopWatching()
	go i.watchURLs(watchContext)
	go i.maintainLocations(watchContext)
	go i.runBackupSchedule(watchContext)
	go i.successors.RecordServing(watchContext, i.node)
	go i.initializeUpgradedArchive(watchContext, host.execute)
	self, _ := i.config.Cluster.GetPeer(i.config.ID)
	verifier := i.startIssuerVerifier(watchContext)
	var clientServer *server.Server
	clientServer = server.New(server.Config{
		NodeURL: self.URL, ClusterID: i.config.Cluster.ID, ClusterSecret: i.config.ClusterSecret,
		ListArchiveLocations: i.listLocations, AssessArchive: i.assessArchive, Links: i.node, AllowsSpares: i.config.AllowsSpares,
		Backend: metrics, NodeID: i.config.ID, Credentials: host.registry, Host: host, Profiler: i.createProfiler(),
		Webhooks: i.gatewayClient, Issuer: verifier, TenantRequestsPerSecond: i.config.Cluster.GetTenantRequestsPerSecond(),
		Logger: i.logger, ReadLog: readLog, ExplainUnreadiness: i.explainUnreadiness,
		Metrics: metrics.newHandler(func(emit emitter) {
			i.collectHost(emit, host, clientServer)
			collectReadLog(emit, readLog.GetStatistics())
		}),
	})
	httpServer := &http.Server{Handler: i.createHandler(clientServer, self.URL, host), ErrorLog: newHTTPErrorLog(i.logger)}
	server.ConfigureHTTPServer(httpServer)
	defer httpServer.Close()
	defer clientServer.Close()
	go func() { i.reportFault(httpServer.Serve(listener)) }()

	select {
	case err := <-i.faults:
		i.restartMarker.Invalidate()
		i.logger.Error("stopping all replicas after a fault of this host", "error", err)
		return fmt.Errorf("node %s stopped: %w", i.config.ID, err)
	case <-ctx.Done():
	case <-host.restarts:
		err = ErrRestartRequested
	}
	i.logger.Info("handing leadership over before stopping")
	handedOver := make(chan struct{})
	i.node.HandOver(func() { close(handedOver) })
	select {
	case <-handedOver:
	case <-time.After(handOverTimeout):
	}
	callsDrained := make(chan struct{})
	i.node.DrainGatewayCalls(func() { close(callsDrained) })
	clientServer.Close()
	drainContext, cancel := context.WithTimeout(context.Background(), drainTimeout)
	defer cancel()
	_ = httpServer.Shutdown(drainContext) // On a timeout, Close ends the remaining requests.
	select {
	case <-callsDrained:
	case <-drainContext.Done():
	}
	return err
}

func (i *instance) createHandler(clientServer *server.Server, nodeURL string, host *host) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("/", clientServer)
	mux.Handle(transport.Path, i.transport)
	mux.Handle("POST "+backup.PeerPath, backup.PeerHandler{ClusterSecret: i.config.ClusterSecret, Export: i.node.Export})
	mux.HandleFunc("POST "+actionCopyPath, host.serveActionCopy)
	mux.Handle("GET "+predecessor.ArchivedEndsPath, predecessor.EndsHandler{
		NodeURL: nodeURL, KeyFile: i.config.Archive.KeyFile,
		ListEnds: func(ctx context.Context) []ledger.RequiredEnd {
			return i.listArchivedEnds(ctx, host.execute)
		},
	})
	mux.HandleFunc(bootstrap.NewClusterPath, func(w http.ResponseWriter, _ *http.Request) {
		hasLog := func(report node.ReplicaReport) bool { return report.Details.LastIndex > recovery.GenesisIndex }
		i.firstStart.ServeNewCluster(w, slices.ContainsFunc(i.node.ListReplicas(), hasLog))
	})
	return mux
}

// createProfiler returns nil unless profiling is enabled.
func (i *instance) createProfiler() http.Handler {
	if !i.config.EnableProfiling {
		return nil
	}
	mux := http.NewServeMux()
	for path, handler := range map[string]http.HandlerFunc{"": pprof.Index, "profile": pprof.Profile, "trace": pprof.Trace} {
		mux.Handle("/debug/pprof/"+path, handler)
	}
	return mux
}

// closeComponents returns cause, or else the error of closing. A store on a
// failed disk may never close. The process must then exit, whatever the cause was.
func (i *instance) closeComponents(cause error) error {
	closed := make(chan error, 1)
	go func() {
		i.transport.Close()
		i.stopLoops()
		i.gatewayClient.Close()
		closed <- i.store.Close()
	}()
	select {
	case err := <-closed:
		return cmp.Or(cause, err)
	case <-time.After(closeTimeout):
		i.restartMarker.Invalidate()
		return fmt.Errorf("the store did not close within %s; start the node again", closeTimeout)
	}
}

// stopLoops also closes the loader, early if a loop is blocked in a compilation or waits for memory.
func (i *instance) stopLoops() {
	stopped := make(chan struct{})
	go func() {
		i.runtime.Stop()
		close(stopped)
	}()
	select {
	case <-stopped:
	case <-time.After(loadCancelDelay):
	}
	i.entryMemory.Close()
	i.loader.Close()
	<-stopped
}
