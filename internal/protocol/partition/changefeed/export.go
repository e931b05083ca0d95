package changefeed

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
	"github.com/nivara-health/quorate/internal/protocol/partition/request"
	"github.com/nivara-health/quorate/internal/protocol/partition/view"
)

const (
	// MaxExportCount bounds a replica's open exports.
	MaxExportCount = 8
	// ExportIdleTimeout and maxExportDuration bound the life of a snapshot, which keeps the store from dropping overwritten rows.
	ExportIdleTimeout = time.Minute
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
	*Config
	exports []*tableExport
}

// beginExport runs on a current leader. The export's ID leaves only once its position is released.
func (t *exportTable) beginExport(r *request.Request, requested []*wire.ExportedTable) {
	now := t.Loop.GetElapsed()
	if index := slices.IndexFunc(t.exports, (*tableExport).isEvictable); index >= 0 && len(t.exports) == MaxExportCount {
		t.closeExport(t.exports[index])
	}
	_, refusal := t.GetMachine().GetModules().ResolveTables(requested)
	switch {
	case !t.CheckMachine():
		return
	case refusal.Code != wire.Code_CODE_OK:
		t.HoldAnswer(r, wire.NewErrorResponse(refusal.Code, "%s", refusal.Message))
		return
	case t.Exports == nil:
		t.Requests.Refuse(r, wire.Code_CODE_NOT_FOUND, "node %s has no exports", t.NodeID)
		return
	case len(t.exports) == MaxExportCount:
		t.Requests.Refuse(r, wire.Code_CODE_OVERLOADED,
			"partition %d has %d open exports; an abandoned one ends after %s", t.ID, MaxExportCount, ExportIdleTimeout)
		return
	}
	e := &tableExport{id: t.Loop.GetRandom().Uint64(), beginTime: now, accessTime: now, requested: requested}
	e.divergenceCount, t.exports = t.GetDivergenceCount(), append(t.exports, e)
	t.expireExport(e)
	response := newFeedResponse(&wire.FeedResponse{NextPage: t.makeToken(e, 0)})
	t.captureComparedState(e)
	if !r.IsAnswered() {
		t.HoldAnswers(request.HeldAnswer{Request: r, Response: response, Index: t.Committed.Position.Index})
	}
}

// captureComparedState compares the replicas' states, since no checksum shows a row that this one has lost or reverted.
func (t *exportTable) captureComparedState(e *tableExport) {
	e.isComparing = true
	captureErr := errors.New("the comparison had no position")
	t.Exports.CompareState(func() {
		if slices.Contains(t.exports, e) {
			captureErr = t.captureState(e)
		}
	}, func(_ uint64, err error) {
		e.isComparing, e.failure = false, nil
		if err = cmp.Or(err, captureErr); err == nil {
			return
		}
		t.Logger.Warn("cannot begin an export", "partition", t.ID, "error", err)
		t.releaseSnapshot(e)
		e.position, e.failure = nil, wire.NewErrorResponse(wire.Code_CODE_UNAVAILABLE, "partition %d cannot begin the export: %v", t.ID, err)
		if _, isMissing := errors.AsType[missingTableError](err); isMissing {
			e.failure.Code = wire.Code_CODE_NOT_FOUND
		}
	})
}

// missingTableError means that a deployment has removed a table since its export began.
type missingTableError struct{ error }

// captureState takes the snapshot at the last committed entry.
func (t *exportTable) captureState(e *tableExport) error {
	if t.GetMachine() == nil {
		return view.ErrStopped
	}
	machine := t.GetCommittedMachine()
	if machine == nil {
		return view.ErrStopped
	}
	tables, refusal := machine.GetModules().ResolveTables(e.requested)
	position, rowFields := getFeedPosition(machine), machine.GetModules().GetRowFields(tables)
	if !t.CheckRead(machine.Err()) {
		return view.ErrStopped
	} else if refusal.Code != wire.Code_CODE_OK {
		return missingTableError{errors.New(refusal.Message)}
	}
	snapshot, logIndex, err := t.Exports.NewSnapshot()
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
	return &wire.ExportToken{Node: uint32(t.NodeID), ExportId: e.id, PageIndex: pageIndex}
}

