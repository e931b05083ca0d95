package replica

// Messages and proposals reach the raft loop through one queue and one task, so that those
// of a frame cost no task each, and share one Ready.

import (
	"sync"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/nivara-health/quorate/internal/contract/group"
)

// maxQueuedMessages is the length of the inbox above which messages are dropped.
const maxQueuedMessages = 8192

// inboxItem is the payload of a message, or the data of a proposal in term if from is 0.
type inboxItem struct {
	from    group.NodeID
	term    uint64
	payload []byte
}

// inbox is safe for concurrent use.
type inbox struct {
	mutex sync.Mutex
	// taken is the last result of takeItems. Its memory becomes the next items.
	items, taken []inboxItem
}

// addItem reports whether the caller must post the task that calls takeItems.
func (b *inbox) addItem(item inboxItem) (isFirst bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if item.from != 0 && len(b.items) >= maxQueuedMessages {
		return false
	}
	b.items = append(b.items, item)
	return len(b.items) == 1
}

// takeItems returns a slice that is valid until the next call.
func (b *inbox) takeItems() []inboxItem {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.items, b.taken = b.taken[:0], b.items
	return b.taken
}

// Receive accepts a message of network.KindReplica. It retains payload.
func (r *Replica) Receive(from group.NodeID, payload []byte) {
	if from != 0 && r.inbox.addItem(inboxItem{from: from, payload: payload}) {
		r.config.RaftLoop.Post(r.drainInboxTask)
	}
}

// Propose implements group.Replica.
func (r *Replica) Propose(term uint64, data []byte) {
	if r.inbox.addItem(inboxItem{term: term, payload: data}) {
		r.config.RaftLoop.Post(r.drainInboxTask)
	}
}

func (r *Replica) drainInbox() {
	items := r.inbox.takeItems()
	defer clear(items)
	r.tasks.runGuarded(func() {
		for _, item := range items {
			switch m := r.member; {
			case r.tasks.hasFailed:
			case item.from != 0:
				r.handlePayload(item.from, item.payload)
			case m != nil && m.leadership != nil && m.term == item.term:
				m.leadership.proposals = append(m.leadership.proposals, &raftpb.Entry{Data: item.payload})
				r.queueReady()
			}
		}
	})
}
