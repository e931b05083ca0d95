package bench

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/library/placement"
	"github.com/nivara-health/quorate/internal/verify/workload"
)

// buildTimeline takes commands as home partition, provider index, intended millisecond and answer millisecond.
func buildTimeline(commands ...[4]int) *timeline {
	events := newTimeline(4)
	for _, command := range commands {
		events.recordCompletion(workload.Completion{
			Operation:    workload.Operation{HomePartition: command[0], ProviderIndex: command[1]},
			IntendedTime: events.origin.Add(time.Duration(command[2]) * time.Millisecond),
			AnswerTime:   events.origin.Add(time.Duration(command[3]) * time.Millisecond),
		})
	}
	return events
}

func makeInterval(startMilliseconds, endMilliseconds int) interval {
	return interval{time.Duration(startMilliseconds) * time.Millisecond, time.Duration(endMilliseconds) * time.Millisecond}
}

func TestTimelineCountsWholeGapsThatOverlapThePeriod(t *testing.T) {
	events := buildTimeline([4]int{0, 0, 0, 700}, [4]int{0, 0, 0, 10}, [4]int{0, 0, 0, 90}, [4]int{0, 0, 0, 720}, [4]int{1, 1, 0, 150})
	require.Equal(t, 610*time.Millisecond, events.findLongestGap(makeInterval(100, 200), []int{0, 1}))
	require.Equal(t, 80*time.Millisecond, events.findLongestGap(makeInterval(0, 50), []int{0}))
	require.Equal(t, 280*time.Millisecond, events.findLongestGap(makeInterval(710, 1_000), []int{0}))
	require.Equal(t, 100*time.Millisecond, events.findLongestGap(makeInterval(100, 200), []int{2}), "a partition without receipts")
}

func TestStrandedSummarySeparatesLocksAndUnrelatedCommands(t *testing.T) {
	events := buildTimeline(
		[4]int{2, 2, 50, 51}, [4]int{2, 3, 150, 152},
		[4]int{1, 2, 150, 230}, // Its home has no leader.
		[4]int{2, 5, 160, 290}, // Its provider is on partition 1.
		[4]int{1, 1, 300, 900},
	)
	var samples []lockSample
	for index, lockCount := range []uint64{3, 5, 40, 2, 60, 20, 5} {
		samples = append(samples, lockSample{time: time.Duration(index) * 50 * time.Millisecond, lockCount: lockCount})
	}
	result := strandedResult{Partition: 1}
	require.NoError(t, result.summarizeFault(events, samples, makeInterval(0, 90), makeInterval(100, 200)))
	require.Equal(t, strandedResult{
		Partition: 1, NormalLockCount: 5, MaxLockCount: 60, LeaderDelay: 30, ClearDelay: 70, AnswerDelay: 60,
		Normal: Latency{1, 1, 1, 1, 1, 1}, Failed: Latency{1, 2, 2, 2, 2, 2},
	}, result)
	require.ErrorContains(t, result.summarizeFault(events, samples, makeInterval(0, 90), makeInterval(100, 901)), "no receipt")
}

func TestDedicatedNodesHoldAMajorityOfOnePartitionOnly(t *testing.T) {
	for _, replicaCount := range []int{3, 4, 5} {
		cluster := config.Cluster{Placement: placement.Table{RootPartitionCount: 8}}
		isolateReplicas(&cluster, replicaCount)
		for _, failedPartition := range []int{hotPartition, busyHomePartition} {
			pausedNodes := listDedicatedNodes(failedPartition, replicaCount)
			for index, replicas := range append(slices.Clone(cluster.PartitionReplicas), cluster.ControlReplicas) {
				running := slices.DeleteFunc(slices.Clone(replicas), func(id group.NodeID) bool { return slices.Contains(pausedNodes, id) })
				require.Contains(t, running, group.NodeID(1))
				if index == failedPartition {
					require.Len(t, running, (replicaCount-1)/2)
				} else {
					require.Len(t, running, replicaCount)
				}
			}
		}
	}
}

func TestDedupRetryNeedsTheFirstReceiptWithinTheRetention(t *testing.T) {
	summary, receipt, tooOld := dedupSummary{RetentionSeconds: 10}, client.Receipt{LeafIndex: 7}, &client.Error{Code: client.CodeTooOld}
	require.NoError(t, summary.checkRetry(receipt, 11*time.Second, &client.Result{Receipt: receipt}, nil))
	require.NoError(t, summary.checkRetry(receipt, 12*time.Second, nil, tooOld))
	require.Error(t, summary.checkRetry(receipt, 9*time.Second, nil, tooOld))
	require.Error(t, summary.checkRetry(receipt, 12*time.Second, &client.Result{Receipt: client.Receipt{LeafIndex: 8}}, nil))
	require.Equal(t, dedupSummary{RetentionSeconds: 10, ReceiptCount: 1, TooOldCount: 1, MaxReceiptAgeSeconds: 11, MinTooOldAgeSeconds: 12}, summary)
}

