package main

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/verify/bench"
	"github.com/nivara-health/quorate/internal/verify/workload"
	"github.com/nivara-health/quorate/internal/verify/workload/model"
)

// memorySystem runs the Go rules on maps.
type memorySystem struct {
	fees         model.FeeSchedule
	skipsDedup   bool
	skipsLedgers bool

	mutex     sync.Mutex
	members   map[string]*member
	claims    map[string]*storedClaim
	ledgers   map[string]*model.Ledger
	responses map[client.CommandID]response
}

func (s *memorySystem) executeCalls(_ context.Context, calls []*call) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, call := range calls {
		call.response = s.executeRequest(&call.request)
	}
	return nil
}

func (s *memorySystem) executeRequest(r *request) response {
	switch r.Handler {
	case "register_provider":
		s.ledgers[r.ProviderID] = &model.Ledger{}
		return response{}
	case "enroll_member":
		s.members[r.MemberID] = newMember(r.Enrollment)
		return response{}
	case "check_eligibility":
		return s.members[r.MemberID].checkEligibility(r.ServiceDate)
	case "get_ledger":
		return response{Ledger: *s.ledgers[r.ProviderID]}
	}
	if result, found := s.responses[r.CommandID]; found && !s.skipsDedup {
		return result
	}
	result, claim, entry := s.members[r.MemberID].executeCommand(s.fees, r, s.claims[r.ClaimID])
	if s.responses[r.CommandID] = result; claim != nil {
		s.claims[r.ClaimID] = claim
	}
	if !s.skipsLedgers {
		addLedgerEntry(s.ledgers[r.ProviderID], entry)
	}
	return result
}

func (s *memorySystem) CountPendingPayouts(context.Context) (uint64, error) { return 0, nil }

func (s *memorySystem) closeClient() {}

func measureMemorySystem(t *testing.T, s *memorySystem) (*bench.Result, error) {
	var err error
	s.fees, err = workload.LoadFeeSchedule()
	require.NoError(t, err)
	s.members, s.claims = map[string]*member{}, map[string]*storedClaim{}
	s.ledgers, s.responses = map[string]*model.Ledger{}, map[client.CommandID]response{}
	d, err := newDeployment(t.Context(), "", false)
	require.NoError(t, err)
	defer func() { require.NoError(t, d.removeDeployment()) }()
	b := &backend{system: s, deployment: d, partitionCount: 8}
	b.startWorkers(t.Context(), 4, 8)
	defer b.stopWorkers()
	parameters := workload.GetStandardParameters(1)
	parameters.MemberCount, parameters.ProviderCount, parameters.RetryShare, parameters.ReversalShare = 200, 20, 0.1, 0.1
	return bench.RunPeer(t.Context(), bench.Options{
		Workload: parameters, Scenario: bench.NewFixedRateScenario(5000), Duration: 200 * time.Millisecond,
		PayoutsPaused: true, ReportProgress: func(string) {},
	}, b)
}

func TestCorrectPeerPassesTheChecks(t *testing.T) {
	result, err := measureMemorySystem(t, &memorySystem{})
	require.NoError(t, err)
	require.Positive(t, result.Checks.ClaimCount)
	require.Positive(t, result.Checks.ReversalCount)
	require.Positive(t, result.Checks.IdenticalRetryCount)
}

func TestPeerThatSkipsWorkFailsTheChecks(t *testing.T) {
	_, err := measureMemorySystem(t, &memorySystem{skipsDedup: true})
	require.ErrorContains(t, err, "a retry returned another receipt or result")
	_, err = measureMemorySystem(t, &memorySystem{skipsLedgers: true})
	require.ErrorContains(t, err, "its ledger is")
}
