package partition

// An export reads a storage snapshot off the apply loop. The leader begins it, and that
// replica serves its pages even after it has stopped leading.

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/loop"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/modules"
	"github.com/nivara-health/quorate/internal/core/tableexport"
	"github.com/nivara-health/quorate/internal/library/probe"
)

const (
	maxExportCount = 8
	// A snapshot keeps the store from dropping overwritten rows, so its life is bounded.
	exportIdleTimeout = time.Minute
	maxExportDuration = 6 * time.Hour
	// exportPollDelay delays the empty page of an export whose state is being compared.
	exportPollDelay = 200 * time.Millisecond
)

var stepReadExportPage = probe.NewStep("partition.read_export_page")

// Snapshot is the committed state at one entry. It is used from ExportSource.Loop.
type Snapshot interface {
	tableexport.RowScanner
	Close()
}

// ExportSource is what exports need of a replica.
type ExportSource struct {
	// Loop reads the snapshots. The partitions of a node share it, so their exports use one core.
	Loop loop.Loop
	// NewSnapshot runs on the apply loop.
	NewSnapshot func() (snapshot Snapshot, logIndex uint64, err error)
	// CompareState is that of replica.Replica.
	CompareState func(onPosition func(), done func(digest uint64, err error))
}

type tableExport struct {
	id                    uint64
	beginTime, accessTime time.Duration
	// divergenceCount is the replica's when the export began.
	divergenceCount uint64

	// These are set together. snapshot is nil before that, and after the export is closed.
	snapshot      Snapshot
	position      *wire.FeedPosition
	tables        []*wire.ExportedTable
	rowFields     modules.RowFields
	isFeedEnabled bool

	requested   []*wire.ExportedTable
	isComparing bool
	// failure answers each request after a failed comparison, until another succeeds.
	failure *wire.Response
	// nextKey begins the page at nextPageIndex, and lastKey the one before it, which a client may request again.
	nextPageIndex    uint64
	nextKey, lastKey []byte
}

func (e *tableExport) isFinished() bool { return e.nextPageIndex > 0 && e.nextKey == nil }

func (e *tableExport) isEvictable() bool { return e.isFinished() || e.failure != nil && !e.isComparing }

// exportTable holds a replica's open exports.
type exportTable struct {
	partition *Partition
	exports   []*tableExport
}

// beginExport runs on a current leader. The export's ID leaves only once its position is released.
func (t *exportTable) beginExport(r *request, requested []*wire.ExportedTable) {
	p, now := t.partition, t.partition.loop.GetElapsed()
	if index := slices.IndexFunc(t.exports, (*tableExport).isEvictable); index >= 0 && len(t.exports) == maxExportCount {
		t.closeExport(t.exports[index])
	}
	_, refusal := p.machine.GetModules().ResolveTables(requested)
	switch {
	case !p.checkMachine():
		return
	case refusal.Code != wire.Code_CODE_OK:
		p.holdAnswer(r, wire.NewErrorResponse(refusal.Code, "%s", refusal.Message))
		return
	case p.config.Exports == nil:
		p.requests.refuse(r, wire.Code_CODE_NOT_FOUND, "node %s has no exports", p.config.NodeID)
		return
	case len(t.exports) == maxExportCount:
		p.requests.refuse(r, wire.Code_CODE_OVERLOADED,
			"partition %d has %d open exports; an abandoned one ends after %s", p.config.ID, maxExportCount, exportIdleTimeout)
		return
	}
	e := &tableExport{id: p.loop.GetRandom().Uint64(), beginTime: now, accessTime: now, requested: requested}
	e.divergenceCount, t.exports = p.GetDivergence().Count, append(t.exports, e)
	t.expireExport(e)
	response := newFeedResponse(&wire.FeedResponse{NextPage: t.makeToken(e, 0)})
	t.captureComparedState(e)
	if !r.IsAnswered() {
		p.holdAnswers(heldAnswer{r, response, p.outputs.committed.Position.Index})
	}
}

// captureComparedState compares the replicas' states, since no checksum shows a row that this one has lost or reverted.
func (t *exportTable) captureComparedState(e *tableExport) {
	p := t.partition
	e.isComparing = true
	captureErr := errors.New("the comparison had no position")
	p.config.Exports.CompareState(func() {
		if slices.Contains(t.exports, e) {
			captureErr = t.captureState(e)
		}
	}, func(_ uint64, err error) {
		e.isComparing, e.failure = false, nil
		if err = cmp.Or(err, captureErr); err == nil {
			return
		}
		p.config.Logger.Warn("cannot begin an export", "partition", p.config.ID, "error", err)
		t.releaseSnapshot(e)
		e.position, e.failure = nil, wire.NewErrorResponse(wire.Code_CODE_UNAVAILABLE, "partition %d cannot begin the export: %v", p.config.ID, err)
		if _, isMissing := errors.AsType[missingTableError](err); isMissing {
			e.failure.Code = wire.Code_CODE_NOT_FOUND
		}
	})
}

// missingTableError means that a deployment has removed a table since its export began.
type missingTableError struct{ error }