func TestBacklogIsIncompleteWithoutEveryPartition(t *testing.T) {
	partitions := []client.PartitionStatus{{AppliedIndex: 1, Outboxes: []client.Outbox{{PendingCount: 2, CallbackPendingCount: 1}}}, {}}
	count, isComplete := countBacklog(partitions)
	require.EqualValues(t, 3, count)
	require.False(t, isComplete)
	_, isComplete = countBacklog(partitions[:1])
	require.True(t, isComplete)
}

// constantBackend answers every request with err.
type constantBackend struct {
	workload.Backend
	err error
}

func (b constantBackend) Send(_ context.Context, _ workload.Request, done func(workload.Answer, error)) {
	done(workload.Answer{}, b.err)
}

func TestRefusedRequestsGetOneFinalAnswerAfterTheOverload(t *testing.T) {
	const requestCount = 2 * resendConcurrency
	backend := newDeferringBackend()
	backend.Backend, backend.singleAttempt = constantBackend{}, constantBackend{err: &client.Error{Code: client.CodeOverloaded}}
	backend.isDeferring.Store(true)
	var answers []error
	for index := range requestCount {
		if index == 1 { // The first request is the warmup.
			backend.startMeasuring()
		}
		backend.Send(t.Context(), workload.Request{}, func(_ workload.Answer, err error) { answers = append(answers, err) })
	}
	require.Empty(t, answers)
	backend.resendDeferred(t.Context())
	require.Equal(t, make([]error, requestCount), answers)
	require.Equal(t, map[client.Code]int{client.CodeOverloaded: requestCount - 1}, backend.failureCounts)
	require.EqualValues(t, requestCount-1, backend.refused.TotalCount())
}

// requestLog keeps the requests that its Backend gets.
type requestLog struct {
	workload.Backend
	requests []workload.Request
}

func (l *requestLog) Send(ctx context.Context, request workload.Request, done func(workload.Answer, error)) {
	l.requests = append(l.requests, request)
	l.Backend.Send(ctx, request, done)
}

func TestDeferredRequestThatMayHaveRunKeepsItsID(t *testing.T) {
	backend, resent := newDeferringBackend(), &requestLog{Backend: constantBackend{}}
	backend.Backend, backend.singleAttempt = resent, constantBackend{err: &client.Error{Code: client.CodeOutcomeUnknown}}
	backend.isDeferring.Store(true)
	id := client.CommandID{1}
	backend.Send(t.Context(), workload.Request{ID: id, IDStore: client.IDStoreFunc(func(client.CommandID) error { return nil })}, func(workload.Answer, error) {})
	backend.resendDeferred(t.Context())
	require.Equal(t, []workload.Request{{ID: id}}, resent.requests)
}

func TestOnlyAnAttemptThatWasNotRefusedLocksItsMember(t *testing.T) {
	events := newTimeline(4)
	events.origin = events.origin.Add(-2 * time.Hour)
	members := newLockedMembers(1, events)
	// Each member has a transaction with a provider of partition 1, whose attempt began at one hour.
	for member, code := range []client.Code{client.CodeOutcomeUnknown, client.CodeOverloaded} {
		id := client.CommandID{byte(member + 1)}
		members.recordAttempt(client.Attempt{CommandID: id, Code: code, Latency: time.Hour})
		members.recordCompletion(workload.Completion{
			Operation: workload.Operation{MemberIndex: member, ProviderIndex: 5, CrossPartition: true}, CommandID: id, AnswerTime: events.origin.Add(3 * time.Hour),
		})
	}
	require.True(t, members.hasLockedMember(commandEvent{memberIndex: 0, intendedTime: 2 * time.Hour}))
	require.False(t, members.hasLockedMember(commandEvent{memberIndex: 1, intendedTime: 2 * time.Hour}))
	require.False(t, members.hasLockedMember(commandEvent{memberIndex: 0, intendedTime: time.Minute}))
	require.False(t, members.hasLockedMember(commandEvent{memberIndex: 0, intendedTime: 4 * time.Hour}))
}
