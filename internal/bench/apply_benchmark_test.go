package bench

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/core"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/execution"
	"github.com/nivara-health/quorate/internal/group"
	"github.com/nivara-health/quorate/internal/loop"
	"github.com/nivara-health/quorate/internal/loop/systemloop"
	"github.com/nivara-health/quorate/internal/modulebuild"
	"github.com/nivara-health/quorate/internal/placement"
	"github.com/nivara-health/quorate/internal/sandbox"
	"github.com/nivara-health/quorate/internal/schema"
	"github.com/nivara-health/quorate/internal/storage"
	"github.com/nivara-health/quorate/internal/storage/osdisk"
	"github.com/nivara-health/quorate/internal/version"
	"github.com/nivara-health/quorate/internal/wire"
	"github.com/nivara-health/quorate/internal/workload"
)

const (
	applyPartitionCount = 8
	// commandsPerRound are spread over one entry of each partition.
	commandsPerRound = 160
)

// applyFixture is one replica of each partition, with the real sandbox and storage but without Raft.
type applyFixture struct {
	b        *testing.B
	loop     loop.Loop
	table    *placement.Table
	module   *schema.Module
	replicas []*applyReplica

	commandCount uint64
	logIndex     uint64
	applyTime    time.Duration
}

type applyReplica struct {
	*core.Machine
	state *storage.State
	// items form the next entry.
	items         []*corepb.Item
	sentSequences [applyPartitionCount]uint64
}

func newApplyFixture(b *testing.B) *applyFixture {
	device, err := osdisk.Open(b.TempDir(), osdisk.Options{})
	require.NoError(b, err)
	runtime, loader := systemloop.New(), sandbox.NewLoader(sandbox.Options{})
	store, err := storage.Open(storage.Options{Disk: device, Runtime: runtime})
	require.NoError(b, err)
	b.Cleanup(func() {
		runtime.Stop()
		loader.Close()
		require.NoError(b, store.Close())
		require.NoError(b, device.Close())
	})
	artifact, err := modulebuild.BuildClaims(b.Context())
	require.NoError(b, err)
	manifest, codeHash := &wire.Manifest{}, execution.ComputeCodeHash(artifact)
	require.NoError(b, manifest.UnmarshalVT(artifact.Manifest))
	f := &applyFixture{b: b, loop: runtime.NewLoop("apply"), table: &placement.Table{PartitionCount: applyPartitionCount, NamedGroups: map[string]group.ID{}}}
	f.module, err = schema.Compile(manifest)
	require.NoError(b, err)
	for index := range group.ID(64) {
		f.table.NamedGroups[fmt.Sprintf("r%02d", int(index))] = index % applyPartitionCount
	}
	for id := range group.ID(applyPartitionCount) {
		_, state := store.OpenGroup(id, f.loop, f.loop)
		machine, err := core.Open(core.Config{Partition: id, Placement: f.table, Store: state, Loader: loader}, 0)
		require.NoError(b, err)
		f.replicas = append(f.replicas, &applyReplica{Machine: machine, state: state, items: []*corepb.Item{
			{Operation: &corepb.Item_StageModule{StageModule: &wire.StageModule{CodeHash: codeHash[:], CompressedArtifact: execution.CompressArtifact(artifact)}}},
			{Operation: &corepb.Item_ActivateModule{ActivateModule: &wire.ActivateModule{CodeHash: codeHash[:]}}},
		}})
	}
	f.applyRound()
	return f
}

func (f *applyFixture) getUnixMillis() uint64 { return 1_800_000_000_000 + 4*f.logIndex }

func (f *applyFixture) submit(handlerName string, request []byte) {
	handler := f.module.GetHandler(handlerName)
	payload, presence, err := schema.EncodeRequest(handler.Request, request)
	require.NoError(f.b, err)
	accesses, err := handler.Resolve(payload)
	require.NoError(f.b, err)
	f.commandCount++
	id := binary.LittleEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, f.getUnixMillis()<<16|0x7000), f.commandCount)
	command := &wire.Command{Id: id, Module: workload.ModuleName, Handler: handlerName, Payload: payload, Home: accesses[0].Entity, FieldPresence: presence}
	home := f.replicas[f.table.GetPartition(command.Home)]
	home.items = append(home.items, &corepb.Item{Operation: &corepb.Item_Command{Command: command}})
	if f.commandCount%commandsPerRound == 0 {
		f.applyRound()
	}
}

func (f *applyFixture) applyRound() {
	f.logIndex++
	errs := make(chan error, len(f.replicas))
	f.loop.Post(func() {
		for _, replica := range f.replicas {
			errs <- f.applyEntry(replica)
		}
	})
	for range f.replicas {
		require.NoError(f.b, <-errs)
	}
}

func (f *applyFixture) applyEntry(replica *applyReplica) error {
	data := wire.Marshal(&corepb.Entry{
		Version: version.First, UnixNanos: int64(f.getUnixMillis()) * 1e6, DedupRetentionNanos: int64(time.Hour),
		Seed: binary.BigEndian.AppendUint64(make([]byte, 24), f.logIndex), Items: replica.items,
	})
	replica.items = nil
	start := time.Now()
	applied, err := replica.Apply(group.Entry{Index: f.logIndex, Term: 1, Data: data})
	replica.state.FinishEntry(storage.Position{Index: f.logIndex, Term: 1})
	replica.ReleaseRecords()
	f.applyTime += time.Since(start)
	for _, result := range applied.Results {
		if result.Code != wire.Code_CODE_OK {
			return fmt.Errorf("an item was refused with %v: %s", result.Code, result.Message)
		}
	}
	for _, peer := range applied.ChangedChannels {
		if batch := replica.BuildChannelBatch(peer, replica.sentSequences[peer], math.MaxUint64, math.MaxInt); len(batch.Messages) > 0 {
			replica.sentSequences[peer] += uint64(len(batch.Messages))
			f.replicas[peer].items = append(f.replicas[peer].items, &corepb.Item{Operation: &corepb.Item_ChannelBatch{ChannelBatch: batch.CloneVT()}})
		}
	}
	return err
}

// BenchmarkApply reports the time that one replica's apply loop spends on a
// command of the standard workload. Run it with -benchtime 300000x.
func BenchmarkApply(b *testing.B) {
	f := newApplyFixture(b)
	fees, err := workload.LoadFeeSchedule()
	require.NoError(b, err)
	parameters := workload.GetStandardParameters(1)
	parameters.MemberCount = 100_000
	generator, err := workload.NewGenerator(parameters, "run", workload.Placement{
		PartitionCount: applyPartitionCount,
		GetPartition:   func(entityID string) (int, error) { return int(f.table.GetPartition(":" + entityID)), nil },
	}, fees)
	require.NoError(b, err)
	for index := range parameters.ProviderCount {
		f.submit("register_provider", fmt.Appendf(nil, `{"provider_id": %q, "bank_account": "021000021-123456789"}`, generator.FormatProviderID(index)))
	}
	for index := range parameters.MemberCount {
		request, err := json.Marshal(generator.GenerateEnrollment(index))
		require.NoError(b, err)
		f.submit("enroll_member", request)
	}
	f.applyTime = 0
	for index := 0; b.Loop(); index++ {
		f.submit(generator.EncodeRequest(generator.GenerateOperation(index)))
	}
	b.ReportMetric(float64(f.applyTime)/float64(b.N), "ns/op")
	b.Logf("output digest of partition 0: %x", f.replicas[0].GetOutputDigest())
}
