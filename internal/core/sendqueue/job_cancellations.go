package sendqueue

// A handler's cancellation of a job follows from its run, so the archived entry does not show it. The leader therefore
// logs its key in a later item, from which a manual hold reports a lost one like an operator's.

import (
	"slices"
	"strings"

	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/library/version"
)

// maxCancellationCount bounds the keys of one item.
const maxCancellationCount = 1024

func (q *Queue) recordJobCancellation(control *corepb.JobControl) {
	if !control.GetIsCancellation() || !version.LoggedJobCancellations.AppliesAt(q.metadata.Version) {
		return
	}
	if q.metadata.JobCancellations == nil {
		q.metadata.JobCancellations = &corepb.JobCancellations{}
	}
	q.metadata.JobCancellations.Keys = append(q.metadata.JobCancellations.Keys, strings.Clone(control.Key))
}

// FindUnloggedCancellations returns the next item to log, or nil if there is none or its FirstIndex is below minFirstIndex.
func (q *Queue) FindUnloggedCancellations(minFirstIndex uint64) *corepb.JobCancellations {
	unlogged := q.metadata.JobCancellations
	if len(unlogged.GetKeys()) == 0 || unlogged.FirstIndex < minFirstIndex {
		return nil
	}
	return &corepb.JobCancellations{FirstIndex: unlogged.FirstIndex, Keys: slices.Clone(unlogged.Keys[:min(len(unlogged.Keys), maxCancellationCount)])}
}

// ApplyLoggedCancellations takes a result of FindUnloggedCancellations. A repeated one changes nothing.
func (q *Queue) ApplyLoggedCancellations(logged *corepb.JobCancellations) {
	if unlogged := q.metadata.JobCancellations; unlogged != nil && unlogged.FirstIndex == logged.FirstIndex {
		keyCount := min(len(logged.Keys), len(unlogged.Keys))
		unlogged.FirstIndex, unlogged.Keys = unlogged.FirstIndex+uint64(keyCount), slices.Clone(unlogged.Keys[keyCount:])
	}
}
