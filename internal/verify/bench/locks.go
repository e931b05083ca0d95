package bench

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/verify/workload"
)

const (
	lockSampleInterval = 50 * time.Millisecond
	// minStrandedLatency separates an attempt that waits for a failed partition from one that was refused.
	minStrandedLatency = 250 * time.Millisecond
)

// lockSample counts the locks of the whole cluster.
type lockSample struct {
	time            time.Duration
	lockCount       uint64
	ledgerLockCount int
}

// sampleLocks reads the replicas on n1, because a partition without a leader has no other report.
func (h *Harness) sampleLocks(ctx context.Context, events *timeline, end time.Time) (samples []lockSample, err error) {
	for ; err == nil && time.Now().Before(end); err = sleepFor(ctx, lockSampleInterval) {
		status, err := h.Client.GetLocalStatus(ctx, h.LocalCluster.Nodes[0].URL)
		if err != nil {
			return nil, fmt.Errorf("count the locks: %w", err)
		}
		if _, isComplete := countBacklog(status.Partitions); !isComplete {
			continue // A partition without a report would count as having no locks.
		}
		sample := lockSample{time: events.getOffset()}
		for _, partition := range status.Partitions {
			sample.lockCount += partition.LockCount
			for _, entityType := range partition.LockedEntityTypes {
				if entityType == "provider" {
					sample.ledgerLockCount++
				}
			}
		}
		samples = append(samples, sample)
	}
	return samples, err
}

// waitUntilUnlocked returns once every partition's leader reports no lock from before cutoff.
func (h *Harness) waitUntilUnlocked(ctx context.Context, cutoff time.Time) error {
	ctx, cancel := context.WithTimeoutCause(ctx, progressTimeout, fmt.Errorf("a lock was still held %s after the fault", progressTimeout))
	defer cancel()
	for {
		var activity struct {
			Partitions []struct {
				Error       string `json:"error"`
				LockHolders []struct {
					LockedAt time.Time `json:"locked_at"`
				} `json:"lock_holders"`
			} `json:"partitions"`
		}
		if err := h.fetchDocument(ctx, h.LocalCluster.Nodes[0].URL+"/v1/activity", &activity); err != nil {
			return fmt.Errorf("list the lock holders: %w", err)
		}
		isLocked := false
		for _, partition := range activity.Partitions {
			// The oldest holder is first.
			isLocked = isLocked || partition.Error != "" || len(partition.LockHolders) > 0 && partition.LockHolders[0].LockedAt.Before(cutoff)
		}
		if !isLocked {
			return nil
		}
		if err := sleepFor(ctx, lockSampleInterval); err != nil {
			return err
		}
	}
}

// lockedMembers infers, from the client's attempts, which members a transaction
// has locked while it waited for partition. Its methods are safe for concurrent use.
type lockedMembers struct {
	partition int
	events    *timeline

	mutex sync.Mutex
	// attemptTimes holds the start of each unanswered command's first attempt that was slow and was not refused.
	attemptTimes map[client.CommandID]time.Duration
	// lockTimes holds, by member index, the periods from such an attempt to the command's answer.
	lockTimes map[int32][]interval
}

func newLockedMembers(partition int, events *timeline) *lockedMembers {
	return &lockedMembers{partition: partition, events: events, attemptTimes: map[client.CommandID]time.Duration{}, lockTimes: map[int32][]interval{}}
}

func (m *lockedMembers) recordAttempt(attempt client.Attempt) {
	if attempt.IsQuery || attempt.Latency < minStrandedLatency || attempt.Code != "" && attempt.Code != client.CodeOutcomeUnknown {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if _, found := m.attemptTimes[attempt.CommandID]; !found {
		m.attemptTimes[attempt.CommandID] = m.events.getOffset() - attempt.Latency
	}
}

func (m *lockedMembers) recordCompletion(completion workload.Completion) {
	if operation := completion.Operation; operation.CrossPartition && operation.ProviderIndex%m.events.partitionCount == m.partition {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		if start, found := m.attemptTimes[completion.CommandID]; found {
			member := int32(operation.MemberIndex)
			m.lockTimes[member] = append(m.lockTimes[member], interval{start, completion.AnswerTime.Sub(m.events.origin)})
		}
	}
}

// hasLockedMember reports whether the member of event was locked when event was due. The trial must have ended.
func (m *lockedMembers) hasLockedMember(event commandEvent) bool {
	return slices.ContainsFunc(m.lockTimes[event.memberIndex], func(locked interval) bool { return locked.containsTime(event.intendedTime) })
}
