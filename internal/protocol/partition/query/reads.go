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

type cachedQueryReads struct {
	queryHash  [sha256.Size]byte
	reads      []*corepb.Read
	expiryTime time.Duration
}

// queryReadCache holds what the attempts of abandoned queries have discovered, in order of expiry.
type queryReadCache []cachedQueryReads

func hashQuery(module, handler string, payload []byte) [sha256.Size]byte {
	return sha256.Sum256(wire.Marshal(&wire.Query{Module: module, Handler: handler, Payload: payload}))
}

// RecordAttempt takes an attempt that has ended without a waiting request.
func (c *queryReadCache) RecordAttempt(attempt *corepb.Attempt, now time.Duration) {
	query := attempt.Command
	added := cachedQueryReads{queryHash: hashQuery(query.Module, query.Handler, query.Payload), expiryTime: now + queryReadRetention}
	*c = slices.DeleteFunc(*c, func(cached cachedQueryReads) bool { return cached.queryHash == added.queryHash })
	for _, read := range attempt.Discovered[max(len(attempt.Discovered)-maxCachedReadCount, 0):] {
		added.reads = append(added.reads, read.CloneVT())
	}
	*c = append((*c)[max(len(*c)+1-maxCachedQueryCount, 0):], added)
}

// FindReads returns Item.discovered for query.
func (c *queryReadCache) FindReads(query *wire.Query, now time.Duration) []*corepb.Read {
	if *c = slices.DeleteFunc(*c, func(cached cachedQueryReads) bool { return cached.expiryTime <= now }); len(*c) == 0 {
		return nil
	}
	queryHash := hashQuery(query.Module, query.Handler, query.Payload)
	for _, cached := range *c {
		if cached.queryHash == queryHash {
			return cached.reads
		}
	}
	return nil
}