// captureState takes the snapshot at the last committed entry.
func (t *exportTable) captureState(e *tableExport) error {
	p := t.partition
	if p.machine == nil {
		return errStopped
	}
	machine := p.getCommittedMachine()
	if machine == nil {
		return errStopped
	}
	tables, refusal := machine.GetModules().ResolveTables(e.requested)
	position, rowFields := getFeedPosition(machine), machine.GetModules().GetRowFields(tables)
	if !p.checkRead(machine.Err()) {
		return errStopped
	} else if refusal.Code != wire.Code_CODE_OK {
		return missingTableError{errors.New(refusal.Message)}
	}
	snapshot, logIndex, err := p.config.Exports.NewSnapshot()
	if err != nil {
		return err
	}
	summary := machine.Summarize()
	e.snapshot, e.position, e.tables, e.rowFields = snapshot, position, tables, rowFields
	if e.isFeedEnabled = machine.GetChangeLog().GetState().IsEnabled; logIndex != summary.Position.Index {
		return fmt.Errorf("the snapshot is at log index %d, expected %d", logIndex, summary.Position.Index)
	}
	return nil
}

func (t *exportTable) makeToken(e *tableExport, pageIndex uint64) *wire.ExportToken {
	return &wire.ExportToken{Node: uint32(t.partition.config.NodeID), ExportId: e.id, PageIndex: pageIndex}
}

func (t *exportTable) expireExport(e *tableExport) {
	applyLoop := t.partition.loop
	expiryTime := min(e.accessTime+exportIdleTimeout, e.beginTime+maxExportDuration)
	if remaining := expiryTime - applyLoop.GetElapsed(); remaining > 0 {
		applyLoop.PostAfter(remaining, func() { t.expireExport(e) })
	} else {
		t.closeExport(e)
	}
}

func (t *exportTable) closeExport(e *tableExport) {
	t.exports = slices.DeleteFunc(t.exports, func(open *tableExport) bool { return open == e })
	t.releaseSnapshot(e)
}

func (t *exportTable) releaseSnapshot(e *tableExport) {
	if snapshot := e.snapshot; snapshot != nil {
		e.snapshot = nil
		t.partition.config.Exports.Loop.Post(snapshot.Close)
	}
}

func (t *exportTable) servePage(r *request, token *wire.ExportToken) {
	p, holder := t.partition, group.NodeID(token.GetNode())
	index := slices.IndexFunc(t.exports, func(e *tableExport) bool {
		return e.id == token.GetExportId() && e.divergenceCount == p.GetDivergence().Count &&
			(e.position == nil || p.hasFeedPosition(e.position))
	})
	switch {
	case holder != p.config.NodeID && p.leader == nil:
		p.requests.redirect(r)
	// A new leader has no CurrentNodes before its first tick.
	case holder != p.config.NodeID && (len(p.status.CurrentNodes) == 0 || slices.Contains(p.status.CurrentNodes, holder)):
		p.requests.refuse(r, wire.Code_CODE_UNAVAILABLE, "node %s, which holds the export, has not answered", holder)
	case index < 0:
		p.requests.refuse(r, wire.Code_CODE_CURSOR_LOST,
			"the export of partition %d has ended: node %s has failed, or no page was requested for %s; begin it again",
			p.config.ID, holder, exportIdleTimeout)
	default:
		t.serveOpenExport(r, t.exports[index], token.PageIndex)
	}
}

func (t *exportTable) serveOpenExport(r *request, e *tableExport, pageIndex uint64) {
	p := t.partition
	switch e.accessTime = p.loop.GetElapsed(); {
	case e.failure != nil:
		if p.requests.answer(r, e.failure.CloneVT()); !e.isComparing {
			t.captureComparedState(e)
		}
	case e.isComparing:
		response := newFeedResponse(&wire.FeedResponse{NextPage: t.makeToken(e, 0)})
		p.loop.PostAfter(exportPollDelay, func() { p.requests.answer(r, response) })
	case pageIndex == e.nextPageIndex && !e.isFinished():
		t.readPage(r, e, pageIndex, e.nextKey)
	case e.nextPageIndex > 0 && pageIndex == e.nextPageIndex-1:
		t.readPage(r, e, pageIndex, e.lastKey)
	default:
		p.requests.refuse(r, wire.Code_CODE_CURSOR_LOST,
			"page_token names page %d, but the export has returned %d pages and can repeat only the last; begin it again",
			pageIndex, e.nextPageIndex)
	}
}

func (t *exportTable) readPage(r *request, e *tableExport, pageIndex uint64, startKey []byte) {
	p, snapshot, maxBytes := t.partition, e.snapshot, t.partition.getFeedPageBytes()
	exportLoop, deadline := p.config.Exports.Loop, r.arrival+requestTimeout
	stepReadExportPage.Record()
	exportLoop.Post(func() {
		// Otherwise the retries of expired requests would lengthen the queue without bound.
		if exportLoop.GetElapsed() >= deadline {
			return
		}
		page, err := tableexport.ReadPage(snapshot, e.tables, startKey, maxBytes)
		page.LimitJSONBytes(e.rowFields)
		p.loop.Post(func() {
			if r.IsAnswered() || !p.checkRead(err) {
				return
			}
			if pageIndex == e.nextPageIndex {
				e.nextPageIndex, e.nextKey, e.lastKey = pageIndex+1, page.NextKey, startKey
			}
			detail := &wire.FeedResponse{Position: e.position, Tables: e.tables, Rows: page.Rows, IsEnabled: e.isFeedEnabled}
			if page.NextKey != nil {
				detail.NextPage = t.makeToken(e, pageIndex+1)
			}
			p.requests.answer(r, newFeedResponse(detail))
		})
	})
}
