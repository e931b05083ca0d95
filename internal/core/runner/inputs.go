package runner

// A command may run several times before it commits: after a missing read, a conflict or a refusal. From protocol 3,
// that shows neither in its randomness nor in its time. Every run has the same seed, or the branches that cause another
// run would be drawn less often. Every run has the current time, or it could precede the writes that it reads.

import (
	"bytes"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/kv"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/library/version"
)

const (
	// commandSeedPeriodNanos bounds for how long a copy of the state predicts the seeds of commands.
	commandSeedPeriodNanos = 600_000 * state.NanosPerMillisecond
	// LookaheadRowCount is how many rows a key may advance by between two runs.
	LookaheadRowCount = 256
)

// getHandlerSeed returns entrySeed below protocol 3, and for a query or a callback.
func (r *Runner) getHandlerSeed(c *Call, entrySeed audit.Hash) audit.Hash {
	if len(r.metadata.CommandSeed) == 0 || c.Handler.Kind != wire.HandlerKind_HANDLER_KIND_COMMAND {
		return entrySeed
	}
	return r.buffers.Digester.AddBytes(r.metadata.CommandSeed).AddBytes(c.Command.Id).AddString(c.Command.Home).Sum()
}

func isSameRead(a, b *corepb.Read) bool {
	return a.GetLimit() == b.GetLimit() && bytes.Equal(a.GetKey(), b.GetKey()) && bytes.Equal(a.GetEnd(), b.GetEnd())
}

// planLookahead takes a missing read that depends on the time, and returns a range that may cover that of the next run,
// or nil. The first range of a table is for keys that rise with the time, and the second for any key of a small table.
func planLookahead(missing *corepb.Read, discovered []*corepb.Read) *corepb.Read {
	tablePrefix := kv.AppendRowKey(nil, state.GetRowEntity(missing.Key), string(state.GetRowTable(missing.Key)), "")
	starts := [][]byte{missing.Key, tablePrefix}
	for _, read := range discovered {
		if read.IsLookahead && bytes.HasPrefix(read.Key, tablePrefix) && len(starts) > 0 {
			starts = starts[1:]
		}
	}
	entity := state.GetRowEntity(missing.Key)
	if len(starts) == 0 || entity == state.ReferenceOwnerEntity || !mayLookAhead(entity, discovered) {
		return nil
	}
	return &corepb.Read{
		Key: starts[0], End: kv.GetPrefixEnd(tablePrefix), Limit: missing.Limit + LookaheadRowCount, IsLookahead: true,
	}
}

// mayLookAhead lets the ranges of an attempt add one entity to those of its other reads.
// An entity ID that depends on the time would otherwise add one with each restart.
func mayLookAhead(entity string, discovered []*corepb.Read) bool {
	isDiscovered, hasAddedEntity := map[string]bool{}, false
	for _, read := range discovered {
		readEntity := state.GetRowEntity(read.Key)
		hasAddedEntity = hasAddedEntity || read.IsLookahead && !isDiscovered[readEntity]
		isDiscovered[readEntity] = true
	}
	return isDiscovered[entity] || !hasAddedEntity
}

// trimLookahead drops the rows of read after those that reach maxBytes. The limit then shows that others may follow.
func trimLookahead(read *corepb.Read, maxBytes int) {
	for index, row := range read.Rows {
		if maxBytes -= row.SizeVT(); maxBytes <= 0 {
			read.Rows, read.Limit = read.Rows[:index+1], uint32(index+1)
			return
		}
	}
}

// readLookahead returns what PerformRead returned for read when lookahead was fetched, if lookahead covers it.
func readLookahead(lookahead, read *corepb.Read) (rows []*corepb.Row, isCovered bool) {
	if bytes.Compare(read.Key, lookahead.Key) < 0 || bytes.Compare(read.Key, lookahead.End) >= 0 {
		return nil, false
	}
	findRow := func(key []byte) (int, bool) {
		return slices.BinarySearchFunc(lookahead.Rows, key, func(row *corepb.Row, key []byte) int { return bytes.Compare(row.Key, key) })
	}
	start, isFound := findRow(read.Key)
	end := start
	if read.Limit > 0 {
		end, _ = findRow(read.End)
	} else if isFound {
		end++
	}
	if limit := max(int(read.Limit), 1); end-start >= limit {
		return lookahead.Rows[start : start+limit], true
	}
	return lookahead.Rows[start:end], end < len(lookahead.Rows) || len(lookahead.Rows) < int(lookahead.Limit)
}

// hasSandboxChecks reports whether every replica enforces a module's instruction limit and checks its package state.
func (r *Runner) hasSandboxChecks() bool {
	return version.SandboxChecks.AppliesAt(r.metadata.Version)
}

// RenewCommandSeed precedes the change of the log time to that of entry.
func (r *Runner) RenewCommandSeed(entry *corepb.Entry) {
	isExpired := entry.UnixNanos/commandSeedPeriodNanos > r.metadata.LogUnixNanos/commandSeedPeriodNanos
	if version.StableRunInputs.AppliesAt(r.metadata.Version) && (isExpired || len(r.metadata.CommandSeed) == 0) {
		seed := r.buffers.Digester.AddString("command seed").AddBytes(entry.Seed).Sum()
		r.metadata.CommandSeed = seed[:]
	}
}

// ComputeRunSeed returns the entry's seed with number, or zero if neither the handler of c nor its leaf would use it.
func (r *Runner) ComputeRunSeed(c *Call, number uint64) audit.Hash {
	if c.Handler.Kind == wire.HandlerKind_HANDLER_KIND_COMMAND && version.KeyedLeaves.AppliesAt(r.metadata.Version) {
		return audit.Hash{}
	}
	return r.entry.ComputeSeed(number)
}
