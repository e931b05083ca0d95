//go:build !race

package bench

import (
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/command/modulebuild"
	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/kv/kvtest"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/coretest"
	"github.com/nivara-health/quorate/internal/library/placement"
	"github.com/nivara-health/quorate/internal/library/schema"
	"github.com/nivara-health/quorate/internal/library/version"
	"github.com/nivara-health/quorate/internal/process/sandbox"
	"github.com/nivara-health/quorate/internal/verify/workload"
)

// freezableStore allocates nothing once it is frozen. It then drops writes, so that each repetition of an entry runs afresh.
type freezableStore struct {
	*kvtest.Store
	frozenValues map[string][]byte
}

func (s *freezableStore) freezeValues() {
	s.frozenValues = map[string][]byte{}
	s.Scan(nil, []byte{0xFF}, func(key, value []byte) bool {
		s.frozenValues[string(key)] = value
		return true
	})
}

func (s *freezableStore) Get(key []byte) []byte {
	if s.frozenValues == nil {
		return s.Store.Get(key)
	}
	return s.frozenValues[string(key)]
}

func (s *freezableStore) Set(key, value []byte) {
	if s.frozenValues == nil {
		s.Store.Set(key, value)
	}
}

func (s *freezableStore) Delete(key []byte) {
	if s.frozenValues == nil {
		s.Store.Delete(key)
	}
}

// It is not parallel, since the count covers the whole process. The race detector makes pools drop their objects.
func TestOrdinaryCommandAllocatesNothing(t *testing.T) {
	const memberCount, claimCount, unixNanos = 50, 50, 1_800_000_000 * int64(time.Second)
	artifact, err := modulebuild.BuildExample(t.Context(), modulebuild.ClaimsDirectory, 0)
	require.NoError(t, err)
	module, err := schema.CompileShared(artifact.Manifest)
	require.NoError(t, err)
	loader, store := sandbox.NewLoader(sandbox.Options{}), &freezableStore{Store: kvtest.NewStore()}
	t.Cleanup(loader.Close)
	machine, err := core.Open(core.Config{Placement: &placement.Table{RootPartitionCount: 1}, Store: store, Loader: loader}, 0)
	require.NoError(t, err)

	entry := &corepb.Entry{Version: version.Supported.Newest, UnixNanos: unixNanos, DedupRetentionNanos: int64(time.Hour), Seed: make([]byte, 32)}
	var commandCount, logIndex uint64
	addCommand := func(handlerName string, request []byte) {
		handler := module.GetHandler(handlerName)
		payload, presence, err := schema.EncodeRequest(handler.Request, request)
		require.NoError(t, err)
		accesses, err := handler.Resolve(payload)
		require.NoError(t, err)
		commandCount++
		entry.Items = append(entry.Items, &corepb.Item{Operation: &corepb.Item_Command{Command: &wire.Command{
			Id: coretest.MakeID(unixNanos, commandCount), Module: module.Manifest.Module, Handler: handlerName,
			Payload: payload, Home: accesses[0].Entity, FieldPresence: presence,
		}}})
	}
	// applyEntry counts the commands that have run and returned a result.
	applyEntry := func(data []byte) (resultCount int) {
		logIndex++
		applied, err := machine.Apply(group.Entry{Index: logIndex, Data: data})
		if err != nil {
			t.Fatal(err)
		}
		for _, result := range applied.Results {
			if len(result.Record.GetResult()) > 0 && !result.Replayed {
				resultCount++
			}
		}
		machine.GetDedup().ReleaseRecords()
		return resultCount
	}

	parameters := workload.GetStandardParameters(1)
	parameters.MemberCount, parameters.ProviderCount = memberCount, 64
	fees, err := workload.LoadFeeSchedule()
	require.NoError(t, err)
	generator, err := workload.NewGenerator(parameters, "run", workload.Placement{
		PartitionCount: 1, GetPartition: func(string) (int, error) { return 0, nil },
	}, fees)
	require.NoError(t, err)
	codeHash := execution.ComputeCodeHash(artifact)
	entry.Items = []*corepb.Item{
		{Operation: &corepb.Item_StageModule{StageModule: &wire.StageModule{CodeHash: codeHash[:], CompressedArtifact: execution.CompressArtifact(artifact)}}},
		{Operation: &corepb.Item_ActivateModule{ActivateModule: &wire.ActivateModule{CodeHash: codeHash[:]}}},
	}
	for index := range parameters.ProviderCount {
		addCommand("register_provider", fmt.Appendf(nil, `{"provider_id": %q, "bank_account": "021000021-123456789"}`, generator.FormatProviderID(index)))
	}
	for index := range memberCount {
		request, err := json.Marshal(generator.GenerateEnrollment(index))
		require.NoError(t, err)
		addCommand("enroll_member", request)
	}
	applyEntry(wire.Marshal(entry))

	store.freezeValues()
	entry.Items = nil
	for index := 0; len(entry.Items) < claimCount; index++ {
		if handlerName, request := generator.EncodeRequest(generator.GenerateOperation(index)); handlerName == "submit_claim" {
			addCommand(handlerName, request)
			entry.Items = entry.Items[:applyEntry(wire.Marshal(entry))] // This omits a claim that is rejected or repeated.
		}
	}
	data := wire.Marshal(entry)
	require.Equal(t, claimCount, applyEntry(data))
	require.NotEmpty(t, machine.GetOutboxes().ListOutboxes(), "the claims emit payouts")
	// The audit tree allocates the entry's root, and the keys of its leaves and of an inner node.
	require.LessOrEqual(t, testing.AllocsPerRun(100, func() { applyEntry(data) }), 3.0)

	store.frozenValues = nil
	applyEntry(data)
	store.freezeValues()
	var results []*wire.EffectResult
	machine.GetOutboxes().ScanIntents(machine.GetOutboxes().ListOutboxes()[0].Gateway, true, 0, func(intent *wire.Intent) bool {
		results = append(results, &wire.EffectResult{
			Gateway: intent.Gateway, Sequence: intent.Sequence, Key: intent.Key, Outcome: wire.EffectOutcome_EFFECT_OUTCOME_APPLIED,
		})
		return true
	})
	encoded, resultCount := wire.EncodeResultBatch(results)
	entry.Items = []*corepb.Item{{Operation: &corepb.Item_EffectResults{EffectResults: encoded}}}
	data = wire.Marshal(entry)
	allocationCount := testing.AllocsPerRun(50, func() { applyEntry(data) })
	require.EqualValues(t, 51*resultCount, machine.GetOutboxes().ListOutboxes()[0].AppliedCount)
	require.Less(t, allocationCount, float64(resultCount), "an entry has a few allocations, and a result with its callback none")
}
