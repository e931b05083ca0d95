package query

// A command gains priority with the age of its ID. A query has no ID, so the leader remembers since when
// it has lost conflicts, over all its retries, and logs that wait with it.

import (
	"crypto/sha256"
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/protocol/partition/request"
)

// queryWaitRetention exceeds the time from a request's last conflict to its retry.
const queryWaitRetention = 10 * time.Second

type queryWait struct {
	queryHash             [sha256.Size]byte
	startTime, expiryTime time.Duration
}

// queryWaitTable holds the logged queries that have had a conflict and no answer since, in order of expiry.
type queryWaitTable []queryWait

// findWait returns -1 if query has no entry.
func (t *queryWaitTable) findWait(query *wire.Query, now time.Duration) int {
	if len(*t) == 0 || (*t)[len(*t)-1].expiryTime <= now {
		return -1
	}
	queryHash := hashQuery(query.Module, query.Handler, query.Payload)
	return slices.IndexFunc(*t, func(wait queryWait) bool { return wait.queryHash == queryHash && wait.expiryTime > now })
}

// RecordResult takes the end of a try of the query r.
func (t *queryWaitTable) RecordResult(r *request.Request, isConflict bool, now time.Duration) {
	query, startTime := r.GetQuery(), r.Arrival
	if index := t.findWait(query, now); index >= 0 {
		startTime = min(startTime, (*t)[index].startTime)
		*t = slices.Delete(*t, index, index+1)
	}
	if isConflict {
		added := queryWait{hashQuery(query.Module, query.Handler, query.Payload), startTime, now + queryWaitRetention}
		*t = append((*t)[max(len(*t)+1-maxCachedQueryCount, 0):], added)
	}
}

// GetWait returns Item.query_wait_nanos for query.
func (t *queryWaitTable) GetWait(query *wire.Query, now time.Duration) time.Duration {
	if index := t.findWait(query, now); index >= 0 {
		return now - (*t)[index].startTime
	}
	return 0
}
