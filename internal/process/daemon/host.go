package daemon

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os/exec"
	"sync"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/access"
	"github.com/nivara-health/quorate/internal/library/version"
	"github.com/nivara-health/quorate/internal/process/peerhttp"
	"github.com/nivara-health/quorate/internal/protocol/node"
)

const (
	synchronizeInterval = time.Second
	binaryCheckTimeout  = 3 * time.Second
)

// ErrRestartRequested ends Run after an operator's restart. The caller should execute Options.Executable.
var ErrRestartRequested = errors.New("an operator requested a restart")

// host implements server.Host. Its files lie beside the node's config, so they outlive the data directory.
type host struct {
	*node.Node
	*actionSpool
	*credentialFile
	executable string
	logger     *slog.Logger
	// restarts holds a token once a restart is accepted.
	restarts       chan struct{}
	recordRemovals func(context.Context) error
	checkConfig    func() error
	describePeers  func() peerhttp.Peers
	readWallClock  func() (unixNanos int64)
	clusterSecret  []byte
	access         *accessRecorder
	// removalMutex keeps an action from beginning while updateRemovalBlock finds none.
	removalMutex sync.RWMutex
}

// getFileOwner names the cluster in the files beside the config. A restored cluster
// keeps the ID but has a new secret, and must not inherit those of its predecessor.
func (i *instance) getFileOwner() string {
	return fmt.Sprintf("%s/%.8x", i.config.Cluster.ID, sha256.Sum256(i.config.ClusterSecret))
}

func (i *instance) openCredentials() (*credentialFile, error) {
	initialTokenHash, _ := hex.DecodeString(i.config.TokenHash) // LoadNode has validated it.
	return openCredentialFile(i.getStatePath()+".tokens", i.getFileOwner(), access.NewRegistry(initialTokenHash))
}

func (i *instance) openHost() (*host, error) {
	credentials, err := i.openCredentials()
	if err != nil {
		return nil, err
	}
	return &host{
		Node: i.node, actionSpool: i.newActionSpool(), credentialFile: credentials,
		executable: i.executable, logger: i.logger, restarts: make(chan struct{}, 1),
		recordRemovals: i.newRemovalRecorder(i.getTopology), checkConfig: i.checkStoredConfig, readWallClock: i.runtime.GetUnixNanos,
		describePeers: i.describePeers, clusterSecret: i.config.ClusterSecret, access: &accessRecorder{instance: i, registry: credentials.registry},
	}, nil
}

// Restart implements server.Host.
func (h *host) Restart(ctx context.Context) error {
	if err := h.checkConfig(); err != nil {
		return err
	}
	if h.executable == "" {
		return errors.New("its executable is unknown")
	}
	ctx, cancel := context.WithTimeout(ctx, binaryCheckTimeout)
	defer cancel()
	var build version.Build
	output, err := exec.CommandContext(ctx, h.executable, "version", "--json").Output()
	if err == nil {
		err = json.Unmarshal(output, &build)
	}
	if err != nil {
		return fmt.Errorf("run %s version: %w", h.executable, err)
	}
	if active := h.GetProtocolVersion(); !build.ProtocolVersions.Contains(active) {
		return fmt.Errorf("%s implements protocol versions %s, but the cluster runs %d", h.executable, build.ProtocolVersions, active)
	}
	select {
	case h.restarts <- struct{}{}:
	default:
	}
	return nil
}

// startSynchronizing exchanges tokens and operator actions with the cluster until stop is called.
func (h *host) startSynchronizing() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	// Each task has its own goroutine, so that an unavailable partition 0 does not delay a revocation.
	for name, task := range map[string]func(context.Context) error{
		"tokens": h.synchronizeCredentials, "operator actions": h.forwardActions, "removed nodes": h.recordRemovals,
		"archived revocations": h.access.recordIfLeading, "revocations in a split": h.access.applyRecordsIfSplit,
	} {
		running.Go(func() {
			for hasFailed := false; ctx.Err() == nil; {
				err := task(ctx)
				if err != nil && !hasFailed && ctx.Err() == nil {
					h.logger.Warn("cannot synchronize with the cluster; retrying", "subject", name, "error", err)
				}
				hasFailed = err != nil
				select {
				case <-ctx.Done():
				case <-time.After(synchronizeInterval):
				}
			}
		})
	}
	return func() {
		cancel()
		running.Wait()
	}
}

// execute returns the response if it is CODE_OK.
func (h *host) execute(ctx context.Context, request *wire.Request) (*wire.Response, error) {
	responses := make(chan *wire.Response, 1)
	h.Handle(request, func(response *wire.Response) { responses <- response })
	select {
	case response := <-responses:
		if response.Code != wire.Code_CODE_OK {
			return nil, fmt.Errorf("%s: %s", response.Code, response.Message)
		}
		return response, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (h *host) administer(ctx context.Context, request *wire.AdministrationRequest) error {
	_, err := h.execute(ctx, &wire.Request{Group: uint32(group.ControlID), Operation: &wire.Request_Administration{Administration: request}})
	return err
}
