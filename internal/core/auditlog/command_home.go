package auditlog

import (
	"bytes"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/audit"
)

// FindCommandHome returns the home of the command in an encoded entry whose run leaf records, or "".
func FindCommandHome(entryData []byte, leaf *audit.Leaf) (string, error) {
	if !bytes.Contains(entryData, leaf.CommandID[:]) {
		return "", nil
	}
	entry := &corepb.Entry{}
	if err := entry.UnmarshalVT(entryData); err != nil {
		return "", err
	}
	for _, item := range entry.Items {
		if command := item.GetCommand(); IsCommandOfLeaf(command, leaf) {
			return command.Home, nil
		}
		for _, encoded := range item.GetChannelBatch().GetMessages() {
			message := &corepb.ChannelMessage{}
			if err := message.UnmarshalVTUnsafe(encoded); err != nil {
				return "", err
			}
			if command := message.GetPrepare().GetCommand(); IsCommandOfLeaf(command, leaf) {
				return command.Home, nil
			}
			if update := message.GetReferenceUpdate(); isRequestOfLeaf(update.GetCommandId(), ConvertToHash(update.GetRequestHash()), leaf) {
				return state.ReferenceOwnerEntity, nil // The home is on the owner, and this partition is not.
			}
		}
	}
	return "", nil
}

// IsCommandOfLeaf reports whether leaf has the ID and the request of command.
func IsCommandOfLeaf(command *wire.Command, leaf *audit.Leaf) bool {
	return bytes.Equal(command.GetId(), leaf.CommandID[:]) &&
		isRequestOfLeaf(command.Id, new(audit.Digester).HashCommand(command.Module, command.Handler, command.Payload), leaf)
}

func isRequestOfLeaf(id []byte, requestHash audit.Hash, leaf *audit.Leaf) bool {
	return bytes.Equal(id, leaf.CommandID[:]) && new(audit.Digester).DigestRequest(leaf, &requestHash) == leaf.RequestDigest
}

// IsUniqueID reports whether the runtime has derived the command ID id, which no other home then has.
func IsUniqueID(id []byte) bool { return state.IsSent(id) }

// FindCommandHome looks for the command of match in the entries that are not archived. Check Err afterwards.
func (l *Ledger) FindCommandHome(match audit.SearchMatch) (home string, err error) {
	start, end := state.MakeLedgerKey(match.FirstLogIndex, 0), state.MakeLedgerKey(match.Leaf.LogIndex+1, 0)
	l.store.Scan(start, end, func(key, value []byte) bool {
		if key[len(key)-1] == state.LedgerItemsSuffix {
			home, err = FindCommandHome(value, match.Leaf)
		}
		return home == "" && err == nil
	})
	return home, err
}
