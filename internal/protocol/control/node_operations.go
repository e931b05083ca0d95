package control

// A node change with an operation ID is recorded for good. Otherwise the retry
// of a removal whose reply was lost could undo a later activation.

import (
	"bytes"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

func getNodeOperationKey(operationID []byte) []byte { return append([]byte("n"), operationID...) }

func (m *machine) recordNodeChanges(encodedChanges [][]byte) error {
	for _, encoded := range encodedChanges {
		change := &wire.NodeChange{}
		if err := change.UnmarshalVT(encoded); err != nil {
			return err
		}
		m.store.Set(getNodeOperationKey(change.OperationId), encoded)
	}
	return nil
}

func (c *Control) encodeProposedChanges() (encoded [][]byte) {
	for _, change := range c.placement.proposedChanges {
		if len(change.OperationId) > 0 {
			encoded = append(encoded, wire.Marshal(change.NodeChange))
		}
	}
	return encoded
}

// handleRepeatedChange reports whether change has been answered, or has joined the proposal, as a repeat.
func (c *Control) handleRepeatedChange(change nodeChange) bool {
	if len(change.OperationId) == 0 {
		return false
	}
	p, earlier := c.placement, c.config.Store.Get(getNodeOperationKey(change.OperationId))
	proposedIndex := slices.IndexFunc(p.proposedChanges, func(other nodeChange) bool { return bytes.Equal(other.OperationId, change.OperationId) })
	if proposedIndex >= 0 {
		earlier = wire.Marshal(p.proposedChanges[proposedIndex].NodeChange)
	}
	switch {
	case c.config.Store.Err() != nil:
		change.respond(wire.NewErrorResponse(wire.Code_CODE_OUTCOME_UNKNOWN, unreadableStateMessage))
	case earlier == nil:
		return false
	case !bytes.Equal(earlier, wire.Marshal(change.NodeChange)):
		change.respond(wire.NewErrorResponse(wire.Code_CODE_ID_CONFLICT, "operation_id was used with a different node change"))
	case proposedIndex >= 0:
		p.proposedChanges = append(p.proposedChanges, change)
	default:
		change.respond(&wire.Response{})
	}
	return true
}
