package storage

import (
	"cmp"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/nivara-health/quorate/internal/contract/group"
)

// OpenOfflineState returns a group's state without a loop, for a process that
// runs no replica. One goroutine at a time may use it. Flush takes no callback,
// and what it has flushed is durable once Store.Close returns.
func (s *Store) OpenOfflineState(id group.ID) *State { return s.getOrCreateGroup(id).state }

// FlushOffline returns once the node values, and what each State.Flush has written, are durable.
func (s *Store) FlushOffline() error {
	if err := s.Err(); err != nil {
		return err
	}
	return s.recordFault(s.engine.Flush())
}

// copyChunkBytes is the size of the batches that CopySnapshot writes.
const copyChunkBytes = 4 << 20

// CopySnapshot replaces an offline state with the unread snapshot of another
// Store, as of position. The next Open makes the group's log continue from there.
func (s *State) CopySnapshot(snapshot *Snapshot, position Position) error {
	install := s.BeginInstall()
	defer install.Abort()
	for !install.IsComplete() {
		chunk, _, err := snapshot.ReadChunk(copyChunkBytes)
		if err != nil {
			return err
		}
		if err := install.WriteChunk(chunk); err != nil {
			return err
		}
	}
	s.FinishInstall(install, position, nil)
	return s.Err()
}

// InstallRows replaces an offline state, at its position, with the rows that scan writes in ascending order.
func InstallRows(state *State, scan func(writeRow func(key, value []byte)) error) (err error) {
	install, chunk := state.BeginInstall(), make([]byte, chunkHeaderBytes)
	defer install.Abort()
	writeChunk := func(isLast bool) {
		if writeChunkHeader(chunk, chunkKindRows, isLast, install.sequence); err == nil {
			err = install.WriteChunk(chunk)
		}
		chunk = chunk[:chunkHeaderBytes]
	}
	scanErr := scan(func(key, value []byte) {
		if chunk = protowire.AppendBytes(protowire.AppendBytes(chunk, key), value); len(chunk) >= copyChunkBytes {
			writeChunk(false)
		}
	})
	if writeChunk(true); cmp.Or(scanErr, err) != nil {
		return cmp.Or(scanErr, err)
	}
	state.FinishInstall(install, state.applied, nil)
	return state.Err()
}
