// Package changefeed serves the change feed and the exports of a partition.
package changefeed

// The leader serves the change feed, because only it knows which entries are released. It copies stored blocks,
// and the node that the consumer has called converts them. It keeps no position for a consumer.

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core"
	"github.com/nivara-health/quorate/internal/core/lineage"
	"github.com/nivara-health/quorate/internal/library/feed"
	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/library/session"
	"github.com/nivara-health/quorate/internal/protocol/partition/request"
	"github.com/nivara-health/quorate/internal/protocol/partition/view"
)

const (
	// A page takes no further block or row once it has defaultFeedPageBytes.
	defaultFeedPageBytes = 256 << 10
	// maxFeedWaiterCount bounds the requests that wait for a record, which count as unanswered requests.
	maxFeedWaiterCount = 256
	// maxFeedFetchCount bounds a replica's pages that are being read from the archive.
	maxFeedFetchCount = 4
)

var (
	stepReadLocalChanges    = probe.NewStep("partition.read_local_changes")
	stepReadArchivedChanges = probe.NewStep("partition.read_archived_changes")
)

// Config holds the dependencies of a Reader.
type Config struct {
	*view.Replica
	// Exports may be nil; exports are then refused.
	Exports *ExportSource
	// FeedPageBytes is 0 for the default.
	FeedPageBytes int
	// HoldAnswer answers a request once the last executed entry may leave.
	HoldAnswer func(*request.Request, *wire.Response)
	// HoldAnswers answers each request once its entry may leave.
	HoldAnswers func(...request.HeldAnswer)
	// GetUnreadableReason says why the state may not be read, or is empty.
	GetUnreadableReason func() string
	// GetCommittedMachine returns the state after the last committed entry, or nil after a fault.
	GetCommittedMachine func() *core.Machine
	// FindLastChannelIndex returns the last uncommitted entry that has changed a channel, or 0.
	FindLastChannelIndex func() uint64
	// GetDivergenceCount counts the times that this replica has differed from the majority.
	GetDivergenceCount func() uint64
}

// Reader answers the requests for the change feed.
type Reader struct {
	*Config
	exports exportTable
	// waiters are at the end of the released records.
	waiters    []*request.Request
	barriers   []*feedBarrier
	fetchCount int
	// latePages has at most maxFeedFetchCount elements, oldest first.
	latePages []latePage
}

// NewReader returns a Reader without waiting requests.
func NewReader(config *Config) *Reader {
	return &Reader{Config: config, exports: exportTable{Config: config}}
}

// latePage holds archived blocks that arrived after their request had timed out.
type latePage struct {
	pageKey
	blocks [][]byte
}

// pageKey determines a page's first block.
type pageKey struct{ epoch, leafIndex uint64 }

// ServeFeedRequest answers a request for the change feed or an export.
func (f *Reader) ServeFeedRequest(r *request.Request, message *wire.FeedRequest) {
	switch operation := message.GetOperation().(type) {
	case *wire.FeedRequest_Locate:
		f.runWhenReadable(r, func() { f.locatePosition(r, operation.Locate.GetIsEnd()) })
	case *wire.FeedRequest_Read:
		f.serveRead(r)
	case *wire.FeedRequest_ReadManifest:
		f.RunWhenCurrent(r, func() { f.serveManifest(r, operation.ReadManifest) })
	case *wire.FeedRequest_ListVersions:
		f.RunWhenCurrent(r, func() { f.serveVersions(r) })
	case *wire.FeedRequest_BeginExport:
		f.runWhenReadable(r, func() {
			f.runAfterOutcomes(r, func() { f.exports.beginExport(r, operation.BeginExport.GetTables()) })
		})
	case *wire.FeedRequest_ReadExport:
		f.exports.servePage(r, operation.ReadExport)
	default:
		f.Requests.Refuse(r, wire.Code_CODE_INVALID_REQUEST, "the request for the change feed has no operation")
	}
}

// runWhenReadable is runWhenCurrent for a partition that would answer a query.
func (f *Reader) runWhenReadable(r *request.Request, read func()) {
	f.RunWhenCurrent(r, func() { f.runIfReadable(r, read) })
}

