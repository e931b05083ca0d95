package indexquery

// All reads of a query are of one cut, which is a position in each partition's log:
//
//  1. Each leader answers with its last entry, and from then on keeps the rows that writes replace.
//  2. Its session token also has the newest entry of every other partition whose messages it has logged. The cut is the greatest
//     position of each partition in all tokens, so it has the causes of all its entries. A leader that is thereby
//     included beyond its answer is asked for its tree size at that entry.
//  3. A transaction is in the cut if its decider's leaf is. Its locks are then in the cut too. So a read waits for the outcomes of the
//     attempts that were undecided at the cut, and undoes the later writes, except those of such a transaction.
//
// Validating and repeating the reads instead would starve beside one busy row, and locks would let a reader delay every command.

import (
	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/library/session"
)

var (
	stepExtendCut  = probe.NewStep("node.extend_cut")
	stepReplaceCut = probe.NewStep("node.replace_cut")
)

// cut has what a query has read since it last asked for positions. An answer for an earlier cut is dropped.
type cut struct {
	// positions has one for each partition, or is nil if a leader has an earlier release.
	positions []*wire.CutPosition
	// These are set once positions is complete.
	treeSizes        []uint64
	referenceVersion uint64
	// unixNanos is, for a strong query, at least the time of every earlier strong read.
	unixNanos int64
	// token covers the cut and unixNanos. A later one would make a request wait for more: each
	// answer has the time of its leader's clock, so a slower leader would wait for the skew in every round.
	token     []byte
	cursorKey []byte

	// These are the fields of the next CutRun.
	reads        []*wire.RowRead
	expiryFloors []*wire.ModuleFloor
	location     *wire.RunLocation
	hasLongRun   bool
	// awaited has the partitions whose position, page or rows are awaited.
	awaited map[uint32]bool
}

// beginCut calls next once q.cut is complete.
func (q *query) beginCut(next func()) {
	first := q.request.GetQuery()
	q.inputs.Scans, q.inputs.Pages, q.merge = nil, nil, nil
	q.cut = &cut{positions: make([]*wire.CutPosition, q.PartitionCount), token: q.session.Encode(), awaited: map[uint32]bool{}}
	for partition := range uint32(q.PartitionCount) {
		q.requestPosition(partition, &wire.CutRead{IsStrong: !first.SessionConsistency}, next)
	}
}

func (q *query) replaceCut() {
	stepReplaceCut.Record()
	q.beginCut(q.repeatQuery)
}

// mayBeFromEarlierRelease takes the answer to a CutRead, in which an earlier release finds no home and no module.
func mayBeFromEarlierRelease(response *wire.Response) bool {
	return response.Code == wire.Code_CODE_INVALID_REQUEST || response.Code == wire.Code_CODE_NOT_FOUND
}

func (q *query) requestPosition(partition uint32, read *wire.CutRead, next func()) {
	q.cut.awaited[partition] = true
	q.sendQuery(partition, &wire.Query{IndexInputs: &wire.IndexInputs{CutRead: read}}, q.cut.token, func(response *wire.Response) {
		if mayBeFromEarlierRelease(response) {
			q.cut = &cut{token: q.session.Encode(), awaited: map[uint32]bool{}}
			next()
			return
		}
		answer := &wire.CutAnswer{}
		if !q.decodeAnswer(partition, response, answer, func() bool { return answer.Position != nil }) {
			return
		}
		if q.cut.positions[partition] = answer.Position; len(answer.CursorKey) > 0 {
			q.cut.cursorKey = answer.CursorKey
		}
		switch delete(q.cut.awaited, partition); {
		case len(q.cut.awaited) > 0:
		case read.Position == nil:
			q.extendCut(next)
		default:
			q.finishCut(next)
		}
	})
}

// extendCut follows the first answer of every partition.
func (q *query) extendCut(next func()) {
	q.cut.token, q.cut.unixNanos = q.session.Encode(), q.session.GetUnixNanos()
	for partition, answered := range q.cut.positions {
		for _, known := range q.session.GetPositions(group.ID(partition)) {
			if _, logIndex := session.UnpackIndex(known.Index); known.Epoch > answered.Epoch {
				q.replaceCut()
				return
			} else if known.Epoch == answered.Epoch && logIndex > answered.LogIndex {
				stepExtendCut.Record()
				q.requestPosition(uint32(partition), &wire.CutRead{Position: &wire.CutPosition{Epoch: known.Epoch, LogIndex: logIndex}}, next)
			}
		}
	}
	if len(q.cut.awaited) == 0 {
		q.finishCut(next)
	}
}

func (q *query) finishCut(next func()) {
	for _, position := range q.cut.positions {
		q.cut.treeSizes, q.cut.referenceVersion = append(q.cut.treeSizes, position.TreeSize), max(q.cut.referenceVersion, position.ReferenceVersion)
	}
	next()
}

// makeQuery completes the CutRead of inputs for partition.
func (c *cut) makeQuery(partition uint32, inputs *wire.IndexInputs) *wire.Query {
	read := inputs.CutRead
	read.Position, read.TreeSizes, read.ReferenceVersion = c.positions[partition], c.treeSizes, c.referenceVersion
	return &wire.Query{IndexInputs: inputs}
}

// adoptFloors replaces the list, which the router may still read.
func (c *cut) adoptFloors(floors []*wire.ModuleFloor) {
	c.expiryFloors = wire.MergeModuleFloors(c.expiryFloors, floors)
}

// fetchRows repeats the query once each partition has answered its share of reads.
func (q *query) fetchRows(reads []*wire.RowRead) {
	// The first run's time follows only the strong reads of the partitions that it has used.
	// A later time can change a scan, which is then read again, so a query that needs no other partition keeps its own.
	if !q.request.GetQuery().SessionConsistency {
		q.inputs.UnixNanos = max(q.inputs.UnixNanos, q.cut.unixNanos)
	}
	var partitions []uint32
	readsByPartition := map[uint32][]*wire.RowRead{}
	for _, read := range reads {
		if readsByPartition[read.Partition] == nil {
			partitions = append(partitions, read.Partition)
		}
		readsByPartition[read.Partition] = append(readsByPartition[read.Partition], read)
	}
	q.readCount += len(partitions)
	for _, partition := range partitions {
		q.cut.awaited[partition] = true
		operation := q.cut.makeQuery(partition, &wire.IndexInputs{CutRead: &wire.CutRead{Reads: readsByPartition[partition]}})
		q.sendQuery(partition, operation, q.cut.token, func(response *wire.Response) {
			answer := &wire.CutAnswer{}
			if !q.decodeAnswer(partition, response, answer, func() bool { return len(answer.Reads) > 0 }) {
				return
			}
			q.cut.reads = append(q.cut.reads, answer.Reads...)
			q.cut.adoptFloors(answer.ExpiryFloors)
			if delete(q.cut.awaited, partition); len(q.cut.awaited) == 0 {
				q.repeatQuery()
			}
		})
	}
}
