package control

// Operator actions are listed in the order of their keys. From protocol 3 a key holds the index at which its action was
// stored, so that a reader's cursor never passes an action that a node delivers late. Earlier keys hold the action's ID.

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/version"
)

const (
	// MaxActionListLimit bounds one page of operator actions.
	MaxActionListLimit = 1000
	actionPrefix       = 'j'
	// actionIndexMarker exceeds the first byte of a UUIDv7, so keys with an index follow those with an ID.
	actionIndexMarker = 0xff
	// actionIndexPrefix begins the keys that map an action's ID to its index.
	actionIndexPrefix = 'k'
)

var actionCountKey = []byte("l")

func getActionIndexKey(actionID []byte) []byte { return append([]byte{actionIndexPrefix}, actionID...) }

func (m *machine) getActionKey(actionID []byte) []byte {
	if index := m.store.Get(getActionIndexKey(actionID)); index != nil {
		return slices.Concat([]byte{actionPrefix, actionIndexMarker}, index)
	}
	return append([]byte{actionPrefix}, actionID...)
}

// storeAction keeps the key of an action that is stored again.
func (m *machine) storeAction(action *wire.OperatorAction) {
	if version.OrderedActions.AppliesAt(m.catalog.ProtocolVersion) && m.store.Get(m.getActionKey(action.Id)) == nil {
		actionCount, _ := binary.Uvarint(m.store.Get(actionCountKey))
		m.store.Set(getActionIndexKey(action.Id), binary.BigEndian.AppendUint64(nil, actionCount))
		m.store.Set(actionCountKey, binary.AppendUvarint(nil, actionCount+1))
	}
	m.store.Set(m.getActionKey(action.Id), wire.Marshal(action))
}

func (m *machine) listActions(request *wire.ListActionsRequest) (*wire.OperatorActionList, error) {
	list := &wire.OperatorActionList{}
	var err error
	m.store.Scan(append(m.getActionKey(request.AfterId), 0), []byte{actionPrefix + 1}, func(_, value []byte) bool {
		action := &wire.OperatorAction{}
		err = action.UnmarshalVT(value)
		list.Actions = append(list.Actions, action)
		return err == nil && len(list.Actions) < int(min(request.Limit, MaxActionListLimit))
	})
	return list, errors.Join(err, m.store.Err())
}
