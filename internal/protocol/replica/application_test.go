package replica

import (
	"encoding/binary"
	"hash/crc64"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/kv"
	"github.com/nivara-health/quorate/internal/protocol/storage"
)

const (
	rowCount            = 64
	proposalBytes       = 120
	maxPendingProposals = 16
)

var (
	digestKey   = []byte("digest")
	digestTable = crc64.MakeTable(crc64.ECMA)
)

// history is what all replicas together have applied.
type history struct {
	// digests holds the digest of the log up to each position.
	digests map[storage.Position]uint64
	// terms holds the term of each applied index.
	terms     map[uint64]uint64
	lastIndex uint64
	epochs    []group.Epoch
	// mayFork permits the loss of applied entries, after faults outside the fault model.
	mayFork bool

	lastAcknowledged             storage.Position
	lastAcknowledgedProposalTime time.Duration
	// abandonedCount counts the proposals whose leader's term ended first.
	abandonedCount                       int
	confirmedReadCount, refusedReadCount int
}

func newHistory() history {
	return history{digests: map[storage.Position]uint64{}, terms: map[uint64]uint64{}}
}

type pendingProposal struct {
	data []byte
	time time.Duration
}

// testApplication proposes and reads while it leads, and checks the contracts of package group.
type testApplication struct {
	machine *machine
	replica group.Replica
	store   kv.Store
	// startIndex is the highest index that any replica had applied when this process started.
	startIndex uint64

	applied          storage.Position
	status           group.Status
	pending          []pendingProposal
	proposalCount    uint64
	pendingReadCount int
	restoreCount     int
	isRebuilding     bool
	applyError       error
}

func (a *testApplication) check(condition bool, format string, arguments ...any) {
	if c := a.machine.cluster; !condition {
		c.t.Fatalf("%v at %v: "+format, append([]any{a.machine.id, c.GetElapsed()}, arguments...)...)
	}
}

// getDigest returns the stored digest of the log and the stored checksum of the rows.
func (a *testApplication) getDigest() (logDigest, rowChecksum uint64) {
	if value := a.store.Get(digestKey); value != nil {
		return binary.LittleEndian.Uint64(value), binary.LittleEndian.Uint64(value[8:])
	}
	return 0, 0
}

func (a *testApplication) Restore(appliedIndex uint64) error {
	a.applied = a.machine.replica.config.State.GetApplied()
	a.restoreCount++
	a.isRebuilding = a.isRebuilding && appliedIndex > 0
	logDigest, rowChecksum := a.getDigest()
	a.store.Scan([]byte{'r'}, []byte{'s'}, func(_, value []byte) bool {
		rowChecksum ^= crc64.Checksum(value, digestTable)
		return true
	})
	a.check(a.applied.Index == appliedIndex, "restored index %d, but the state is at %v", appliedIndex, a.applied)
	a.check(appliedIndex > 0 || a.machine.isDamaged || a.machine.cluster.history.mayFork || a.machine.hasLeftTarget, "an intact replica was wiped")
	a.check(rowChecksum == 0, "partial state at %v", a.applied)
	a.check(logDigest == a.machine.cluster.history.digests[a.applied], "unknown state at %v", a.applied)
	return nil
}

func (a *testApplication) Apply(entry group.Entry) error {
	if a.applyError != nil {
		return a.applyError
	}
	a.check(entry.Index == a.applied.Index+1, "entry %d follows %d", entry.Index, a.applied.Index)
	a.applied = storage.Position{Index: entry.Index, Term: entry.Term}
	logDigest, rowChecksum := a.getDigest()
	logDigest = crc64.Update(logDigest^entry.Term, digestTable, append([]byte{1}, entry.Data...))
	if entry.Data != nil {
		key := []byte{'r', byte(entry.Index % rowCount)}
		rowChecksum ^= crc64.Checksum(a.store.Get(key), digestTable) ^ crc64.Checksum(entry.Data, digestTable)
		a.store.Set(key, entry.Data)
		if a.machine.cluster.isStateGrowing {
			a.store.Set(binary.BigEndian.AppendUint64([]byte("x-history-of-entry-"), entry.Index), entry.Data)
		}
	}
	a.store.Set(digestKey, binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, logDigest), rowChecksum))
	a.recordEntry(entry, logDigest)
	return nil
}

func (a *testApplication) recordEntry(entry group.Entry, logDigest uint64) {
	h := &a.machine.cluster.history
	knownDigest, isKnown := h.digests[a.applied]
	a.check(!isKnown || knownDigest == logDigest, "logs differ at %v", a.applied)
	knownTerm := h.terms[entry.Index]
	a.check(h.mayFork || knownTerm == 0 || knownTerm == entry.Term, "applied entry %d was lost", entry.Index)
	h.digests[a.applied], h.terms[entry.Index], h.lastIndex = logDigest, entry.Term, max(h.lastIndex, entry.Index)
	if entry.Epoch != nil && !isKnown {
		a.check(!entry.Epoch.Genesis || entry.Index == genesisPosition.Index+1, "genesis epoch at index %d", entry.Index)
		h.epochs = append(h.epochs, *entry.Epoch)
	}
	if a.status.Leading {
		a.check(entry.Term == a.status.Term, "entry of term %d while leading term %d", entry.Term, a.status.Term)
		if entry.Data != nil {
			a.check(len(a.pending) > 0 && string(a.pending[0].data) == string(entry.Data), "entry %d is not the oldest proposal", entry.Index)
			h.lastAcknowledged, h.lastAcknowledgedProposalTime = a.applied, a.pending[0].time
			a.pending = a.pending[1:]
		}
	}
}

func (a *testApplication) UpdateStatus(status group.Status) {
	h := &a.machine.cluster.history
	if !status.Leading || status.Term != a.status.Term {
		h.abandonedCount += len(a.pending)
		a.pending = nil
	}
	a.check(!status.Leading || a.applied.Term == status.Term, "leading term %d at %v", status.Term, a.applied)
	if status.CaughtUp && !a.isRebuilding {
		a.check(h.mayFork || a.applied.Index >= a.startIndex, "caught up at %d, before %d", a.applied.Index, a.startIndex)
		a.machine.isDamaged = false
	}
	a.status = status
}

func (a *testApplication) generateLoad() {
	c := a.machine.cluster
	if !a.status.Leading || c.isLoadPaused {
		return
	}
	if !a.status.HandingOver && len(a.pending) < maxPendingProposals {
		a.proposalCount++
		data := binary.LittleEndian.AppendUint64(make([]byte, proposalBytes-8), a.proposalCount)
		a.pending = append(a.pending, pendingProposal{data: data, time: c.GetElapsed()})
		a.replica.Propose(a.status.Term, data)
	}
	requiredIndex := c.history.lastIndex
	a.pendingReadCount++
	a.replica.ConfirmRead(func(confirmed bool) {
		if a.pendingReadCount--; !confirmed {
			c.history.refusedReadCount++
			return
		}
		c.history.confirmedReadCount++
		a.check(c.history.mayFork || a.applied.Index >= requiredIndex, "stale read at %d, expected %d", a.applied.Index, requiredIndex)
	})
}
