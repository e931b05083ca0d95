package jobs

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	"github.com/nivara-health/quorate/internal/contract/kv"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/library/placement"
)

// MaxListedJobCount bounds one page of ListJobs.
const MaxListedJobCount = 200

// ListJobs returns the jobs that selection names, in order of their keys. Check Err afterwards.
func (o *Owner) ListJobs(selection *wire.ListJobsRequest, isHoldingPayments bool) *wire.JobList {
	list, prefix := &wire.JobList{}, makeRecordKey("")
	start, end := slices.Concat(prefix, selection.Cursor), kv.GetPrefixEnd(prefix)
	if selection.Key != "" {
		start, end = makeRecordKey(selection.Key), makeRecordKey(selection.Key+"\x00")
	}
	var records []*corepb.JobRecord
	o.base.Store.Scan(start, end, func(key, value []byte) bool {
		if len(records) == MaxListedJobCount {
			list.NextCursor = bytes.Clone(key[len(prefix):])
			return false
		}
		record := &corepb.JobRecord{Status: &wire.JobStatus{}}
		o.base.Store.DecodeRecord(key, value, record)
		records = append(records, record)
		return true
	})
	for _, record := range records {
		record.Status.Subject = strings.ToValidUTF8(string(wire.Caller(record.Specification.GetCaller()).GetSubject()), "?")
		record.Status.WaitingReason = o.findWaitingReason(record, isHoldingPayments)
		list.Jobs = append(list.Jobs, record.Status)
	}
	if selection.IncludesFailures && len(records) == 1 {
		status := records[0].Status
		list.Failures = append(o.listFailures(makeOverduePrefix(status.Key), len(status.OverduePartitions) > 0),
			o.listFailures(makeRunKey(failureKind, status.Run.GetSerial(), nil), isRunning(records[0]))...)
	}
	return list
}

func (o *Owner) findWaitingReason(record *corepb.JobRecord, isHoldingPayments bool) string {
	status, key := record.Status, placement.ParseJobKey(record.Status.Key)
	if isFinal(record) {
		return ""
	}
	job, err := findRunnableJob(o.Modules.GetActiveVersion(key.Module), record.Specification, o.base.Metadata.Version)
	if err == nil {
		err = cmp.Or(o.checkCaller(record.Specification), o.checkSource(job, record.Specification))
	}
	switch {
	case err != nil:
		return err.Error()
	case len(listActivePartitions(status)) > 0 && isHoldingPayments:
		return "payments are held"
	case !isRunning(record) && status.NextDueUnixNanos != 0 && status.NextDueUnixNanos <= o.base.Metadata.LogUnixNanos && !o.admitsRun(key):
		return "the module or the tenant has reached its limit of unfinished runs"
	}
	return ""
}

func (o *Owner) listFailures(prefix []byte, mayRetry bool) (failures []*wire.JobFailure) {
	o.base.Store.Scan(prefix, kv.GetPrefixEnd(prefix), func(key, value []byte) bool {
		failure := &wire.JobFailure{}
		o.base.Store.DecodeRecord(key, value, failure)
		failure.IsRetrying = failure.IsRetrying && mayRetry
		failures = append(failures, failure)
		return true
	})
	return failures
}
