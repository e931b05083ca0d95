package partition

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
	"github.com/nivara-health/quorate/internal/library/version"
)

const (
	// A page takes no further block or row once it has defaultFeedPageBytes.
	defaultFeedPageBytes = 256 << 10
	// maxFeedWaiterCount bounds the requests that wait for a record, which count as unanswered requests.
	maxFeedWaiterCount = 256
	// maxFeedFetchCount bounds a replica's pages that are being read from the archive.
	maxFeedFetchCount = 4
	// archiveFetchTimeout exceeds requestTimeout, so that the retries of a request can read from a slow archive.
	archiveFetchTimeout = 10 * time.Second
	// latePageLifetime is how long a page that arrived after its request's timeout waits for a retry.
	latePageLifetime = time.Minute
)

var (
	stepReadLocalChanges    = probe.NewStep("partition.read_local_changes")
	stepReadArchivedChanges = probe.NewStep("partition.read_archived_changes")
)

// feedReader answers the requests for the change feed.
type feedReader struct {
	partition *Partition
	// waiters are at the end of the released records.
	waiters    []*request
	barriers   []*feedBarrier
	fetchCount int
	// latePages has at most maxFeedFetchCount elements, oldest first.
	latePages []latePage
}

// latePage holds archived blocks that arrived after their request had timed out.
type latePage struct {
	pageKey
	blocks [][]byte
}

// pageKey determines a page's first block.
type pageKey struct{ epoch, leafIndex uint64 }

func (p *Partition) serveFeedRequest(r *request, message *wire.FeedRequest) {
	if p.refuseFeedUnderFirstProtocol(r) {
		return
	}
	switch operation := message.GetOperation().(type) {
	case *wire.FeedRequest_Locate:
		p.runWhenReadable(r, func() { p.feedReader.locatePosition(r, operation.Locate.GetIsEnd()) })
	case *wire.FeedRequest_Read:
		p.feedReader.serveRead(r)
	case *wire.FeedRequest_ReadManifest:
		p.runWhenCurrent(r, func() { p.feedReader.serveManifest(r, operation.ReadManifest) })
	case *wire.FeedRequest_ListVersions:
		p.runWhenCurrent(r, func() { p.feedReader.serveVersions(r) })
	case *wire.FeedRequest_BeginExport:
		p.runWhenReadable(r, func() {
			p.feedReader.runAfterOutcomes(r, func() { p.exports.beginExport(r, operation.BeginExport.GetTables()) })
		})
	case *wire.FeedRequest_ReadExport:
		p.exports.servePage(r, operation.ReadExport)
	default:
		p.requests.refuse(r, wire.Code_CODE_INVALID_REQUEST, "the request for the change feed has no operation")
	}
}

// refuseFeedUnderFirstProtocol reports whether it has refused r.
func (p *Partition) refuseFeedUnderFirstProtocol(r *request) bool {
	current := max(p.getProtocolVersion(), p.machine.GetProtocolVersion())
	if !version.ChangeFeed.AppliesAt(current) {
		p.requests.refuse(r, wire.Code_CODE_INVALID_REQUEST,
			"the change feed and exports need protocol version %d, and the cluster has %d", version.Second, current)
	}
	return !version.ChangeFeed.AppliesAt(current)
}

// runWhenReadable is runWhenCurrent for a partition that would answer a query.
func (p *Partition) runWhenReadable(r *request, read func()) {
	p.runWhenCurrent(r, func() { p.runIfReadable(r, read) })
}

func (p *Partition) runIfReadable(r *request, read func()) {
	if p.leader == nil {
		p.requests.redirect(r)
	} else if reason := p.getUnreadableReason(); reason != "" {
		p.requests.refuse(r, wire.Code_CODE_UNAVAILABLE, "%s", reason)
	} else {
		read()
	}
}

