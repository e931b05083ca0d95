// Package predecessor lets a restore ask the nodes of the cluster that it replaces whether they still run, and how far
// they have archived.
//
// No request changes a node, so a test of a restore cannot stop a cluster this way. A restore has neither a token nor the
// certificate authority of the old cluster, so the answers are not authenticated. They can only refuse or delay a restore.
package predecessor

import (
	"context"
	"crypto/tls"
	"net/http"
	"sync"
	"time"

	"github.com/nivara-health/quorate/internal/contract/wire/protocol"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/library/dialer"
	"github.com/nivara-health/quorate/internal/process/certificate"
)

// probeTimeout bounds FindRunning, for all nodes together.
const probeTimeout = 3 * time.Second

func newHTTPClient() *http.Client {
	return &http.Client{
		Transport:     &http.Transport{DialContext: dialer.DialContext, DisableKeepAlives: true, TLSClientConfig: &tls.Config{InsecureSkipVerify: true}},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
}

// FindRunning returns the cluster ID of each node that answers at one of nodeURLs, if that cluster has the same
// original as clusterID. An address may have a new owner.
func FindRunning(ctx context.Context, nodeURLs []string, clusterID string) (clusterIDByURL map[string]string) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	foundIDs := make([]string, len(nodeURLs))
	var probes sync.WaitGroup
	for index, nodeURL := range nodeURLs {
		probes.Go(func() { foundIDs[index] = fetchClusterID(ctx, nodeURL) })
	}
	probes.Wait()
	expectedID, _ := config.SplitClusterID(clusterID)
	clusterIDByURL = map[string]string{}
	for index, foundID := range foundIDs {
		if originalID, _ := config.SplitClusterID(foundID); originalID == expectedID {
			clusterIDByURL[nodeURLs[index]] = foundID
		}
	}
	return clusterIDByURL
}

// fetchClusterID returns "" unless a node answers. Older releases name their cluster only in their certificate.
func fetchClusterID(ctx context.Context, nodeURL string) string {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, nodeURL+"/healthz", nil)
	if err != nil {
		return ""
	}
	response, err := newHTTPClient().Do(request)
	if err != nil {
		return ""
	}
	defer response.Body.Close()
	if clusterID := response.Header.Get(protocol.HeaderCluster); clusterID != "" || response.TLS == nil {
		return clusterID
	}
	return certificate.GetClusterID(response.TLS.PeerCertificates[0])
}
