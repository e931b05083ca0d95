package client

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"time"
)

// Token describes a bearer token. The cluster never sees the token itself until it is used.
type Token struct {
	// ID is the first 16 hexadecimal digits of the token's SHA-256.
	ID    string   `json:"id"`
	Name  string   `json:"name"`
	Roles []string `json:"roles"`
	// Modules is empty if the roles apply to every module.
	Modules []string `json:"modules,omitempty"`
	// Tenant is empty if the roles apply to every tenant.
	Tenant    string    `json:"tenant,omitempty"`
	CreatedAt time.Time `json:"created_at,omitzero"`
	ExpiresAt time.Time `json:"expires_at,omitzero"`
	Revoked   bool      `json:"revoked"`
}

// TokenRequest describes a token to create.
type TokenRequest struct {
	// TokenHash is the SHA-256 of the token. CreateToken sets it.
	TokenHash Hash      `json:"token_hash"`
	Name      string    `json:"name,omitempty"`
	Roles     []string  `json:"roles,omitempty"`
	Modules   []string  `json:"modules,omitempty"`
	Tenant    string    `json:"tenant,omitempty"`
	ExpiresAt time.Time `json:"expires_at,omitzero"`
	// Replaces is the ID of a token to rotate. The new token takes its name, roles,
	// modules and tenant, and the old one expires after GraceSeconds.
	Replaces     string `json:"replaces,omitempty"`
	GraceSeconds uint32 `json:"grace_seconds,omitempty"`
}

// Revocation is one node's answer to RevokeToken.
type Revocation struct {
	// Replicated is false if the control group has not confirmed the revocation.
	// The node refuses the token anyway, and tells the control group when it returns.
	Replicated bool `json:"replicated"`
	// Complete means that more than half of the nodes have it too, so that all others refuse the token
	// by the end of their token lease. Otherwise one side of a split may accept it for as long as that lasts.
	// It is false while Unarchived is true, and unless every partition has confirmed the hold of the token's work.
	Complete bool `json:"complete"`
	// Unarchived means that the node could not record the revocation in the archive, so that a restore may undo it.
	Unarchived bool `json:"unarchived,omitempty"`
}

// OperatorAction records one request that could change the cluster.
type OperatorAction struct {
	ID        string    `json:"id"`
	Time      time.Time `json:"time"`
	Node      string    `json:"node"`
	TokenID   string    `json:"token_id"`
	TokenName string    `json:"token_name"`
	Request   string    `json:"request"`
	Detail    string    `json:"detail,omitempty"`
	// Status is the HTTP status; 0 if the node stopped before it answered.
	Status int `json:"status"`
	// LeafIndex locates the action's leaf in partition 0's audit tree.
	LeafIndex uint64 `json:"leaf_index"`
}

// Process describes a node's running process.
type Process struct {
	Node string `json:"node"`
	// ProcessID is random, and changes with each start.
	ProcessID string `json:"process_id"`
	Ready     bool   `json:"ready"`
	Build     string `json:"build"`
	// ProtocolVersion is the cluster's. The build implements OldestProtocolVersion to NewestProtocolVersion.
	ProtocolVersion       uint32 `json:"protocol_version"`
	OldestProtocolVersion uint32 `json:"oldest_protocol_version"`
	NewestProtocolVersion uint32 `json:"newest_protocol_version"`
}

// CreateToken generates a token and registers its hash. The returned secret is its only copy.
// It is also returned with CodeOutcomeUnknown, since a rotation may already have ended the old token.
func (c *Client) CreateToken(ctx context.Context, request TokenRequest) (secret string, token Token, err error) {
	secret = "quorate_" + rand.Text()
	request.TokenHash = sha256.Sum256([]byte(secret))
	body, err := json.Marshal(request)
	if err == nil {
		err = c.callHTTP(ctx, httpCall{method: http.MethodPost, path: "/v1/tokens", id: c.NewCommandID(), body: body}, &token)
	}
	if err != nil && GetCode(err) != CodeOutcomeUnknown {
		return "", Token{}, err
	}
	return secret, token, err
}

// ListTokens returns every token that the cluster has had.
func (c *Client) ListTokens(ctx context.Context) ([]Token, error) {
	var list struct{ Tokens []Token }
	err := c.callHTTP(ctx, httpCall{method: http.MethodGet, path: "/v1/tokens"}, &list)
	return list.Tokens, err
}

// RevokeToken revokes a token for good at the node at nodeURL, or at any node if nodeURL is empty.
func (c *Client) RevokeToken(ctx context.Context, nodeURL, tokenID string) (Revocation, error) {
	return c.postRevocation(ctx, nodeURL, tokenID, "")
}

func (c *Client) postRevocation(ctx context.Context, nodeURL, tokenID, query string) (revocation Revocation, err error) {
	path := "/v1/tokens/" + url.PathEscape(tokenID) + "/revoke" + query
	err = c.callHTTP(ctx, httpCall{method: http.MethodPost, nodeURL: nodeURL, path: path, id: c.NewCommandID()}, &revocation)
	return revocation, err
}

// ListOperatorActions returns up to 1,000 actions, oldest first, that follow afterID. afterID may be empty.
func (c *Client) ListOperatorActions(ctx context.Context, afterID string) ([]OperatorAction, error) {
	var list struct{ Actions []OperatorAction }
	err := c.callHTTP(ctx, httpCall{method: http.MethodGet, path: "/v1/operator-actions?after=" + url.QueryEscape(afterID)}, &list)
	return list.Actions, err
}

// FlushReadLog returns once the archive has the records of all reads that the node at nodeURL has answered. It needs the role audit.
func (c *Client) FlushReadLog(ctx context.Context, nodeURL string) error {
	return c.callHTTP(ctx, httpCall{method: http.MethodPost, nodeURL: nodeURL, path: "/v1/read-log/flush"}, &struct{}{})
}

// GetProcess describes the process of the node at nodeURL.
func (c *Client) GetProcess(ctx context.Context, nodeURL string) (*Process, error) {
	return fetchDocument[Process](ctx, c, nodeURL, "/v1/process")
}

// RestartProcess makes one attempt to have the node at nodeURL execute its binary again, if it is still the
// process with processID. The node refuses with CodeUnavailable while one of its groups has no spare voter.
func (c *Client) RestartProcess(ctx context.Context, nodeURL, processID string) error {
	return c.operateNode(ctx, nodeURL, "/v1/process/"+url.PathEscape(processID)+"/restart")
}

// CheckRestart returns nil if every group of the node at nodeURL keeps a majority without it.
func (c *Client) CheckRestart(ctx context.Context, nodeURL string) error {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	if failure := c.sendHTTP(ctx, c.getNode(nodeURL), httpCall{method: http.MethodGet, path: "/v1/process/restartable"}, &struct{}{}); failure != nil {
		return failure
	}
	return nil
}

// RaiseProtocolVersion moves the cluster to a later protocol version. A node whose build does not implement it stops.
func (c *Client) RaiseProtocolVersion(ctx context.Context, version uint32) error {
	return c.callHTTP(ctx, httpCall{method: http.MethodPost, path: fmt.Sprintf("/v1/protocol-version/%d", version), id: c.NewCommandID()}, &struct{}{})
}
