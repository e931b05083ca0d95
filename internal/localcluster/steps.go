package localcluster

import (
	"bufio"
	"context"
	"fmt"
	"net/http"
	"strconv"
	"strings"
)

// ReadStepCounts returns how often the running process of node has reached each protocol step.
func (c *Cluster) ReadStepCounts(ctx context.Context, node *Node) (map[string]int, error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, node.URL+"/metrics", nil)
	if err != nil {
		return nil, err
	}
	request.Close = true
	request.Header.Set("Authorization", "Bearer "+c.state.Token)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s answers /metrics with status %d", node.Name, response.StatusCode)
	}
	counts, lines := map[string]int{}, bufio.NewScanner(response.Body)
	for lines.Scan() {
		if sample, isStep := strings.CutPrefix(lines.Text(), `quorate_protocol_steps_total{step="`); isStep {
			step, value, _ := strings.Cut(sample, `"} `)
			count, err := strconv.ParseFloat(value, 64)
			if err != nil {
				return nil, fmt.Errorf("the count of step %s on %s: %w", step, node.Name, err)
			}
			counts[step] = int(count)
		}
	}
	return counts, lines.Err()
}
