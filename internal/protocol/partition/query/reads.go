package query

// Each undeclared remote read restarts a query's attempt, so discovery can outlast Timeout. A retry may not join
// that attempt, whose decider may have run before the retry arrived. It begins with the attempt's reads instead.

import (
	"crypto/sha256"
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
)

const (
	maxCachedQueryCount = 256
	maxCachedReadCount  = 128
	queryReadRetention  = time.Minute
)

type cachedQueryReads[R any] struct {
	queryHash  [sha256.Size]byte
	reads      []R
	expiryTime time.Duration
}

// readCache holds what slow queries have discovered, without rows, in order of expiry.
type readCache[R interface{ CloneVT() R }] []cachedQueryReads[R]

// queryReadCache is that of the attempts of abandoned queries.
type queryReadCache struct{ readCache[*corepb.Read] }

func hashQuery(module, handler string, payload []byte) [sha256.Size]byte {
	return sha256.Sum256(wire.Marshal(&wire.Query{Module: module, Handler: handler, Payload: payload}))
}

func (c *readCache[R]) recordReads(module, handler string, payload []byte, reads []R, now time.Duration) {
	added := cachedQueryReads[R]{queryHash: hashQuery(module, handler, payload), expiryTime: now + queryReadRetention}
	*c = slices.DeleteFunc(*c, func(cached cachedQueryReads[R]) bool { return cached.queryHash == added.queryHash })
	for _, read := range reads[max(len(reads)-maxCachedReadCount, 0):] {
		added.reads = append(added.reads, read.CloneVT())
	}
	*c = append((*c)[max(len(*c)+1-maxCachedQueryCount, 0):], added)
}

func (c *readCache[R]) findReads(module, handler string, payload []byte, now time.Duration) []R {
	if *c = slices.DeleteFunc(*c, func(cached cachedQueryReads[R]) bool { return cached.expiryTime <= now }); len(*c) == 0 {
		return nil
	}
	queryHash := hashQuery(module, handler, payload)
	for _, cached := range *c {
		if cached.queryHash == queryHash {
			return cached.reads
		}
	}
	return nil
}

// RecordAttempt takes an attempt that has ended without a waiting request.
func (c *queryReadCache) RecordAttempt(attempt *corepb.Attempt, now time.Duration) {
	query := attempt.Command
	c.recordReads(query.Module, query.Handler, query.Payload, attempt.Discovered, now)
}

// FindReads returns Item.discovered for query.
func (c *queryReadCache) FindReads(query *wire.Query, now time.Duration) []*corepb.Read {
	return c.findReads(query.Module, query.Handler, query.Payload, now)
}
