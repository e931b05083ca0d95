package localcluster

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"strconv"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/process/provision"
	"github.com/nivara-health/quorate/internal/process/server"
)

// AddSpares brings the cluster to partitionCount partitions through node, and returns once each new one has a proof that
// the trust root verifies. It repeats whatever fails. node needs config.Node.AllowsSpares.
func (c *Cluster) AddSpares(ctx context.Context, node *Node, partitionCount int) error {
	authorityKey, err := os.ReadFile(provision.GetAuditAuthorityKeyPath(c.Directory))
	if err != nil {
		return err
	}
	authority, err := audit.NewSigner(string(bytes.TrimSpace(authorityKey)))
	if err != nil {
		return err
	}
	err = c.waitUntil(ctx, "the addition of spares", func(ctx context.Context) error {
		proposal := &wire.SpareList{}
		if err := c.callNode(ctx, http.MethodGet, node.URL+server.SpareProposalPath+strconv.Itoa(partitionCount), nil, proposal); err != nil {
			return err
		}
		certified, err := provision.CertifySpares(authority, proposal)
		if err != nil {
			return err
		}
		return c.callNode(ctx, http.MethodPost, node.URL+server.SparesPath, certified, &struct{}{})
	})
	for partition := c.PartitionCount; err == nil && partition < partitionCount; partition++ {
		err = c.waitUntil(ctx, fmt.Sprintf("a proof of partition %d", partition), func(ctx context.Context) error { return c.verifyFirstLeaf(ctx, node, partition) })
	}
	return err
}

func (c *Cluster) verifyFirstLeaf(ctx context.Context, node *Node, partition int) error {
	trustRoot, err := client.LoadTrustRoot(c.GetClusterFile().TrustRoot)
	if err != nil {
		return err
	}
	var document json.RawMessage
	if err := c.callNode(ctx, http.MethodGet, fmt.Sprintf("%s/v1/partitions/%d/proofs/0?tree_size=1", node.URL, partition), nil, &document); err != nil {
		return err
	}
	proof, err := client.ParseProof(document)
	if err == nil {
		_, err = trustRoot.Verify(proof)
	}
	return err
}

func (c *Cluster) callNode(ctx context.Context, method, url string, input, output any) error {
	body, err := json.Marshal(input)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+c.state.Token)
	request.Close = true
	httpClient, err := c.GetClusterFile().NewHTTPClient()
	if err != nil {
		return err
	}
	response, err := httpClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if body, err = io.ReadAll(response.Body); err != nil {
		return err
	} else if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s %s: status %d: %s", method, url, response.StatusCode, body)
	}
	return json.Unmarshal(body, output)
}
