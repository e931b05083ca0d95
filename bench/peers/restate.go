package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"os"
)

// restateConfig takes a node's name, directory, whether it provisions the cluster, the first node's
// address, and its own node, admin and ingress addresses. Explicit addresses keep it from detecting a public one.
const restateConfig = `
node-name = %q
base-dir = %q
auto-provision = %t
default-num-partitions = 8
default-replication = 3
default-journal-retention = "0s"
disable-telemetry = true
disable-prometheus = true
log-filter = "error"
shutdown-timeout = "2s"
listen-mode = "tcp"
bind-ip = "127.0.0.1"
advertised-host = "127.0.0.1"
default-thread-pool-size = 4
metadata-client.addresses = ["http://%s"]
bind-address = %[5]q
advertised-address = "http://%[5]s"
admin.bind-address = %[6]q
admin.advertised-address = "http://%[6]s"
ingress.bind-address = %[7]q
ingress.advertised-address = "http://%[7]s"
networking.disable-compression = true
`

// restateCluster is five nodes with replication 3, and one process that runs the handlers.
type restateCluster struct {
	httpClient  *http.Client
	ingressURLs []string
}

func startRestate(ctx context.Context, d *deployment, workerCount int) (system, error) {
	cluster := &restateCluster{httpClient: &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: workerCount}}}
	for index := range nodeCount {
		name, configPath := formatNodeName(index), d.getNodeDirectory(index)+".toml"
		config := fmt.Appendf(nil, restateConfig, name, d.directory, index == 0,
			d.getAddress(0, 0), d.getAddress(index, 0), d.getAddress(index, 1), d.getAddress(index, 2))
		if err := os.WriteFile(configPath, config, 0o600); err != nil {
			return nil, err
		}
		_, err := d.startProcess(name, "env", "DO_NOT_TRACK=true", "AWS_EC2_METADATA_DISABLED=true", "restate-server", "--no-logo", "--config-file", configPath)
		if err != nil {
			return nil, err
		}
		cluster.ingressURLs = append(cluster.ingressURLs, "http://"+d.getAddress(index, 2))
	}
	handlerAddress := d.getAddress(nodeCount, 0)
	if err := d.startSubcommand("serve-handlers", handlerAddress); err != nil {
		return nil, err
	}
	err := d.waitUntil(ctx, func(ctx context.Context) error {
		return cluster.postJSON(ctx, "http://"+d.getAddress(0, 1)+"/deployments", "", map[string]string{"uri": "http://" + handlerAddress}, &struct{}{})
	})
	if err != nil {
		return nil, err
	}
	// These reads reach every partition through every node, with high probability.
	const probeCount = 200
	return cluster, d.waitUntil(ctx, func(ctx context.Context) (err error) {
		for index := 0; index < probeCount && err == nil; index++ {
			err = cluster.executeCalls(ctx, []*call{{request: request{Handler: "get_ledger", ProviderID: fmt.Sprint(index)}}})
		}
		return err
	})
}

func (c *restateCluster) postJSON(ctx context.Context, url, idempotencyKey string, body, result any) error {
	encoded, err := json.Marshal(body)
	if err != nil {
		return err
	}
	httpRequest, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(encoded))
	if err != nil {
		return err
	}
	httpRequest.Header.Set("Content-Type", "application/json")
	if idempotencyKey != "" {
		httpRequest.Header.Set("Idempotency-Key", idempotencyKey)
	}
	httpResponse, err := c.httpClient.Do(httpRequest)
	if err != nil {
		return err
	}
	defer httpResponse.Body.Close()
	content, err := io.ReadAll(httpResponse.Body)
	if err != nil {
		return err
	}
	if httpResponse.StatusCode >= http.StatusMultipleChoices {
		return fmt.Errorf("POST %s: status %d: %s", url, httpResponse.StatusCode, content)
	}
	return json.Unmarshal(content, result)
}

func (c *restateCluster) executeCalls(ctx context.Context, calls []*call) error {
	r := &calls[0].request
	path := "/member/" + url.PathEscape(r.MemberID)
	if r.MemberID == "" {
		path = "/provider/" + url.PathEscape(r.ProviderID)
	}
	var idempotencyKey string
	if !r.CommandID.IsZero() {
		idempotencyKey = r.CommandID.String()
	}
	return c.postJSON(ctx, c.ingressURLs[rand.IntN(nodeCount)]+path+"/execute", idempotencyKey, r, &calls[0].response)
}

// CountPendingPayouts returns 0: payouts are never delivered, so the backlog decides nothing.
func (c *restateCluster) CountPendingPayouts(context.Context) (uint64, error) { return 0, nil }

func (c *restateCluster) closeClient() { c.httpClient.CloseIdleConnections() }
