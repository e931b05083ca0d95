package server

import (
	"bytes"
	"encoding/json"
	"net/http"
	"strings"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/contract/wire/protocol"
	"github.com/nivara-health/quorate/internal/library/schema"
	"github.com/nivara-health/quorate/internal/protocol/topology"
)

const maxNodeAddressBytes = 1 << 10

// nodeAddressFields validates a client.NodeAddress as strictly as a command.
var nodeAddressFields = []*wire.Field{
	{Number: 1, Name: "url", Kind: wire.FieldKind_FIELD_KIND_STRING},
	{Number: 2, Name: "zone", Kind: wire.FieldKind_FIELD_KIND_STRING, Optional: true},
}

func (s *Server) getNodes(_ http.ResponseWriter, r *http.Request) (any, *problem) {
	input := parameters{request: r}
	if input.getChoice("confirmed", "false", "true") {
		input.failure = confirmCatalog(r.Context(), s.backend)
	} else {
		refreshCatalog(r.Context(), s.backend)
	}
	if input.failure != nil {
		return nil, input.failure
	}
	var current *wire.Topology
	if loaded := s.backend.GetCatalog(); loaded != nil {
		current = loaded.GetWireCatalog().GetTopology()
	}
	if current == nil {
		return nil, newProblem(wire.Code_CODE_UNAVAILABLE, "the topology is not loaded yet")
	}
	list := client.NodeList{Moves: []client.ReplicaMove{}, Nodes: convertSlice(current.Nodes, func(node *wire.TopologyNode) client.NodePlacement {
		return client.NodePlacement{
			ID: formatNode(node.Id), NodeAddress: client.NodeAddress{URL: node.Url, Zone: node.Zone},
			State:        client.NodeState(strings.ToLower(strings.TrimPrefix(node.State.String(), "NODE_STATE_"))),
			ReplicaCount: topology.CountReplicas(current, node.Id), Liveness: s.getLiveness(node.Id),
			LeaderCount: topology.CountLeaders(current, node.Id),
		}
	})}
	for _, move := range topology.ListMoves(current) {
		list.Moves = append(list.Moves, client.ReplicaMove{Group: formatGroupIndex(current, move.GroupIndex), From: formatNode(move.From), To: formatNode(move.To)})
	}
	return list, nil
}

// readNodeAddress reads a client.NodeAddress that has only fields.
func readNodeAddress(w http.ResponseWriter, r *http.Request, fields []*wire.Field) (*wire.TopologyNode, *problem) {
	body, failure := readBody(w, r, maxNodeAddressBytes)
	if failure != nil {
		return nil, failure
	}
	if _, err := schema.EncodeJSON(fields, body); err != nil {
		return nil, newInvalidRequest("%v", err)
	}
	var address client.NodeAddress
	if err := json.Unmarshal(bytes.TrimPrefix(body, []byte("\uFEFF")), &address); err != nil || address.URL == "" {
		return nil, newInvalidRequest("field url is empty, expected the node's URL")
	}
	describeAction(r, "url %q, zone %q", address.URL, address.Zone)
	return &wire.TopologyNode{Url: address.URL, Zone: address.Zone}, nil
}

func (s *Server) postNode(w http.ResponseWriter, r *http.Request) (any, *problem) {
	node, failure := readNodeAddress(w, r, nodeAddressFields)
	if failure != nil {
		return nil, failure
	}
	return s.changeNode(r, &wire.NodeChange{Node: node})
}

// postNodeURL refuses a node that runs. The change then commits without it, so a wrong URL costs no majority and can be undone.
func (s *Server) postNodeURL(w http.ResponseWriter, r *http.Request) (any, *problem) {
	node, failure := readNodeAddress(w, r, nodeAddressFields[:1])
	if failure != nil {
		return nil, failure
	}
	members := s.backend.Describe().Nodes
	for _, member := range members {
		liveness := s.getLiveness(member.Id)
		if formatNode(member.Id) == r.PathValue("node") && member.Url != node.Url && liveness != client.LivenessDown && len(members) > 1 {
			return nil, newInvalidRequest("the liveness of %s is %s, expected down; stop it first", formatNode(member.Id), liveness)
		}
	}
	return s.changeNode(r, &wire.NodeChange{Node: node, ReplacesUrl: true})
}

func (s *Server) postNodeState(state wire.NodeState) endpoint {
	return func(_ http.ResponseWriter, r *http.Request) (any, *problem) {
		return s.changeNode(r, &wire.NodeChange{Node: &wire.TopologyNode{State: state}})
	}
}

// changeNode takes the node's ID from the path.
func (s *Server) changeNode(r *http.Request, change *wire.NodeChange) (any, *problem) {
	id, err := group.ParseNodeID(r.PathValue("node"))
	if err != nil {
		return nil, newInvalidRequest("%v", err)
	}
	change.Node.Id = uint32(id)
	input := parameters{request: r}
	if r.Header.Get(protocol.HeaderIdempotencyKey) != "" {
		change.OperationId = input.getIdempotencyKey()
	}
	if input.failure != nil {
		return nil, input.failure
	}
	request := &wire.Request{Group: uint32(group.ControlID), Operation: &wire.Request_ChangeNode{ChangeNode: change}}
	if _, failure := s.execute(r.Context(), request, requestTimeout); failure != nil {
		return nil, failure
	}
	return struct{}{}, nil
}