func (f *Reader) runIfReadable(r *request.Request, read func()) {
	if !f.IsLeading() {
		f.Requests.Redirect(r)
	} else if reason := f.GetUnreadableReason(); reason != "" {
		f.Requests.Refuse(r, wire.Code_CODE_UNAVAILABLE, "%s", reason)
	} else {
		read()
	}
}

func (f *Config) getFeedPageBytes() int {
	if f.FeedPageBytes > 0 {
		return f.FeedPageBytes
	}
	return defaultFeedPageBytes
}

func newFeedResponse(detail *wire.FeedResponse) *wire.Response {
	return &wire.Response{Detail: &wire.Response_Feed{Feed: detail}}
}

// getFeedPosition returns the position after the last leaf. Check machine.Err afterwards.
func getFeedPosition(machine *core.Machine) *wire.FeedPosition {
	if changes := machine.GetChangeLog(); changes.GetState().IsEnabled {
		return changes.GetEndPosition()
	}
	summary := machine.Summarize()
	position := summary.TokenPosition
	term, logIndex := session.UnpackIndex(position.Index)
	return &wire.FeedPosition{Epoch: position.Epoch, Term: term, LogIndex: logIndex, LeafIndex: summary.TreeSize}
}

// hasFeedPosition reports whether position is in the history that this replica has executed.
func (f *Config) hasFeedPosition(position *wire.FeedPosition) bool {
	packedIndex := session.PackIndex(position.GetTerm(), position.GetLogIndex())
	entry := session.Vector{{Partition: f.ID, Epoch: position.GetEpoch(), Index: packedIndex}}
	return f.GetMachine().GetLineage().CheckSession(entry) == lineage.SessionReached &&
		position.GetLeafIndex() <= f.GetMachine().GetTree().GetSize()
}

func (f *Reader) locatePosition(r *request.Request, isEnd bool) {
	switch state := f.GetMachine().GetChangeLog().GetState(); {
	case !state.IsEnabled:
		f.answerPosition(r, getFeedPosition(f.GetMachine()))
	case isEnd:
		f.runAfterOutcomes(r, func() {
			if position := getFeedPosition(f.GetMachine()); f.CheckMachine() {
				f.answerPosition(r, position)
			}
		})
	default:
		f.answerPosition(r, state.Start.CloneVT())
	}
}

func (f *Reader) answerPosition(r *request.Request, position *wire.FeedPosition) {
	response := f.checkPosition(position)
	if response == nil {
		response = newFeedResponse(&wire.FeedResponse{Position: position})
	}
	f.HoldAnswer(r, response)
}

// checkPosition returns nil if the feed continues from position, and otherwise a refusal.
// That refusal is right only if the replica is current.
func (f *Reader) checkPosition(position *wire.FeedPosition) *wire.Response {
	state, id := f.GetMachine().GetChangeLog().GetState(), f.ID
	switch leafIndex := position.GetLeafIndex(); {
	case !f.hasFeedPosition(position):
		return wire.NewErrorResponse(wire.Code_CODE_CURSOR_LOST,
			"the cursor is at log index %d of epoch %d, which is not in the history of partition %d: a restore or a "+
				"cold start has discarded it, or it is from another cluster; replace the consumer's copy with an export",
			position.GetLogIndex(), position.GetEpoch(), id)
	case !state.IsEnabled:
		return wire.NewErrorResponse(wire.Code_CODE_NOT_FOUND,
			"the change feed of partition %d is disabled; 'quorate feed enable' enables it", id)
	case leafIndex < state.Start.LeafIndex:
		return wire.NewErrorResponse(wire.Code_CODE_CURSOR_LOST,
			"the cursor is at leaf %d, but the change feed of partition %d was disabled until leaf %d; "+
				"replace the consumer's copy with an export", leafIndex, id, state.Start.LeafIndex)
	}
	return nil
}

