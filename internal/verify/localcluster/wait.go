package localcluster

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/nivara-health/quorate/internal/library/delay"
)

const (
	// waitTimeout bounds each wait. It allows for a cold start of 64 partitions on two busy cores.
	waitTimeout  = 3 * time.Minute
	probeTimeout = 10 * time.Second
	pollInterval = 50 * time.Millisecond
)

// WaitUntilServing waits until every running process is ready and every
// partition serves. It fails at once if a process has ended unexpectedly.
func (c *Cluster) WaitUntilServing(ctx context.Context) error {
	return c.waitUntil(ctx, "the cluster serves", c.checkServing)
}

func (c *Cluster) checkServing(ctx context.Context) error {
	if c.Gateway.IsRunning() {
		if _, _, err := c.sendProbe(ctx, c.GetGatewayURL()+"/healthz"); err != nil {
			return err
		}
	}
	for _, node := range c.Nodes {
		if !node.IsRunning() {
			continue
		}
		statusCode, body, err := c.sendProbe(ctx, node.URL+"/readyz")
		if err != nil {
			return err
		}
		if statusCode != http.StatusOK {
			return fmt.Errorf("%s answers /readyz with status %d: %s", node.Name, statusCode, body)
		}
	}
	status, err := c.Client.GetStatus(ctx)
	if err != nil {
		return err
	}
	for _, partition := range status.Partitions {
		if !partition.Serving {
			return fmt.Errorf("partition %d does not serve: leader %q, error %q, halt reason %q",
				partition.ID, partition.Leader, partition.Error, partition.HaltReason)
		}
	}
	return nil
}

// waitUntil polls check until it returns nil.
func (c *Cluster) waitUntil(ctx context.Context, condition string, check func(context.Context) error) error {
	deadline := time.Now().Add(waitTimeout)
	for {
		if err := c.CheckProcesses(); err != nil {
			return err
		}
		checkContext, cancel := context.WithTimeout(ctx, probeTimeout)
		err := check(checkContext)
		cancel()
		if err == nil {
			return nil
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("waited %s until %s: %w", waitTimeout, condition, err)
		}
		if !delay.SleepFor(ctx, pollInterval) {
			return fmt.Errorf("wait until %s: %w (last state: %s)", condition, context.Cause(ctx), err.Error())
		}
	}
}

func (c *Cluster) sendProbe(ctx context.Context, url string) (statusCode int, body []byte, err error) {
	const maxBodyBytes = 512
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return 0, nil, err
	}
	request.Close = true
	httpClient, err := c.GetClusterFile().NewHTTPClient()
	if err != nil {
		return 0, nil, err
	}
	response, err := httpClient.Do(request)
	if err != nil {
		return 0, nil, err
	}
	defer response.Body.Close()
	body, err = io.ReadAll(io.LimitReader(response.Body, maxBodyBytes))
	return response.StatusCode, body, err
}
