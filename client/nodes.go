package client

import (
	"context"
	"encoding/json"
	"net/http"
	"net/url"
)

// NodeState is a node's role in placement.
type NodeState string

// The states of a node.
const (
	// NodeActive receives replicas.
	NodeActive NodeState = "active"
	// NodeDraining releases its replicas and goes on routing requests.
	NodeDraining NodeState = "draining"
	// NodeLeaving releases its replicas and then becomes NodeRemoved.
	NodeLeaving NodeState = "leaving"
	// NodeRemoved is refused by its peers, for good.
	NodeRemoved NodeState = "removed"
)

// NodeAddress is the body of a request that adds a node.
type NodeAddress struct {
	URL  string `json:"url"`
	Zone string `json:"zone,omitempty"`
}

// NodePlacement is a node as the control group has recorded it.
type NodePlacement struct {
	ID string `json:"id"`
	NodeAddress
	State    NodeState `json:"state"`
	Liveness Liveness  `json:"liveness"`
	// ReplicaCount includes the replicas that the node is receiving or giving up.
	ReplicaCount int `json:"replica_count"`
	// LeaderCount is the number of partitions whose preferred leader the node is.
	LeaderCount int `json:"leader_count"`
}

// ReplicaMove is a replacement of one replica that is in progress.
type ReplicaMove struct {
	// Group is a partition number, or "control".
	Group string `json:"group"`
	From  string `json:"from"`
	To    string `json:"to"`
}

// NodeList is the answer to GET /v1/nodes.
type NodeList struct {
	// Nodes includes the removed nodes, in ascending order of ID.
	Nodes []NodePlacement `json:"nodes"`
	Moves []ReplicaMove   `json:"moves"`
}

// ListConfirmedNodes is ListNodes with every change that had succeeded before the call. It needs the control group.
func (c *Client) ListConfirmedNodes(ctx context.Context) (*NodeList, error) {
	return fetchDocument[NodeList](ctx, c, "", "/v1/nodes?confirmed=true")
}

// ListNodes returns the cluster's nodes and the moves in progress, as the answering node knows them.
func (c *Client) ListNodes(ctx context.Context) (*NodeList, error) {
	return fetchDocument[NodeList](ctx, c, "", "/v1/nodes")
}

// AddNode lets a node join under an unused name, such as "n6". It receives replicas once it runs.
func (c *Client) AddNode(ctx context.Context, name string, address NodeAddress) error {
	body, err := json.Marshal(address)
	if err != nil {
		return err
	}
	return c.changeNode(ctx, url.PathEscape(name), body)
}

// SetNodeURL changes the URL at which peers and clients reach a node. The node must be down.
func (c *Client) SetNodeURL(ctx context.Context, name, nodeURL string) error {
	body, err := json.Marshal(NodeAddress{URL: nodeURL})
	if err != nil {
		return err
	}
	return c.changeNode(ctx, url.PathEscape(name)+"/url", body)
}

// DrainNode begins to move all replicas off a node.
func (c *Client) DrainNode(ctx context.Context, name string) error {
	return c.changeNode(ctx, url.PathEscape(name)+"/drain", nil)
}

// ActivateNode undoes DrainNode, or a RemoveNode that has not completed.
func (c *Client) ActivateNode(ctx context.Context, name string) error {
	return c.changeNode(ctx, url.PathEscape(name)+"/activate", nil)
}

// RemoveNode begins to drain a node, which is removed once it has no replica.
func (c *Client) RemoveNode(ctx context.Context, name string) error {
	return c.changeNode(ctx, url.PathEscape(name)+"/remove", nil)
}

func (c *Client) changeNode(ctx context.Context, path string, body []byte) error {
	return c.callHTTP(ctx, httpCall{method: http.MethodPost, path: "/v1/nodes/" + path, id: c.NewCommandID(), body: body}, &struct{}{})
}