// serveRead needs no proof of leadership to return released records, but only to say that there are none.
func (f *Reader) serveRead(r *request.Request) {
	read := r.GetFeed().GetRead()
	if !f.IsLeading() {
		f.Requests.Redirect(r)
		return
	}
	waitDuration := time.Duration(min(read.GetWaitMillis(), feed.MaxWaitMillis)) * time.Millisecond
	switch remaining := r.Arrival + waitDuration - f.Loop.GetElapsed(); {
	case f.checkPosition(read.GetAfter()) != nil || f.GetUnreadableReason() != "":
		f.confirmEnd(r)
	case read.After.LeafIndex < f.GetReleased().TreeSize:
		f.readPage(r, read)
	case remaining <= 0:
		f.confirmEnd(r)
	case f.addWaiter(r):
		f.Loop.PostAfter(remaining, func() {
			if index := slices.Index(f.waiters, r); index >= 0 {
				f.waiters = slices.Delete(f.waiters, index, index+1)
				f.confirmEnd(r)
			}
		})
	}
}

// confirmEnd answers a request for which this replica has found no record.
func (f *Reader) confirmEnd(r *request.Request) {
	after := r.GetFeed().GetRead().GetAfter()
	f.runWhenReadable(r, func() {
		if refusal := f.checkPosition(after); refusal != nil {
			f.HoldAnswer(r, refusal)
		} else {
			f.runAfterOutcomes(r, func() { f.answerAtEnd(r, after) })
		}
	})
}

func (f *Reader) answerAtEnd(r *request.Request, after *wire.FeedPosition) {
	switch refusal := f.checkPosition(after); {
	case refusal != nil:
		f.HoldAnswer(r, refusal)
	case after.LeafIndex >= f.Committed.TreeSize:
		f.Requests.Answer(r, newFeedResponse(&wire.FeedResponse{TreeSize: after.LeafIndex, IsCaughtUp: true}))
	case after.LeafIndex < f.GetReleased().TreeSize:
		f.readPage(r, r.GetFeed().GetRead())
	default:
		f.addWaiter(r)
	}
}

// addWaiter reports whether r waits for the next release. Otherwise it is refused.
func (f *Reader) addWaiter(r *request.Request) bool {
	if f.waiters = slices.DeleteFunc(f.waiters, (*request.Request).IsAnswered); len(f.waiters) == maxFeedWaiterCount {
		f.Requests.Refuse(r, wire.Code_CODE_OVERLOADED,
			"%d requests wait for the change feed of partition %d", maxFeedWaiterCount, f.ID)
		return false
	}
	f.waiters = append(f.waiters, r)
	return true
}

// WakeWaiters follows a release. The waiters run in later tasks, so that they delay none of its answers.
func (f *Reader) WakeWaiters(releasedTreeSize uint64) {
	f.wakeBarriers()
	f.waiters = slices.DeleteFunc(f.waiters, func(r *request.Request) bool {
		hasRecord := r.GetFeed().GetRead().After.LeafIndex < releasedTreeSize
		if hasRecord {
			f.Loop.Post(func() {
				if !r.IsAnswered() {
					f.serveRead(r)
				}
			})
		}
		return hasRecord
	})
}

func (f *Reader) readPage(r *request.Request, read *wire.ReadFeedRequest) {
	leafIndex := read.After.LeafIndex
	page, byteCount, maxBytes := &wire.FeedResponse{TreeSize: f.GetReleased().TreeSize}, 0, f.getFeedPageBytes()
	addBlock := func(header feed.BlockHeader, block []byte) bool {
		if header.EndLeafIndex > page.TreeSize {
			return false
		}
		page.Blocks, byteCount = append(page.Blocks, bytes.Clone(block)), byteCount+len(block)
		return byteCount < maxBytes && header.EndLeafIndex-leafIndex < uint64(read.MaxRecordCount)
	}
	changes := f.GetMachine().GetChangeLog()
	if leafIndex < changes.GetState().PrunedTreeSize {
		f.fetchPage(r, leafIndex, min(leafIndex+uint64(read.MaxRecordCount), changes.GetState().PrunedTreeSize), page, addBlock)
		return
	}
	stepReadLocalChanges.Record()
	if changes.ScanBlocks(leafIndex, addBlock); f.CheckMachine() {
		f.Requests.Answer(r, newFeedResponse(page))
	}
}

