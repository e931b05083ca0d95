// Package indexquery completes the queries that scan secondary indexes, on the node that the client has asked.
//
// A query's home answers that it lacks the page of a scan. The node selects a cut, reads that from every partition, merges it, and
// repeats the query with it. A page needs an answer of each partition: the first refusal ends the query. The home could
// do the same, but would then merge on its apply loop, and all scans of one handler would load one node.
package indexquery

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/contract/loop"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/library/session"
	"github.com/nivara-health/quorate/internal/protocol/partition/flow"
)

const (
	// Timeout covers all rounds of a query, and leaves slack below the promise of an answer within 2 s.
	Timeout = 1900 * time.Millisecond
	// MaxQueryCount bounds the queries that are being completed, each of which has a request at every partition.
	MaxQueryCount = 128
	// MaxTenantQueryCount is one tenant's share of them.
	MaxTenantQueryCount = 16
)

var stepRepeatQuery = probe.NewStep("node.repeat_index_query")

// Coordinator is safe for concurrent use. Its state belongs to Loop.
type Coordinator struct {
	Loop           loop.Loop
	PartitionCount int
	// Route takes a request to its Group, and calls respond once, from any goroutine.
	Route func(request *wire.Request, respond func(*wire.Response))

	queryCount        int
	callerQueryCounts map[string]int
}

// query is one that has lacked a page.
type query struct {
	*Coordinator
	// request and respond are nil once the query has been answered.
	request *wire.Request
	respond func(*wire.Response)
	inputs  wire.IndexInputs
	// session covers the client's token and all that the query has read.
	session session.Vector
	// merge is the scan in progress, or nil.
	merge *pageMerge
	cut   *cut
	// scan is the last as the handler has made it, and indexName its name.
	scan      *wire.IndexScan
	indexName string
	// readCount counts the requests for a page or for rows of a partition.
	readCount int
}

// HandleQuery is Route for the query of a client. One that scans no index is answered without a step on Loop.
func (c *Coordinator) HandleQuery(request *wire.Request, respond func(*wire.Response)) {
	if operation := request.GetQuery(); operation.GetIndexScan() != nil || operation.GetIndexInputs() != nil {
		respond(&wire.Response{Tag: request.Tag, Code: wire.Code_CODE_FORBIDDEN, Message: "only a node may set index_scan or index_inputs"})
		return
	}
	deadline := c.Loop.GetElapsed() + Timeout
	c.Route(request, func(response *wire.Response) {
		if response.MissingIndexScan == nil {
			respond(response)
			return
		}
		c.Loop.Post(func() { c.beginQuery(&query{Coordinator: c, request: request, respond: respond}, response, deadline) })
	})
}

func (c *Coordinator) beginQuery(q *query, response *wire.Response, deadline time.Duration) {
	if c.callerQueryCounts == nil {
		c.callerQueryCounts = map[string]int{}
	}
	callerKey := q.getCallerKey()
	c.queryCount++
	c.callerQueryCounts[callerKey]++
	switch {
	case q.getTenant() != "" && c.callerQueryCounts[callerKey] > MaxTenantQueryCount:
		q.sendRefusal(wire.Code_CODE_OVERLOADED, "the tenant has %d unfinished queries that scan an index on this node", MaxTenantQueryCount)
	case flow.IsBeyondBound(c.queryCount, c.callerQueryCounts[callerKey], MaxQueryCount):
		q.sendRefusal(wire.Code_CODE_OVERLOADED, "the node has %d unfinished queries that scan an index", MaxQueryCount)
	default:
		c.Loop.PostAfter(max(deadline-c.Loop.GetElapsed(), 0), q.handleTimeout)
		q.handleRun(response)
	}
}

func (q *query) getTenant() string { return string(wire.Caller(q.request.Caller).GetTenant()) }

// getCallerKey is the same for all tokens of a tenant.
func (q *query) getCallerKey() string { return cmp.Or(q.getTenant(), string(q.request.Caller)) }

func (q *query) sendResponse(response *wire.Response) {
	callerKey, respond := q.getCallerKey(), q.respond
	q.queryCount--
	if q.callerQueryCounts[callerKey]--; q.callerQueryCounts[callerKey] == 0 {
		delete(q.callerQueryCounts, callerKey)
	}
	if response.Code == wire.Code_CODE_SESSION_LOST && len(q.request.SessionToken) == 0 {
		response.Code = wire.Code_CODE_UNAVAILABLE // Only what this query has read is lost, so a retry succeeds.
	}
	response.Tag, response.IndexReadCount = q.request.Tag, uint32(q.readCount)
	*q = query{Coordinator: q.Coordinator} // The timer keeps q.
	respond(response)
}

