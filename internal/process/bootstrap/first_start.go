// Package bootstrap decides whether a node with a bootstrap marker may found its groups.
package bootstrap

// A used marker stays beside its config. On new machines, which lack that, only the archive and the peers can show an earlier start.
//
// Restored bootstrap markers on machines without the archive's mount look like a new cluster to each node. But each
// then has its own empty mount point, so a node founds its groups only once its location has the votes of most
// nodes. A node whose mount is missing at a true first start learns that from a peer instead.
//
// Machines that share one empty location wait while a running peer has a history that the location lacks. Without such a peer they
// do not differ from a new cluster to which the markers were copied. So only the file that the cluster's creation has written
// founds a cluster by itself, and a copy does so on an operator's request.

import (
	"cmp"
	"context"
	"io"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/library/delay"
	"github.com/nivara-health/quorate/internal/library/dialer"
	"github.com/nivara-health/quorate/internal/process/certificate"
	"github.com/nivara-health/quorate/internal/process/ledger"
	"github.com/nivara-health/quorate/internal/process/provision"
	"github.com/nivara-health/quorate/internal/process/transport"
)

const (
	// NewClusterPath answers with the cluster's ID for newClusterPeriod after the node has found a chosen
	// location without a history. Later, the asking node could have run before and lost its disk, and a node with a log answers 410.
	NewClusterPath   = transport.Path + "/new-cluster"
	newClusterPeriod = time.Minute
	// Nodes that start together agree within quietVotePeriod, before any logs an error or asks a peer.
	quietVotePeriod, quietVoteInterval = time.Second, 25 * time.Millisecond
	// peerQueryTimeout covers the round trips of TCP, TLS and HTTP to a distant peer, which nothing has measured yet.
	peerQueryTimeout  = 2 * time.Second
	maxPeerQueryCount = 64

	copiedMarkerReason = "a first start waits for a request, since the bootstrap marker is a copy or precedes this boot; if the cluster has never run, " +
		"run 'quorate cluster bootstrap'; otherwise stop the node, delete its marker, and check archive.url"
	peerHistoryReason = "a running node has a history that the archive lacks, so this bootstrap marker may be a restored one; " +
		"if the cluster has run before, stop the node, delete its marker, and check archive.url"
	waitingReason = "a first start waits until most nodes have reached the same archive; " +
		"start the other nodes, and check the mount at archive.url"
)

// FirstStart decides whether a node may found its groups. Its exported fields are set before the first call.
type FirstStart struct {
	Node       *config.Node
	ConfigPath string
	Logger     *slog.Logger
	// Certificates is nil without TLS.
	Certificates *certificate.Store
	// PeerAddresses holds the address at which this node dials each peer.
	PeerAddresses map[group.NodeID]string
	// GetUptime includes the time for which the machine was suspended.
	GetUptime func() time.Duration
	// ServeWhileWaiting opens the node's port and reports reason there. It calls onRequest when an operator requests the bootstrap.
	ServeWhileWaiting func(reason string, onRequest func()) (closePort func(), _ error)

	// newClusterExpiry is the uptime until which the node answers NewClusterPath.
	newClusterExpiry time.Duration
}

