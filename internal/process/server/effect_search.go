package server

import (
	"math"
	"net/http"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/audit"
)

type decidedLeafDocument struct {
	LeafIndex     *uint64 `json:"leaf_index,omitempty"`
	IsPending     bool    `json:"is_pending"`
	NextLeafIndex uint64  `json:"next_leaf_index"`
	TreeSize      uint64  `json:"tree_size"`
}

func (s *Server) getDecidedLeaf(_ http.ResponseWriter, r *http.Request) (any, *problem) {
	input := parameters{request: r}
	var id client.CommandID
	if id.UnmarshalText([]byte(r.URL.Query().Get("command_id"))) != nil {
		input.fail("parameter command_id must be a UUID")
	}
	search := &wire.DecidedLeafRequest{
		CommandId:        id[:],
		Decider:          uint32(input.getNumber("decider", 0, math.MaxUint16)),
		DeciderLeafIndex: input.getNumber("decider_leaf_index", 0, math.MaxInt64),
		FirstLeafIndex:   input.getNumber("first_leaf_index", 0, math.MaxInt64),
	}
	response, failure := s.executeOnPartition(&input, &wire.Request{Operation: &wire.Request_FindDecidedLeaf{FindDecidedLeaf: search}})
	if failure != nil {
		return nil, failure
	}
	found := response.GetDecidedLeaf()
	document := decidedLeafDocument{IsPending: found.GetIsPending(), NextLeafIndex: found.GetNextLeafIndex(), TreeSize: found.GetTreeSize()}
	if found != nil {
		document.LeafIndex = found.LeafIndex
	}
	return document, nil
}

func (s *Server) getEffectKey(_ http.ResponseWriter, r *http.Request) (any, *problem) {
	input := parameters{request: r}
	lookup := &wire.EffectKeyRequest{LeafIndex: input.getNumber("leaf_index", 0, math.MaxInt64), KeyPrefix: r.URL.Query().Get("key_prefix")}
	if length := len(lookup.KeyPrefix); length != 0 && length != audit.KeyPrefixLength {
		input.fail("parameter key_prefix has %d bytes, expected %d", length, audit.KeyPrefixLength)
	}
	response, failure := s.executeOnPartition(&input, &wire.Request{Operation: &wire.Request_FindEffectKey{FindEffectKey: lookup}})
	return map[string]string{"key": response.GetEffectKey()}, failure
}
