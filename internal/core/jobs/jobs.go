// Package jobs visits the rows of a table or an index, once for each run of a job.
//
// One partition, the owner, stores the started jobs. It directs each run over the channels, and adds up the partitions' reports.
// Each partition scans its own rows, and turns each into a send whose home is the row's entity.
//
// A row is selected in the entry that moves the cursor past it, and its visit is then a send, which commits exactly once. Both are in
// the log of the partition that has the row, so a failure or a restore keeps or loses them together. A scan by the
// owner would instead send every row's key over a channel. journal/jobs.md has the other options.
//
// A visit that keeps failing must be neither dropped nor allowed to stop the schedule. At its deadline it becomes overdue: its run counts
// it as failed and can end, and the send moves to the job's overdue run on that partition. That is a Run without a scan, which
// exists while it has a visit, and obeys the job's pauses and cancellation like any other. Invariant: every pending visit belongs to
// exactly one Run. Letting the next run stand for the missed visit would bound their number, but a visit may depend on its run's ID.
package jobs

import (
	"encoding/binary"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/kv"
	"github.com/nivara-health/quorate/internal/core/channels"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/holds"
	"github.com/nivara-health/quorate/internal/core/index"
	"github.com/nivara-health/quorate/internal/core/modules"
	"github.com/nivara-health/quorate/internal/core/sendqueue"
	"github.com/nivara-health/quorate/internal/core/state"
)

// The second byte of the keys under state.JobPrefix, followed by: the rest of the key -> the value. A serial is that of a run.
const (
	ownerStateKind = 'o' // -> JobOwnerState
	recordKind     = 'j' // JobStatus.key -> JobRecord
	slotWaitKind   = 'w' // JobStatus.key, or the name of a module's list -> JobWaitLink
	tenantWaitKind = 't' // JobStatus.key, or the name of a tenant's list -> JobWaitLink
	failureKind    = 'f' // serial, row's store key -> JobFailure
	overdueKind    = 'd' // JobStatus.key, 0, due time of the run, row's store key -> JobFailure
	startKind      = 's' // serial -> JobRunStart
	progressKind   = 'p' // serial -> JobProgress
	batchKind      = 'b' // serial -> JobBatch
	selectedKind   = 'v' // serial, row's store key -> RowFormat, for each row that a run over an index has selected
	movedKind      = 'm' // serial, row's store key -> RowFormat, for each row that has lost an index entry before the scan reached it
)

func makeRunKey(kind byte, serial uint64, rowKey []byte) []byte {
	return append(binary.BigEndian.AppendUint64(append(make([]byte, 0, 10+len(rowKey)), state.JobPrefix, kind), serial), rowKey...)
}

// Config has the components that a Table uses.
type Config struct {
	Modules  *modules.Table
	Holds    *holds.Table
	Channels *channels.Table
	Sends    *sendqueue.Queue
	Indexes  *index.Table
}

// environment is what an Owner and Runs share.
type environment struct {
	Config
	base state.Base
	// sendMessage applies a message to this partition at once.
	sendMessage func(group.ID, *corepb.ChannelMessage)
}

func (e *environment) deleteRunKeys(kind byte, serial uint64) {
	prefix := makeRunKey(kind, serial, nil)
	e.base.Store.DeleteRange(prefix, kv.GetPrefixEnd(prefix))
}

// Table is a partition's part in all jobs.
type Table struct {
	// Owner has no job except on placement.JobOwnerPartition.
	Owner Owner
	Runs  Runs
}

// Init connects t, which must not move afterwards. It does not read the store.
func (t *Table) Init(base state.Base, config Config) {
	shared := &environment{config, base, func(peer group.ID, message *corepb.ChannelMessage) {
		if peer == base.Partition {
			t.ApplyMessage(message, peer)
		} else {
			config.Channels.SendMessage(peer, message)
		}
	}}
	t.Owner, t.Runs = Owner{shared}, Runs{environment: shared}
	config.Indexes.OnEntryDeleted = t.Runs.RecordDeletedEntry
}

// ApplyMessage takes a message from sender that has a directive or a report.
func (t *Table) ApplyMessage(message *corepb.ChannelMessage, sender group.ID) {
	if directive := message.GetJobDirective(); directive != nil {
		t.Runs.applyDirective(directive)
	} else {
		t.Owner.applyReport(message.GetJobReport(), uint32(sender))
	}
}