// WaitForChosenLocation returns once the node has no bootstrap marker, or may use it.
func (s *FirstStart) WaitForChosenLocation(ctx context.Context) error {
	if hasMarker, err := provision.HasBootstrapMarker(s.ConfigPath, s.Node); !hasMarker {
		return err
	}
	archive, err := ledger.OpenNodeArchive(ctx, s.Node)
	if err != nil {
		return err
	}
	defer archive.Close()
	reason := waitingReason
	var needsRequest atomic.Bool
	if isOriginal, err := provision.IsOriginalMarker(s.ConfigPath); err != nil {
		return err
	} else if !isOriginal {
		reason = copiedMarkerReason
		needsRequest.Store(true)
	}
	var voteErr error
	vote := func() (isDone bool, _ error) {
		var state ledger.LocationState
		switch state, voteErr = archive.VoteAtFirstStart(ctx, &s.Node.Cluster, s.Node.ID); state {
		case ledger.LocationUnchosen:
			return false, refuseUnusableArchive(s.Node, voteErr)
		case ledger.LocationShowsEarlierStart:
			return true, discardRestoredMarker(s.ConfigPath, s.Node.Archive.URL, s.Logger)
		case ledger.LocationWithoutHistory:
			if statusCodes := s.fetchClusterStatuses(ctx); slices.Contains(statusCodes, http.StatusGone) {
				// The founders of a new cluster have a history before the archive has it.
				isConfirmed := slices.Contains(statusCodes, http.StatusOK)
				if !isConfirmed && reason != peerHistoryReason {
					reason = peerHistoryReason
					s.Logger.Error(reason, "archive", s.Node.Archive.URL)
				}
				return isConfirmed, nil
			}
			if needsRequest.Load() {
				return false, nil
			}
			s.newClusterExpiry = s.GetUptime() + newClusterPeriod
		}
		return true, nil
	}
	quietContext, cancel := context.WithTimeout(ctx, quietVotePeriod)
	defer cancel()
	if isDone, err := repeatUntilDone(quietContext, quietVoteInterval, vote); isDone || err != nil {
		return err
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}

	s.Logger.Warn(reason, "archive", s.Node.Archive.URL, "error", voteErr)
	closePort, err := s.ServeWhileWaiting(reason, func() {
		needsRequest.Store(false)
		s.Logger.Warn("an operator has requested the bootstrap; " + waitingReason)
	})
	if err != nil {
		return err
	}
	defer closePort()
	var isConfirmedByPeer atomic.Bool
	var asking sync.WaitGroup
	askContext, stopAsking := context.WithCancel(ctx)
	defer asking.Wait()
	defer stopAsking()
	asking.Go(func() { isConfirmedByPeer.Store(s.waitForPeerOfNewCluster(askContext)) })
	_, err = repeatUntilDone(ctx, ledger.RetryInterval, func() (bool, error) {
		isDone, err := vote()
		return isDone || isConfirmedByPeer.Load(), err
	})
	return cmp.Or(err, ctx.Err())
}

// repeatUntilDone calls attempt until it is done or fails, or ctx ends.
func repeatUntilDone(ctx context.Context, interval time.Duration, attempt func() (bool, error)) (isDone bool, err error) {
	for {
		if isDone, err = attempt(); isDone || err != nil || !delay.SleepFor(ctx, interval) {
			return isDone, err
		}
	}
}

// ServeNewCluster needs no token: it reveals only the ID that a peer's handshake names too.
func (s *FirstStart) ServeNewCluster(w http.ResponseWriter, hasHistory bool) {
	switch {
	case s.GetUptime() < s.newClusterExpiry:
	case hasHistory:
		w.WriteHeader(http.StatusGone)
	default:
		w.WriteHeader(http.StatusNotFound)
		return
	}
	_, _ = io.WriteString(w, s.Node.Cluster.ID) // The peer asks again.
}

// fetchClusterStatuses returns the result of fetchClusterStatus for each node, and 0 for this one.
func (s *FirstStart) fetchClusterStatuses(ctx context.Context) []int {
	statusCodes := make([]int, len(s.Node.Cluster.Nodes))
	var queries errgroup.Group
	queries.SetLimit(maxPeerQueryCount)
	for index, peer := range s.Node.Cluster.Nodes {
		queries.Go(func() error {
			if peer.ID != s.Node.ID {
				statusCodes[index] = s.fetchClusterStatus(ctx, peer)
			}
			return nil
		})
	}
	_ = queries.Wait() // No query returns an error.
	return statusCodes
}

// waitForPeerOfNewCluster returns false if ctx ends first.
func (s *FirstStart) waitForPeerOfNewCluster(ctx context.Context) bool {
	isConfirmed, _ := repeatUntilDone(ctx, ledger.RetryInterval, func() (bool, error) {
		for _, peer := range s.Node.Cluster.Nodes {
			if peer.ID != s.Node.ID && s.fetchClusterStatus(ctx, peer) == http.StatusOK {
				return true, nil
			}
		}
		return false, nil
	})
	return isConfirmed
}

// fetchClusterStatus returns the status with which peer answers NewClusterPath, or 0 unless the answer names this cluster.
func (s *FirstStart) fetchClusterStatus(ctx context.Context, peer config.Peer) int {
	ctx, cancel := context.WithTimeout(ctx, peerQueryTimeout)
	defer cancel()
	scheme, connections := "http://", &http.Transport{DialContext: dialer.DialContext, DisableKeepAlives: true}
	if s.Certificates != nil {
		scheme, connections.TLSClientConfig = "https://", s.Certificates.NewPeerConfig(peer.ID)
	}
	address := s.PeerAddresses[peer.ID]
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, scheme+address+NewClusterPath, nil)
	if err != nil {
		return 0
	}
	response, err := connections.RoundTrip(request)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, int64(len(s.Node.Cluster.ID))+1))
	if err != nil || string(body) != s.Node.Cluster.ID {
		return 0
	}
	return response.StatusCode
}