func (q *query) sendRefusal(code wire.Code, format string, arguments ...any) {
	q.sendResponse(&wire.Response{Code: code, Message: fmt.Sprintf(format, arguments...)})
}

func (q *query) handleTimeout() {
	switch {
	case q.respond == nil:
	case len(q.cut.awaited) > 0:
		q.sendRefusal(wire.Code_CODE_UNAVAILABLE, "index %s: partition %d did not answer in time", q.indexName, slices.Min(slices.Collect(maps.Keys(q.cut.awaited))))
	default:
		q.sendRefusal(wire.Code_CODE_UNAVAILABLE, "partition %d did not finish the query in time", q.getRunPartition())
	}
}

// sendQuery calls handle on Loop, unless q has been answered, or has replaced its cut, by then.
func (q *query) sendQuery(partition uint32, operation *wire.Query, sessionToken []byte, handle func(*wire.Response)) {
	request := &wire.Request{
		Group: partition, SessionToken: sessionToken, BatchPriority: q.request.BatchPriority, Caller: q.request.Caller,
		Operation: &wire.Request_Query{Query: operation},
	}
	queryLoop, current := q.Loop, q.cut
	q.Route(request, func(response *wire.Response) {
		queryLoop.Post(func() {
			switch {
			case q.cut != current:
			case response.MissingIndexScan.GetIsCutLost():
				q.replaceCut()
			default:
				handle(response)
			}
		})
	})
}

// adoptSession reports whether the token of response is valid, and otherwise has answered q.
func (q *query) adoptSession(response *wire.Response) bool {
	positions, err := session.Decode(response.SessionToken)
	if err != nil {
		q.sendRefusal(wire.Code_CODE_UNAVAILABLE, "a partition's answer: %v", err)
		return false
	}
	q.session = q.session.Merge(positions)
	return true
}

// decodeAnswer reports whether partition has given a valid answer, and otherwise has answered q.
func (q *query) decodeAnswer(partition uint32, response *wire.Response, answer interface{ UnmarshalVTUnsafe([]byte) error }, isValid func() bool) bool {
	switch err := answer.UnmarshalVTUnsafe(response.Result); {
	case response.Code == wire.Code_CODE_SESSION_LOST || response.Code == wire.Code_CODE_OVERLOADED:
		q.sendRefusal(response.Code, "index %s on partition %d: %s", q.indexName, partition, response.Message)
	case response.Code != wire.Code_CODE_OK:
		q.sendRefusal(wire.Code_CODE_UNAVAILABLE, "index %s on partition %d: %s", q.indexName, partition, response.Message)
	case err != nil || !isValid():
		q.sendRefusal(wire.Code_CODE_UNAVAILABLE, "index %s on partition %d: the page is malformed", q.indexName, partition)
	default:
		return q.adoptSession(response)
	}
	return false
}

// handleRun takes the answer to a run of the handler.
func (q *query) handleRun(response *wire.Response) {
	missing := response.MissingIndexScan
	if q.cut != nil && missing.GetIsLongRun() {
		q.cut.hasLongRun = true
	}
	switch {
	case q.cut != nil && q.cut.positions != nil && mayBeFromEarlierRelease(response):
		// The first run has accepted the query, so a leader or a version has changed since. A retry judges it again.
		q.sendRefusal(wire.Code_CODE_UNAVAILABLE, "partition %d changed its leader or a module during the query", q.getRunPartition())
	case missing == nil && (q.cut == nil || response.Code != wire.Code_CODE_OK):
		q.sendResponse(response)
	case !q.adoptSession(response):
	case missing == nil:
		response.SessionToken = q.session.Encode()
		q.sendResponse(response)
	case q.cut == nil:
		q.inputs.UnixNanos, q.inputs.Seed, q.indexName = missing.UnixNanos, missing.Seed, missing.Scan.GetName()
		q.beginCut(func() { q.beginScan(missing) })
	case missing.Location != nil:
		q.cut.location = missing.Location
		q.repeatQuery()
	case len(missing.Reads) > 0:
		q.fetchRows(missing.Reads)
	default:
		q.beginScan(missing)
	}
}

