// Package indexquery completes the queries that scan secondary indexes, on the node that the client has asked.
//
// A query's home answers that it lacks the page of a scan. The node reads that from every partition, merges it, and
// repeats the query with it. A page needs an answer of each partition: the first refusal ends the query. The home could
// do the same, but would then merge on its apply loop, and all scans of one handler would load one node.
package indexquery

import (
	"fmt"
	"time"

	"github.com/nivara-health/quorate/internal/contract/loop"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/library/session"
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
	tenantQueryCounts map[string]int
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
	// scanToken is session at the start of that scan. A later one would make its second requests wait for more.
	scanToken []byte
	// readCount counts the requests for a page of a partition.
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
	if c.tenantQueryCounts == nil {
		c.tenantQueryCounts = map[string]int{}
	}
	tenant := q.getTenant()
	c.queryCount++
	c.tenantQueryCounts[tenant]++
	switch {
	case tenant != "" && c.tenantQueryCounts[tenant] > MaxTenantQueryCount:
		q.sendRefusal(wire.Code_CODE_OVERLOADED, "the tenant has %d unfinished queries that scan an index on this node", MaxTenantQueryCount)
	case c.queryCount > MaxQueryCount:
		q.sendRefusal(wire.Code_CODE_OVERLOADED, "the node has %d unfinished queries that scan an index", MaxQueryCount)
	default:
		c.Loop.PostAfter(max(deadline-c.Loop.GetElapsed(), 0), q.handleTimeout)
		q.handleRun(response)
	}
}

func (q *query) getTenant() string { return string(wire.Caller(q.request.Caller).GetTenant()) }

func (q *query) sendResponse(response *wire.Response) {
	tenant, respond := q.getTenant(), q.respond
	q.queryCount--
	if q.tenantQueryCounts[tenant]--; q.tenantQueryCounts[tenant] == 0 {
		delete(q.tenantQueryCounts, tenant)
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
	case q.merge != nil:
		q.sendRefusal(wire.Code_CODE_UNAVAILABLE, "index %s: partition %d did not answer in time", q.merge.scan.Name, q.merge.findAwaitedPartition())
	default:
		q.sendRefusal(wire.Code_CODE_UNAVAILABLE, "partition %d did not finish the query in time", q.request.Group)
	}
}

// sendQuery calls handle on Loop, unless q has been answered by then.
func (q *query) sendQuery(partition uint32, operation *wire.Query, sessionToken []byte, handle func(*wire.Response)) {
	request := &wire.Request{
		Group: partition, SessionToken: sessionToken, BatchPriority: q.request.BatchPriority, Caller: q.request.Caller,
		Operation: &wire.Request_Query{Query: operation},
	}
	queryLoop := q.Loop
	q.Route(request, func(response *wire.Response) {
		queryLoop.Post(func() {
			if q.respond != nil {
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

// handleRun takes an answer of the home.
func (q *query) handleRun(response *wire.Response) {
	missing := response.MissingIndexScan
	if missing == nil {
		q.sendResponse(response)
		return
	}
	if !q.adoptSession(response) {
		return
	}
	// The pages from that number on belong to scans that the handler no longer makes. The router may still read the earlier lists.
	keptCount := min(int(missing.ScanNumber), len(q.inputs.Pages))
	q.inputs.Scans, q.inputs.Pages = q.inputs.Scans[:keptCount:keptCount], q.inputs.Pages[:keptCount:keptCount]
	q.inputs.UnixNanos, q.inputs.Seed = missing.UnixNanos, missing.Seed
	q.merge, q.scanToken = newPageMerge(missing.Scan, q.PartitionCount), q.session.Encode()
	q.advanceScan()
}

// advanceScan asks the partitions that the page lacks, or repeats the query once there is none.
func (q *query) advanceScan() {
	page, scan, partitions := q.merge.mergePages()
	first := q.request.GetQuery()
	q.readCount += len(partitions)
	for _, partition := range partitions {
		operation := &wire.Query{IndexScan: scan, SessionConsistency: first.SessionConsistency}
		q.sendQuery(partition, operation, q.scanToken, func(response *wire.Response) { q.handlePage(partition, response) })
	}
	if page == nil {
		return
	}
	stepRepeatQuery.Record()
	q.inputs.Scans, q.inputs.Pages, q.merge = append(q.inputs.Scans, q.merge.scan), append(q.inputs.Pages, page), nil
	// The token now covers a read of every partition that followed the query's arrival, so a session read is as strong as those.
	q.sendQuery(q.request.Group, &wire.Query{
		SessionConsistency: true,
		Module:             first.Module, Handler: first.Handler, Payload: first.Payload, Home: first.Home, FieldPresence: first.FieldPresence,
		IndexInputs: &wire.IndexInputs{UnixNanos: q.inputs.UnixNanos, Seed: q.inputs.Seed, Scans: q.inputs.Scans, Pages: q.inputs.Pages},
	}, q.session.Encode(), q.handleRun)
}

func (q *query) handlePage(partition uint32, response *wire.Response) {
	name, page := q.merge.scan.Name, &wire.IndexPage{}
	switch err := page.UnmarshalVTUnsafe(response.Result); {
	case response.Code == wire.Code_CODE_SESSION_LOST || response.Code == wire.Code_CODE_OVERLOADED:
		q.sendRefusal(response.Code, "index %s on partition %d: %s", name, partition, response.Message)
	case response.Code != wire.Code_CODE_OK:
		q.sendRefusal(wire.Code_CODE_UNAVAILABLE, "index %s on partition %d: %s", name, partition, response.Message)
	case err != nil || page.HasMore && len(page.Entries) == 0:
		q.sendRefusal(wire.Code_CODE_UNAVAILABLE, "index %s on partition %d: the page is malformed", name, partition)
	case q.adoptSession(response) && q.merge.addPage(partition, page):
		q.advanceScan()
	}
}
