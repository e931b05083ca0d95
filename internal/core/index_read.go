package core

import (
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/index"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/version"
)

// GetIndexes returns the Table of m.
func (m *Machine) GetIndexes() *index.Table { return &m.indexes }

// isIndexScan reports whether query asks for this partition's page. An earlier release takes it for a query without a module.
func (co *coordinator) isIndexScan(query *wire.Query) bool {
	return query.IndexScan != nil && version.SecondaryIndexes.AppliesAt(co.metadata.Version)
}

// readIndexPage returns an encoded wire.IndexPage as the result.
func (co *coordinator) readIndexPage(scan *wire.IndexScan) state.Result {
	page, err := co.indexes.ReadPage(scan)
	if err != nil {
		return state.NewRefusal(wire.Code_CODE_UNAVAILABLE, "%v", err)
	}
	return newEncodedResult(page)
}

// applyIndexScan takes a scan that is logged because writes have overtaken its read check, or its rows have no checksum.
func (co *coordinator) applyIndexScan(scan *wire.IndexScan) (result state.Result) {
	if co.entry.Budget.IsSpent(state.WorkRequests) {
		return co.refuseOverBudget()
	}
	co.scrubber.AddChecksumsAfter(func() { result = co.readIndexPage(scan) })
	co.entry.Budget.ChargeBytes(state.WorkRequests, len(result.Record.GetResult()))
	return result
}

// runIndexScan is RunQuery for a scan.
func (co *coordinator) runIndexScan(scan *wire.IndexScan) (result state.Result, isLocal bool) {
	if co.metadata.HasReadCorruptValue || !version.SecondaryIndexes.AppliesAt(co.metadata.Version) {
		return state.Result{}, false
	}
	uncheckedKeys := co.store.Checksums.ListUncheckedKeys(func() { result = co.readIndexPage(scan) })
	return result, len(uncheckedKeys) == 0
}