func (t *exportTable) expireExport(e *tableExport) {
	expiryTime := min(e.accessTime+ExportIdleTimeout, e.beginTime+maxExportDuration)
	if remaining := expiryTime - t.Loop.GetElapsed(); remaining > 0 {
		t.Loop.PostAfter(remaining, func() { t.expireExport(e) })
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
		t.Exports.Loop.Post(snapshot.Close)
	}
}

func (t *exportTable) servePage(r *request.Request, token *wire.ExportToken) {
	holder := group.NodeID(token.GetNode())
	index := slices.IndexFunc(t.exports, func(e *tableExport) bool {
		return e.id == token.GetExportId() && e.divergenceCount == t.GetDivergenceCount() &&
			(e.position == nil || t.hasFeedPosition(e.position))
	})
	switch {
	case holder != t.NodeID && !t.IsLeading():
		t.Requests.Redirect(r)
	// A new leader has no CurrentNodes before its first tick.
	case holder != t.NodeID && (len(t.Status.CurrentNodes) == 0 || slices.Contains(t.Status.CurrentNodes, holder)):
		t.Requests.Refuse(r, wire.Code_CODE_UNAVAILABLE, "node %s, which holds the export, has not answered", holder)
	case index < 0:
		t.Requests.Refuse(r, wire.Code_CODE_CURSOR_LOST,
			"the export of partition %d has ended: node %s has failed, or no page was requested for %s; begin it again",
			t.ID, holder, ExportIdleTimeout)
	default:
		t.serveOpenExport(r, t.exports[index], token.PageIndex)
	}
}

func (t *exportTable) serveOpenExport(r *request.Request, e *tableExport, pageIndex uint64) {
	switch e.accessTime = t.Loop.GetElapsed(); {
	case e.failure != nil:
		if t.Requests.Answer(r, e.failure.CloneVT()); !e.isComparing {
			t.captureComparedState(e)
		}
	case e.isComparing:
		response := newFeedResponse(&wire.FeedResponse{NextPage: t.makeToken(e, 0)})
		t.Loop.PostAfter(exportPollDelay, func() { t.Requests.Answer(r, response) })
	case pageIndex == e.nextPageIndex && !e.isFinished():
		t.readPage(r, e, pageIndex, e.nextKey)
	case e.nextPageIndex > 0 && pageIndex == e.nextPageIndex-1:
		t.readPage(r, e, pageIndex, e.lastKey)
	default:
		t.Requests.Refuse(r, wire.Code_CODE_CURSOR_LOST,
			"page_token names page %d, but the export has returned %d pages and can repeat only the last; begin it again",
			pageIndex, e.nextPageIndex)
	}
}

func (t *exportTable) readPage(r *request.Request, e *tableExport, pageIndex uint64, startKey []byte) {
	snapshot, maxBytes := e.snapshot, t.getFeedPageBytes()
	exportLoop, deadline := t.Exports.Loop, r.Arrival+request.Timeout
	stepReadExportPage.Record()
	exportLoop.Post(func() {
		// Otherwise the retries of expired requests would lengthen the queue without bound.
		if exportLoop.GetElapsed() >= deadline {
			return
		}
		page, err := tableexport.ReadPage(snapshot, e.tables, startKey, maxBytes)
		page.LimitJSONBytes(e.rowFields)
		t.Loop.Post(func() {
			if r.IsAnswered() || !t.CheckRead(err) {
				return
			}
			if pageIndex == e.nextPageIndex {
				e.nextPageIndex, e.nextKey, e.lastKey = pageIndex+1, page.NextKey, startKey
			}
			detail := &wire.FeedResponse{Position: e.position, Tables: e.tables, Rows: page.Rows, IsEnabled: e.isFeedEnabled}
			if page.NextKey != nil {
				detail.NextPage = t.makeToken(e, pageIndex+1)
			}
			t.Requests.Answer(r, newFeedResponse(detail))
		})
	})
}
