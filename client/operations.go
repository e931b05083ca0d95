package client

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"github.com/nivara-health/quorate/internal/contract/wire/protocol"
)

// deployTimeout covers staging and compiling a module on every partition.
const deployTimeout = 6 * time.Minute

// GetStatus returns any node's view of the cluster, with each leader's report.
func (c *Client) GetStatus(ctx context.Context) (*Status, error) {
	return fetchDocument[Status](ctx, c, "", "/v1/status")
}

// GetStatusFromNode is GetStatus through the node at nodeURL, which needs a connection to every leader.
func (c *Client) GetStatusFromNode(ctx context.Context, nodeURL string) (*Status, error) {
	return fetchDocument[Status](ctx, c, nodeURL, "/v1/status")
}

// GetLocalStatus returns the view of the node at nodeURL, with its own replicas' reports.
func (c *Client) GetLocalStatus(ctx context.Context, nodeURL string) (*Status, error) {
	return fetchDocument[Status](ctx, c, nodeURL, "/v1/status?local=true")
}

// GetRoot returns a partition's audit root as the replica at nodeURL computed it.
// A treeSize of 0 selects that replica's current size.
func (c *Client) GetRoot(ctx context.Context, nodeURL string, partition int, treeSize uint64) (Root, error) {
	path := fmt.Sprintf("/v1/partitions/%d/root", partition)
	if treeSize != 0 {
		path += fmt.Sprintf("?tree_size=%d", treeSize)
	}
	var root Root
	err := c.callHTTP(ctx, httpCall{method: http.MethodGet, nodeURL: nodeURL, path: path}, &root)
	return root, err
}

// Deploy activates a built module on every partition, and returns its code hash.
// Each of sessions advances past the activation, so that no earlier version answers its queries.
func (c *Client) Deploy(ctx context.Context, compressedArtifact []byte, sessions ...*Session) (Hash, error) {
	return c.runDeployment(ctx, "/v1/modules", compressedArtifact, sessions)
}

func (c *Client) runDeployment(ctx context.Context, path string, body []byte, sessions []*Session) (Hash, error) {
	if err := c.Connect(ctx); err != nil {
		return Hash{}, err
	}
	var deployed struct {
		CodeHash     Hash   `json:"code_hash"`
		SessionToken string `json:"session_token"`
	}
	call := httpCall{method: http.MethodPost, path: path, id: c.NewCommandID(), body: body, timeout: deployTimeout}
	if err := c.callHTTP(ctx, call, &deployed); err != nil {
		return Hash{}, err
	}
	for _, session := range sessions {
		if err := session.MergeToken(deployed.SessionToken); err != nil {
			return Hash{}, err
		}
	}
	// If this fails, the first request that needs the new version loads it.
	_ = c.refreshTopology(ctx)
	return deployed.CodeHash, nil
}

// ListModules returns the deployed modules.
func (c *Client) ListModules(ctx context.Context) ([]Module, error) {
	var list struct{ Modules []Module }
	err := c.callHTTP(ctx, httpCall{method: http.MethodGet, path: "/v1/modules"}, &list)
	return list.Modules, err
}

// EffectFilter selects a page of a partition's intents.
type EffectFilter struct {
	Partition int
	// Gateway is empty for all gateways. Limit then applies to each.
	Gateway string
	// Pending selects the pending intents instead of those in any other state.
	Pending       bool
	FirstSequence uint64
	// Limit is at most 1,000; 0 selects 100.
	Limit int
}

// ErrOutcomeAwaited accompanies a valid page of pending intents. The intents that it may lack will have greater sequence numbers.
var ErrOutcomeAwaited = errors.New("the partition awaits the outcome of a cross-partition command, which may add intents")

// ListEffects returns intents in the order of their sequence numbers. The pending ones include those of every earlier
// receipt, unless the error is ErrOutcomeAwaited.
func (c *Client) ListEffects(ctx context.Context, filter EffectFilter) ([]Intent, error) {
	path := fmt.Sprintf("/v1/partitions/%d/effects?gateway=%s&pending=%t&first_sequence=%d&limit=%d",
		filter.Partition, url.QueryEscape(filter.Gateway), filter.Pending, filter.FirstSequence, filter.Limit)
	var list struct {
		Intents       []Intent
		AwaitsOutcome bool `json:"awaits_outcome"`
	}
	err := c.callHTTP(ctx, httpCall{method: http.MethodGet, path: path}, &list)
	if err == nil && list.AwaitsOutcome {
		err = ErrOutcomeAwaited
	}
	return list.Intents, err
}

// OperateEffects commits an operator's action on an outbox. Retries run it once. A pause, resume, resolution or resend
// succeeds only once a restore would keep it. While the archive lacks it, the error has CodeOutcomeUnknown.
func (c *Client) OperateEffects(ctx context.Context, operation EffectOperation) error {
	if err := c.Connect(ctx); err != nil {
		return err
	}
	if operation.ID.IsZero() {
		operation.ID = c.NewCommandID()
	}
	body, err := json.Marshal(operation)
	if err != nil {
		return err
	}
	var answer struct{ Rejection *Rejection }
	path := fmt.Sprintf("/v1/partitions/%d/effects", operation.Partition)
	if err := c.callHTTP(ctx, httpCall{method: http.MethodPost, path: path, id: operation.ID, body: body}, &answer); err != nil {
		return err
	}
	if answer.Rejection != nil {
		return newError(CodeInvalidRequest, "%s: %s", answer.Rejection.Code, answer.Rejection.Message)
	}
	return nil
}

// ForceRecovery tells the node at nodeURL to recover a group, "control" or a
// partition number, from a bare majority of its replicas. Acknowledged commands
// are lost if one of those has an old disk. It returns once recovery has begun.
func (c *Client) ForceRecovery(ctx context.Context, nodeURL, group string) error {
	call := httpCall{nodeURL: nodeURL, path: "/v1/groups/" + url.PathEscape(group) + "/force-recovery"}
	if tokenHash := sha256.Sum256([]byte(*c.token.Load())); len(c.config.ClusterSecret) > 0 {
		call.recoveryProof = protocol.ComputeRecoveryProof(c.config.ClusterSecret, tokenHash[:])
	}
	return c.postOnce(ctx, call)
}

// ConfirmClock tells the node at nodeURL that its clock is correct after a step.
func (c *Client) ConfirmClock(ctx context.Context, nodeURL string) error {
	return c.operateNode(ctx, nodeURL, "/v1/clock/confirm")
}

// Bootstrap allows the node at nodeURL to found its groups although its bootstrap marker is a copy.
// It returns CodeNotFound if the node does not wait for its first start.
func (c *Client) Bootstrap(ctx context.Context, nodeURL string) error {
	return c.operateNode(ctx, nodeURL, "/v1/bootstrap")
}

// operateNode makes one attempt: these actions are not deduplicated, and an operator decides on a repeat.
func (c *Client) operateNode(ctx context.Context, nodeURL, path string) error {
	return c.postOnce(ctx, httpCall{nodeURL: nodeURL, path: path})
}

func (c *Client) postOnce(ctx context.Context, call httpCall) error {
	call.method = http.MethodPost
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	if failure := c.sendHTTP(ctx, c.getNode(call.nodeURL), call, &struct{}{}); failure != nil {
		return failure
	}
	return nil
}