func (q *query) beginScan(missing *wire.MissingIndexScan) {
	// The pages from that number on belong to scans that the handler no longer makes. The router may still read the earlier lists.
	keptCount := min(int(missing.ScanNumber), len(q.inputs.Pages))
	q.inputs.Scans, q.inputs.Pages = q.inputs.Scans[:keptCount:keptCount], q.inputs.Pages[:keptCount:keptCount]
	q.scan, q.indexName = missing.Scan, missing.Scan.Name
	remaining, isValid := q.scan.CloneVT(), true
	if q.scan.HasEncryptedCursors {
		if q.cut.cursorKey == nil {
			q.sendRefusal(wire.Code_CODE_UNAVAILABLE, "index %s: partition 0 has no key for cursors yet; a deployment or an upgrade may be in progress", q.indexName)
			return
		}
		remaining.Start, isValid = newCursorCipher(q.cut.cursorKey, q.scan.IndexId).findStart(q.scan.Start, q.scan.Cursor)
		remaining.Cursor = nil
	}
	if !isValid {
		q.finishScan(&wire.IndexPage{IsCursorInvalid: true})
		return
	}
	q.merge = newPageMerge(remaining, q.PartitionCount)
	q.advanceScan()
}

func (q *query) finishScan(page *wire.IndexPage) {
	if q.scan.HasEncryptedCursors && page.HasMore {
		page.NextCursor = newCursorCipher(q.cut.cursorKey, q.scan.IndexId).encryptPosition(getLastPosition(page))
	}
	q.inputs.Scans, q.inputs.Pages, q.merge = append(q.inputs.Scans, q.scan), append(q.inputs.Pages, page), nil
	q.repeatQuery()
}

// advanceScan asks the partitions that the page lacks, or repeats the query once there is none.
func (q *query) advanceScan() {
	page, scan, partitions := q.merge.mergePages()
	q.readCount += len(partitions)
	for _, partition := range partitions {
		operation := &wire.Query{IndexScan: scan, SessionConsistency: q.request.GetQuery().SessionConsistency}
		if q.cut.positions != nil {
			operation = q.cut.makeQuery(partition, &wire.IndexInputs{CutRead: &wire.CutRead{Scan: scan}})
		}
		q.cut.awaited[partition] = true
		q.sendQuery(partition, operation, q.cut.token, func(response *wire.Response) { q.handlePage(partition, response) })
	}
	if page != nil {
		q.finishScan(page)
	}
}

func (q *query) handlePage(partition uint32, response *wire.Response) {
	answer := &wire.CutAnswer{Page: &wire.IndexPage{}}
	var message interface{ UnmarshalVTUnsafe([]byte) error } = answer
	if q.cut.positions == nil {
		message = answer.Page
	}
	if !q.decodeAnswer(partition, response, message, func() bool { return !answer.Page.HasMore || len(answer.Page.Entries) > 0 }) {
		return
	}
	q.cut.adoptFloors(answer.ExpiryFloors)
	q.merge.pages[partition] = answer.Page
	if delete(q.cut.awaited, partition); len(q.cut.awaited) == 0 {
		q.advanceScan()
	}
}

func (q *query) getRunPartition() uint32 {
	if location := q.cut.location; location != nil {
		return location.Partition
	}
	return q.request.Group
}

// repeatQuery runs the handler with all that q has read.
func (q *query) repeatQuery() {
	stepRepeatQuery.Record()
	first, partition := q.request.GetQuery(), q.getRunPartition()
	inputs := &wire.IndexInputs{UnixNanos: q.inputs.UnixNanos, Seed: q.inputs.Seed, Scans: q.inputs.Scans, Pages: q.inputs.Pages}
	// Without a cut, the token covers a read of every partition that followed the query's arrival, so a session read is as strong as those.
	operation := &wire.Query{
		SessionConsistency: true, IndexInputs: inputs,
		Module: first.Module, Handler: first.Handler, Payload: first.Payload, Home: first.Home, FieldPresence: first.FieldPresence,
	}
	if q.cut.positions == nil {
		q.sendQuery(partition, operation, q.session.Encode(), q.handleRun)
		return
	}
	inputs.CutRead = &wire.CutRead{Run: &wire.CutRun{
		Module: first.Module, Handler: first.Handler, Payload: first.Payload, Home: first.Home, FieldPresence: first.FieldPresence,
		Reads: q.cut.reads, ExpiryFloors: q.cut.expiryFloors, Location: q.cut.location, FollowsLongRun: q.cut.hasLongRun,
	}}
	q.sendQuery(partition, q.cut.makeQuery(partition, inputs), q.cut.token, q.handleRun)
}