func (p *Partition) getFeedPageBytes() int {
	if p.config.FeedPageBytes > 0 {
		return p.config.FeedPageBytes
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
func (p *Partition) hasFeedPosition(position *wire.FeedPosition) bool {
	packedIndex := session.PackIndex(position.GetTerm(), position.GetLogIndex())
	entry := session.Vector{{Partition: p.config.ID, Epoch: position.GetEpoch(), Index: packedIndex}}
	return p.machine.GetLineage().CheckSession(entry) == lineage.SessionReached &&
		position.GetLeafIndex() <= p.machine.GetTree().GetSize()
}

func (f *feedReader) locatePosition(r *request, isEnd bool) {
	p := f.partition
	switch state := p.machine.GetChangeLog().GetState(); {
	case !state.IsEnabled:
		f.answerPosition(r, getFeedPosition(p.machine))
	case isEnd:
		f.runAfterOutcomes(r, func() {
			if position := getFeedPosition(p.machine); p.checkMachine() {
				f.answerPosition(r, position)
			}
		})
	default:
		f.answerPosition(r, state.Start.CloneVT())
	}
}

func (f *feedReader) answerPosition(r *request, position *wire.FeedPosition) {
	response := f.checkPosition(position)
	if response == nil {
		response = newFeedResponse(&wire.FeedResponse{Position: position})
	}
	f.partition.holdAnswer(r, response)
}

// checkPosition returns nil if the feed continues from position, and otherwise a refusal.
// That refusal is right only if the replica is current.
func (f *feedReader) checkPosition(position *wire.FeedPosition) *wire.Response {
	state, id := f.partition.machine.GetChangeLog().GetState(), f.partition.config.ID
	switch leafIndex := position.GetLeafIndex(); {
	case !f.partition.hasFeedPosition(position):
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
func (f *feedReader) serveRead(r *request) {
	p, read := f.partition, r.GetFeed().GetRead()
	if p.leader == nil {
		p.requests.redirect(r)
		return
	}
	waitDuration := time.Duration(min(read.GetWaitMillis(), feed.MaxWaitMillis)) * time.Millisecond
	switch remaining := r.arrival + waitDuration - p.loop.GetElapsed(); {
	case f.checkPosition(read.GetAfter()) != nil || p.getUnreadableReason() != "":
		f.confirmEnd(r)
	case read.After.LeafIndex < p.leader.released.TreeSize:
		f.readPage(r, read)
	case remaining <= 0:
		f.confirmEnd(r)
	case f.addWaiter(r):
		p.loop.PostAfter(remaining, func() {
			if index := slices.Index(f.waiters, r); index >= 0 {
				f.waiters = slices.Delete(f.waiters, index, index+1)
				f.confirmEnd(r)
			}
		})
	}
}

// confirmEnd answers a request for which this replica has found no record.
func (f *feedReader) confirmEnd(r *request) {
	p, after := f.partition, r.GetFeed().GetRead().GetAfter()
	p.runWhenReadable(r, func() {
		if refusal := f.checkPosition(after); refusal != nil {
			p.holdAnswer(r, refusal)
		} else {
			f.runAfterOutcomes(r, func() { f.answerAtEnd(r, after) })
		}
	})
}

func (f *feedReader) answerAtEnd(r *request, after *wire.FeedPosition) {
	switch p, refusal := f.partition, f.checkPosition(after); {
	case refusal != nil:
		p.holdAnswer(r, refusal)
	case after.LeafIndex >= p.outputs.committed.TreeSize:
		p.requests.answer(r, newFeedResponse(&wire.FeedResponse{TreeSize: after.LeafIndex, IsCaughtUp: true}))
	case after.LeafIndex < p.leader.released.TreeSize:
		f.readPage(r, r.GetFeed().GetRead())
	default:
		f.addWaiter(r)
	}
}

// addWaiter reports whether r waits for the next release. Otherwise it is refused.
func (f *feedReader) addWaiter(r *request) bool {
	if f.waiters = slices.DeleteFunc(f.waiters, (*request).IsAnswered); len(f.waiters) == maxFeedWaiterCount {
		f.partition.requests.refuse(r, wire.Code_CODE_OVERLOADED,
			"%d requests wait for the change feed of partition %d", maxFeedWaiterCount, f.partition.config.ID)
		return false
	}
	f.waiters = append(f.waiters, r)
	return true
}

// wakeWaiters follows a release. The waiters run in later tasks, so that they delay none of its answers.
func (f *feedReader) wakeWaiters(releasedTreeSize uint64) {
	f.wakeBarriers()
	f.waiters = slices.DeleteFunc(f.waiters, func(r *request) bool {
		hasRecord := r.GetFeed().GetRead().After.LeafIndex < releasedTreeSize
		if hasRecord {
			f.partition.loop.Post(func() {
				if !r.IsAnswered() {
					f.serveRead(r)
				}
			})
		}
		return hasRecord
	})
}

func (f *feedReader) readPage(r *request, read *wire.ReadFeedRequest) {
	p, leafIndex := f.partition, read.After.LeafIndex
	page, byteCount, maxBytes := &wire.FeedResponse{TreeSize: p.leader.released.TreeSize}, 0, p.getFeedPageBytes()
	addBlock := func(header feed.BlockHeader, block []byte) bool {
		if header.EndLeafIndex > page.TreeSize {
			return false
		}
		page.Blocks, byteCount = append(page.Blocks, bytes.Clone(block)), byteCount+len(block)
		return byteCount < maxBytes && header.EndLeafIndex-leafIndex < uint64(read.MaxRecordCount)
	}
	changes := p.machine.GetChangeLog()
	if leafIndex < changes.GetState().PrunedTreeSize {
		f.fetchPage(r, leafIndex, page, addBlock)
		return
	}
	stepReadLocalChanges.Record()
	if changes.ScanBlocks(leafIndex, addBlock); p.checkMachine() {
		p.requests.answer(r, newFeedResponse(page))
	}
}

// fetchPage calls addBlock, off the apply loop unless it has a late page, and then answers r with page.
func (f *feedReader) fetchPage(
	r *request, leafIndex uint64, page *wire.FeedResponse, addBlock func(feed.BlockHeader, []byte) bool,
) {
	p, archive := f.partition, f.partition.config.Archive
	addBlocks := func(blocks [][]byte) {
		for len(blocks) > 0 && addBlock(feed.GetHeader(blocks[0]), blocks[0]) {
			blocks = blocks[1:]
		}
	}
	key := pageKey{p.machine.GetLineage().GetEpoch(), leafIndex}
	switch lateBlocks := f.takeLatePage(key); {
	case lateBlocks != nil:
		addBlocks(lateBlocks)
		p.requests.answer(r, newFeedResponse(page))
		return
	case archive == nil:
		p.requests.refuse(r, wire.Code_CODE_UNAVAILABLE,
			"the changes have moved to the archive, and node %s has none configured", p.config.NodeID)
		return
	case f.fetchCount == maxFeedFetchCount:
		p.requests.refuse(r, wire.Code_CODE_OVERLOADED,
			"partition %d is reading %d pages of its change feed from the archive", p.config.ID, maxFeedFetchCount)
		return
	}
	stepReadArchivedChanges.Record()
	f.fetchCount++
	epochs := p.machine.GetLineage().ListEpochs()
	archive.RunTask(archiveFetchTimeout, func(ctx context.Context) {
		blocks, err := archive.Client.FetchChanges(ctx, p.config.ID, epochs, leafIndex)
		addBlocks(blocks)
		p.loop.Post(func() {
			if f.fetchCount--; err == nil {
				if r.IsAnswered() {
					f.storeLatePage(key, page.Blocks)
				} else {
					p.requests.answer(r, newFeedResponse(page))
				}
				return
			}
			p.config.Logger.Error("cannot read the archive", "partition", p.config.ID, "error", err)
			p.requests.refuse(r, wire.Code_CODE_UNAVAILABLE,
				"the changes of leaf %d have moved to the archive, which cannot be read; see the log of node %s",
				leafIndex, p.config.NodeID)
		})
	})
}

func (f *feedReader) storeLatePage(key pageKey, blocks [][]byte) {
	if f.takeLatePage(key); len(f.latePages) == maxFeedFetchCount {
		f.takeLatePage(f.latePages[0].pageKey)
	}
	f.latePages = append(f.latePages, latePage{key, blocks})
	f.partition.loop.PostAfter(latePageLifetime, func() { f.takeLatePage(key) })
}

// takeLatePage removes the page with key and returns its blocks, or nil.
func (f *feedReader) takeLatePage(key pageKey) (blocks [][]byte) {
	if index := slices.IndexFunc(f.latePages, func(page latePage) bool { return page.pageKey == key }); index >= 0 {
		blocks = f.latePages[index].blocks
		f.latePages = slices.Delete(f.latePages, index, index+1)
	}
	return blocks
}

func (f *feedReader) serveManifest(r *request, codeHash []byte) {
	p := f.partition
	switch description := p.machine.GetModules().ReadCodeDescription(codeHash); {
	case !p.checkMachine():
	case description == nil:
		p.requests.refuse(r, wire.Code_CODE_UNAVAILABLE, "partition %d lacks version %x", p.config.ID, codeHash)
	default:
		p.requests.answer(r, newFeedResponse(&wire.FeedResponse{Manifest: description.Manifest}))
	}
}

func (f *feedReader) serveVersions(r *request) {
	p := f.partition
	if codeHashes := p.machine.GetModules().ListCodeHashes(); p.checkMachine() {
		p.requests.answer(r, newFeedResponse(&wire.FeedResponse{CodeHashes: codeHashes}))
	}
}

// redirectWaiters follows the end of leadership.
func (f *feedReader) redirectWaiters() {
	for _, r := range f.waiters {
		f.partition.requests.redirect(r)
	}
	for _, barrier := range f.barriers {
		f.partition.requests.redirect(barrier.request)
	}
	f.waiters, f.barriers = nil, nil
}
