package localcluster

import (
	"bufio"
	"context"
	"fmt"
	"net/http"
	"strconv"
	"strings"

	"github.com/nivara-health/quorate/client"
)

// ReadStepCounts returns how often the running process of node has reached each protocol step.
func (c *Cluster) ReadStepCounts(ctx context.Context, node *Node) (map[string]int, error) {
	return c.readCounter(ctx, node, "quorate_protocol_steps_total", "step")
}

// ReadDivergenceCounts returns, by group, how often a replica in the running process of node has differed from the majority.
func (c *Cluster) ReadDivergenceCounts(ctx context.Context, node *Node) (map[string]int, error) {
	return c.readCounter(ctx, node, "quorate_replica_divergences_total", "group")
}

// ReadReplicaGauge returns the node's metric called name, by group.
func (c *Cluster) ReadReplicaGauge(ctx context.Context, node *Node, name string) (map[string]int, error) {
	return c.readCounter(ctx, node, name, "group")
}

// readCounter returns the values of a counter by its only label.
func (c *Cluster) readCounter(ctx context.Context, node *Node, name, label string) (map[string]int, error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, node.URL+"/metrics", nil)
	if err != nil {
		return nil, err
	}
	request.Close = true
	request.Header.Set("Authorization", "Bearer "+c.state.Token)
	httpClient, err := (&client.ClusterFile{CertificateAuthority: c.authorityPath}).NewHTTPClient()
	if err != nil {
		return nil, err
	}
	response, err := httpClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s answers /metrics with status %d", node.Name, response.StatusCode)
	}
	counts, lines := map[string]int{}, bufio.NewScanner(response.Body)
	for lines.Scan() {
		if sample, isFound := strings.CutPrefix(lines.Text(), name+"{"+label+`="`); isFound {
			labelValue, value, _ := strings.Cut(sample, `"} `)
			count, err := strconv.ParseFloat(value, 64)
			if err != nil {
				return nil, fmt.Errorf("%s of %s %s on %s: %w", name, label, labelValue, node.Name, err)
			}
			counts[labelValue] = int(count)
		}
	}
	return counts, lines.Err()
}