// fetchPage calls addBlock, off the apply loop unless it has a late page, and then answers r with page.
func (f *Reader) fetchPage(
	r *request.Request, leafIndex, endLeafIndex uint64, page *wire.FeedResponse, addBlock func(feed.BlockHeader, []byte) bool,
) {
	archive := f.Archive
	addBlocks := func(blocks [][]byte) {
		for len(blocks) > 0 && addBlock(feed.GetHeader(blocks[0]), blocks[0]) {
			blocks = blocks[1:]
		}
	}
	key := pageKey{f.GetMachine().GetLineage().GetEpoch(), leafIndex}
	switch lateBlocks := f.takeLatePage(key); {
	case lateBlocks != nil:
		addBlocks(lateBlocks)
		f.Requests.Answer(r, newFeedResponse(page))
		return
	case archive == nil:
		f.Requests.Refuse(r, wire.Code_CODE_UNAVAILABLE,
			"the changes have moved to the archive, and node %s has none configured", f.NodeID)
		return
	case f.fetchCount == maxFeedFetchCount:
		f.Requests.Refuse(r, wire.Code_CODE_OVERLOADED,
			"partition %d is reading %d pages of its change feed from the archive", f.ID, maxFeedFetchCount)
		return
	}
	stepReadArchivedChanges.Record()
	f.fetchCount++
	epochs := f.GetMachine().GetLineage().ListEpochs()
	archive.RunTask(view.ArchiveFetchTimeout, func(ctx context.Context) {
		blocks, err := archive.Client.FetchChanges(ctx, f.ID, epochs, leafIndex, endLeafIndex)
		addBlocks(blocks)
		f.Loop.Post(func() {
			if f.fetchCount--; err == nil {
				if r.IsAnswered() {
					f.storeLatePage(key, page.Blocks)
				} else {
					f.Requests.Answer(r, newFeedResponse(page))
				}
				return
			}
			f.Logger.Error("cannot read the archive", "partition", f.ID, "error", err)
			f.Requests.Refuse(r, wire.Code_CODE_UNAVAILABLE,
				"the changes of leaf %d have moved to the archive, which cannot be read; see the log of node %s",
				leafIndex, f.NodeID)
		})
	})
}

func (f *Reader) storeLatePage(key pageKey, blocks [][]byte) {
	if f.takeLatePage(key); len(f.latePages) == maxFeedFetchCount {
		f.takeLatePage(f.latePages[0].pageKey)
	}
	f.latePages = append(f.latePages, latePage{key, blocks})
	f.Loop.PostAfter(view.LateResultLifetime, func() { f.takeLatePage(key) })
}

// takeLatePage removes the page with key and returns its blocks, or nil.
func (f *Reader) takeLatePage(key pageKey) (blocks [][]byte) {
	if index := slices.IndexFunc(f.latePages, func(page latePage) bool { return page.pageKey == key }); index >= 0 {
		blocks = f.latePages[index].blocks
		f.latePages = slices.Delete(f.latePages, index, index+1)
	}
	return blocks
}

func (f *Reader) serveManifest(r *request.Request, codeHash []byte) {
	switch description := f.GetMachine().GetModules().ReadCodeDescription(codeHash); {
	case !f.CheckMachine():
	case description == nil:
		f.Requests.Refuse(r, wire.Code_CODE_UNAVAILABLE, "partition %d lacks version %x", f.ID, codeHash)
	default:
		f.Requests.Answer(r, newFeedResponse(&wire.FeedResponse{Manifest: description.Manifest}))
	}
}

func (f *Reader) serveVersions(r *request.Request) {
	if codeHashes := f.GetMachine().GetModules().ListCodeHashes(); f.CheckMachine() {
		f.Requests.Answer(r, newFeedResponse(&wire.FeedResponse{CodeHashes: codeHashes}))
	}
}

// RedirectWaiters follows the end of leadership.
func (f *Reader) RedirectWaiters() {
	for _, r := range f.waiters {
		f.Requests.Redirect(r)
	}
	for _, barrier := range f.barriers {
		f.Requests.Redirect(barrier.request)
	}
	f.waiters, f.barriers = nil, nil
}
