package core

import (
	"bytes"

	"github.com/nivara-health/quorate/internal/core/corepb"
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
	var digester audit.Digester
	for _, item := range entry.Items {
		if command := item.GetCommand(); bytes.Equal(command.GetId(), leaf.CommandID[:]) {
			requestHash := digester.HashCommand(command.Module, command.Handler, command.Payload)
			if digester.DigestRequest(leaf, &requestHash) == leaf.RequestDigest {
				return command.Home, nil
			}
		}
	}
	return "", nil
}

// FindCommandHome looks for the command of match in the entries that are not archived. Check Err afterwards.
func (l *Ledger) FindCommandHome(match audit.SearchMatch) (home string, err error) {
	start, end := makeLedgerKey(match.FirstLogIndex, 0), makeLedgerKey(match.Leaf.LogIndex+1, 0)
	l.store.Scan(start, end, func(key, value []byte) bool {
		if key[len(key)-1] == ledgerItemsSuffix {
			home, err = FindCommandHome(value, match.Leaf)
		}
		return home == "" && err == nil
	})
	return home, err
}
