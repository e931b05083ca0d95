package partition

import "github.com/nivara-health/quorate/internal/protocol/partition/request"

// readBarrier holds a leader's strong reads until it has executed the entries that it proposed before their
// arrival. Followers may already have committed such an entry, and shown it to a session read.
type readBarrier struct {
	proposedCount, executedCount uint64
	// reads are oldest first.
	reads []barrierRead
}

type barrierRead struct {
	request       *request.Request
	proposedCount uint64
}

func (b *readBarrier) recordProposal() { b.proposedCount++ }

// holdRead reports whether r must wait. A request waits only once, so that later proposals cannot starve it.
func (b *readBarrier) holdRead(r *request.Request) bool {
	mustWait := !r.HasMetBarrier && b.executedCount < b.proposedCount
	if r.HasMetBarrier = true; mustWait {
		for len(b.reads) > 0 && b.reads[0].request.IsAnswered() {
			b.reads = b.reads[1:]
		}
		b.reads = append(b.reads, barrierRead{r, b.proposedCount})
	}
	return mustWait
}

// RecordExecution follows the execution of the oldest proposal, and returns the reads that may now run.
func (b *readBarrier) recordExecution() (ready []barrierRead) {
	b.executedCount++
	count := 0
	for count < len(b.reads) && b.reads[count].proposedCount <= b.executedCount {
		count++
	}
	ready, b.reads = b.reads[:count], b.reads[count:]
	return ready
}
