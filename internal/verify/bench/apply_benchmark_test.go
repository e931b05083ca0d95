package bench

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math"
	"runtime"
	"runtime/pprof"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nivara-health/quorate/internal/command/modulebuild"
	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/kv"
	"github.com/nivara-health/quorate/internal/contract/loop"
	"github.com/nivara-health/quorate/internal/contract/loop/systemloop"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/placement"
	"github.com/nivara-health/quorate/internal/library/schema"
	"github.com/nivara-health/quorate/internal/library/version"
	"github.com/nivara-health/quorate/internal/process/sandbox"
	"github.com/nivara-health/quorate/internal/protocol/partition/flow"
	"github.com/nivara-health/quorate/internal/protocol/storage"
	"github.com/nivara-health/quorate/internal/protocol/storage/osdisk"
	"github.com/nivara-health/quorate/internal/verify/workload"
	"github.com/nivara-health/quorate/internal/verify/workload/model"
)

const (
	applyClaimCount  = 100_000
	applyMemberCount = 100_000
	// The commands of a round are spread over at most one entry of each partition.
	defaultCommandsPerRound = 160
	// roundsPerResultBatch of 4 ms are the executor's interval between batches.
	roundsPerResultBatch = 12
)

// applyCounts is the work of Machine.Apply.
type applyCounts struct {
	entries, entryBytes, reads, writes, writtenBytes int
}

// countingStore counts the accesses of a Machine.
type countingStore struct {
	kv.Store
	counts *applyCounts
}

func (s countingStore) Get(key []byte) []byte {
	s.counts.reads++
	return s.Store.Get(key)
}

func (s countingStore) Set(key, value []byte) {
	s.counts.writes++
	s.counts.writtenBytes += len(key) + len(value)
	s.Store.Set(key, value)
}

func (s countingStore) Delete(key []byte) { s.Set(key, nil) }

// applyNode is one replica of each partition, with the real sandbox and storage but without Raft.
type applyNode struct {
	b         *testing.B
	loop      loop.Loop
	machines  []*core.Machine
	states    []*storage.State
	store     *storage.Store
	counts    applyCounts
	directory string
}

type partitionEntry struct {
	group.Entry
	partition group.ID
}

func newApplyNode(b *testing.B, table *placement.Table, loader execution.Loader) *applyNode {
	directory := b.TempDir()
	device, err := osdisk.Open(directory, osdisk.Options{})
	require.NoError(b, err)
	loops := systemloop.New()
	store, err := storage.Open(storage.Options{Disk: device, Runtime: loops})
	require.NoError(b, err)
	b.Cleanup(func() {
		loops.Stop()
		require.NoError(b, store.Close())
		require.NoError(b, device.Close())
	})
	n := &applyNode{b: b, directory: directory, store: store, loop: loops.NewLoop("apply")}
	for id := range group.ID(table.GetPartitionCount()) {
		_, state := store.OpenGroup(id, n.loop, n.loop)
		counted := countingStore{state.GetOverlay(), &n.counts}
		machine, err := core.Open(core.Config{Partition: id, Placement: table, Store: counted, Loader: loader}, 0)
		require.NoError(b, err)
		n.machines, n.states = append(n.machines, machine), append(n.states, state)
	}
	return n
}

// runOnLoop returns the CPU time of task.
func (n *applyNode) runOnLoop(task func() error) time.Duration {
	var start, end unix.Timespec
	errs := make(chan error)
	n.loop.Post(func() {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &start) // The clock exists on every supported system.
		err := task()
		_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &end)
		errs <- err
	})
	require.NoError(n.b, <-errs)
	return time.Duration(end.Nano() - start.Nano())
}

// applyEntry executes and commits entry, as a follower does.
func (n *applyNode) applyEntry(entry partitionEntry) (*state.Applied, error) {
	machine, state := n.machines[entry.partition], n.states[entry.partition]
	n.counts.entries++
	n.counts.entryBytes += len(entry.Data)
	state.GetOverlay().BeginEntry()
	applied, err := machine.Apply(entry.Entry)
	machine.GetDedup().ReleaseRecords()
	state.GetOverlay().CommitEntry()
	state.FinishEntry(storage.Position{Index: entry.Index, Term: entry.Term})
	return applied, err
}

// replayEntries returns the CPU time of the apply loop, whose samples in a profile it labels with stage.
func (n *applyNode) replayEntries(stage string, entries []partitionEntry) (cpuTime time.Duration) {
	for chunk := range slices.Chunk(entries, 256) {
		cpuTime += n.runOnLoop(func() error {
			pprof.SetGoroutineLabels(pprof.WithLabels(n.b.Context(), pprof.Labels("stage", stage)))
			for _, entry := range chunk {
				if _, err := n.applyEntry(entry); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return cpuTime
}

// logRecorder leads every partition: it proposes commands, channel batches and payout results, and keeps the entries.
type logRecorder struct {
	*applyNode
	table *placement.Table
	// modules is indexed by handler name.
	modules map[string]*schema.Module
	leaders []recordingLeader
	entries []partitionEntry

	commandsPerRound         uint64
	commandCount, roundCount uint64
	isGatewayDown            bool
	// applyTime is the CPU time of the rounds.
	applyTime time.Duration
	// makeCaller, unless it is nil, returns the caller of a JSON request.
	makeCaller func(request []byte) wire.Caller
}

type recordingLeader struct {
	logIndex, lastRound, nextResultRound uint64
	// items form the next entry.
	items              []*corepb.Item
	callers            [][]byte
	sentSequences      map[group.ID]uint64
	lastIntentSequence uint64
}

// newLogRecorder deploys the embedded examples in directories.
func newLogRecorder(b *testing.B, table *placement.Table, loader execution.Loader, directories ...string) *logRecorder {
	r := &logRecorder{applyNode: newApplyNode(b, table, loader), table: table, modules: map[string]*schema.Module{}}
	r.commandsPerRound = defaultCommandsPerRound
	for range table.GetPartitionCount() {
		r.leaders = append(r.leaders, recordingLeader{sentSequences: map[group.ID]uint64{}})
	}
	for _, directory := range directories {
		r.deployExample(directory)
	}
	r.applyRound()
	return r
}

func (r *logRecorder) deployExample(directory string) {
	artifact, err := modulebuild.BuildExample(r.b.Context(), directory, 0)
	require.NoError(r.b, err)
	module, err := schema.CompileShared(artifact.Manifest)
	require.NoError(r.b, err)
	for _, handler := range module.Manifest.Handlers {
		r.modules[handler.Name] = module
	}
	codeHash := execution.ComputeCodeHash(artifact)
	stage := &wire.StageModule{CodeHash: codeHash[:], CompressedArtifact: execution.CompressArtifact(artifact)}
	activation := &wire.ActivateModule{CodeHash: codeHash[:]}
	for partition := range group.ID(len(r.leaders)) {
		r.addItem(partition, &corepb.Item{Operation: &corepb.Item_StageModule{StageModule: stage}})
		r.addItem(partition, &corepb.Item{Operation: &corepb.Item_ActivateModule{ActivateModule: activation}})
	}
}

func (r *logRecorder) getUnixMillis() uint64 { return 1_800_000_000_000 + 4*r.roundCount }

func (r *logRecorder) addItem(partition group.ID, item *corepb.Item) {
	r.leaders[partition].items = append(r.leaders[partition].items, item)
}

func (r *logRecorder) submitCommand(handlerName string, request []byte) {
	module := r.modules[handlerName]
	handler := module.GetHandler(handlerName)
	payload, presence, err := schema.EncodeRequest(handler.Request, request)
	require.NoError(r.b, err)
	accesses, err := handler.Resolve(payload)
	require.NoError(r.b, err)
	r.commandCount++
	id := binary.BigEndian.AppendUint64(nil, r.getUnixMillis()<<16|0x7000)
	command := &wire.Command{
		Id: binary.LittleEndian.AppendUint64(id, r.commandCount), Module: module.Manifest.Module, Handler: handlerName,
		Payload: payload, Home: accesses[0].Entity, FieldPresence: presence,
	}
	partition, item := r.table.GetPartition(command.Home), &corepb.Item{Operation: &corepb.Item_Command{Command: command}}
	if r.addItem(partition, item); r.makeCaller != nil {
		item.CallerNumber = r.leaders[partition].internCaller(r.makeCaller(request))
	}
	if r.commandCount%r.commandsPerRound == 0 {
		r.applyRound()
	}
}

func (r *logRecorder) applyRound() {
	r.roundCount++
	r.applyTime += r.runOnLoop(func() error {
		for partition := range group.ID(len(r.leaders)) {
			if len(r.leaders[partition].items) == 0 {
				continue
			}
			if err := r.proposeEntry(partition); err != nil {
				return err
			}
		}
		return nil
	})
}

func (r *logRecorder) proposeEntry(partition group.ID) error {
	leader := &r.leaders[partition]
	leader.logIndex++
	data := wire.Marshal(&corepb.Entry{
		Version: version.Supported.Newest, UnixNanos: int64(r.getUnixMillis()) * 1e6, DedupRetentionNanos: int64(time.Hour),
		Seed: binary.BigEndian.AppendUint64(make([]byte, 24), r.roundCount), Items: leader.items, Callers: leader.callers,
		ElapsedNanos: int64(r.roundCount-leader.lastRound) * 4e6,
	})
	leader.lastRound = r.roundCount
	entry := partitionEntry{group.Entry{Index: leader.logIndex, Term: 1, Data: data}, partition}
	leader.items, leader.callers, r.entries = nil, nil, append(r.entries, entry)
	applied, err := r.applyEntry(entry)
	for _, result := range applied.Results {
		if result.Code != wire.Code_CODE_OK {
			return fmt.Errorf("an item was refused with %v: %s", result.Code, result.Message)
		}
	}
	for _, peer := range applied.ChangedChannels {
		batch := r.machines[partition].BuildChannelBatch(peer, leader.sentSequences[peer], math.MaxUint64, math.MaxInt)
		if len(batch.Messages) > 0 {
			leader.sentSequences[peer] += uint64(len(batch.Messages))
			r.addItem(peer, &corepb.Item{Operation: &corepb.Item_ChannelBatch{ChannelBatch: batch.CloneVT()}})
		}
	}
	if !r.isGatewayDown && r.roundCount >= leader.nextResultRound {
		leader.nextResultRound = r.roundCount + roundsPerResultBatch
		r.addPayoutResults(partition)
	}
	return err
}

func (r *logRecorder) addPayoutResults(partition group.ID) {
	leader, machine := &r.leaders[partition], r.machines[partition]
	for _, outbox := range machine.GetOutboxes().ListOutboxes() {
		var results []*wire.EffectResult
		machine.GetOutboxes().ScanIntents(outbox.Gateway, true, leader.lastIntentSequence+1, func(intent *wire.Intent) bool {
			leader.lastIntentSequence = intent.Sequence
			results = append(results, &wire.EffectResult{
				Gateway: intent.Gateway, Sequence: intent.Sequence, Key: intent.Key,
				Outcome:      wire.EffectOutcome_EFFECT_OUTCOME_APPLIED,
				ResponseBody: fmt.Appendf(nil, `{"idempotency_key":%q,"status":"applied"}`, intent.Key),
			})
			return len(leader.items)+len(results) < flow.MaxEntryItems
		})
		for len(results) > 0 {
			encoded, resultCount := wire.EncodeResultBatch(results)
			r.addItem(partition, &corepb.Item{Operation: &corepb.Item_EffectResults{EffectResults: encoded}})
			results = results[resultCount:]
		}
	}
}

// recordWorkload returns the entries that enroll the members, and those of the claims with their payouts.
func (r *logRecorder) recordWorkload() (setup, claims []partitionEntry) {
	return r.recordWorkloadWithFees(createFeeSchedule(r.b, 0))
}

func (r *logRecorder) recordWorkloadWithFees(fees model.FeeSchedule) (setup, claims []partitionEntry) {
	parameters := workload.GetStandardParameters(1)
	parameters.MemberCount = applyMemberCount
	generator, err := workload.NewGenerator(parameters, "run", workload.Placement{
		PartitionCount: len(r.leaders),
		GetPartition:   func(entityID string) (int, error) { return int(r.table.GetPartition(":" + entityID)), nil },
	}, fees)
	require.NoError(r.b, err)
	for index := range parameters.ProviderCount {
		const format = `{"provider_id": %q, "bank_account": "021000021-123456789"}`
		r.submitCommand("register_provider", fmt.Appendf(nil, format, generator.FormatProviderID(index)))
	}
	for index := range parameters.MemberCount {
		request, err := json.Marshal(generator.GenerateEnrollment(index))
		require.NoError(r.b, err)
		r.submitCommand("enroll_member", request)
	}
	r.applyRound()
	setupCount := len(r.entries)
	for index := range applyClaimCount {
		r.submitCommand(generator.EncodeRequest(generator.GenerateOperation(index)))
	}
	return r.entries[:setupCount], r.entries[setupCount:]
}

// BenchmarkApply reports what one follower spends on a claim of the standard workload and its payout. With 8
// partitions an entry has about 20 commands, and with 64 about 3. Run it with -benchtime 1x.
func BenchmarkApply(b *testing.B) {
	for _, partitionCount := range []int{8, 64} {
		b.Run(fmt.Sprintf("partitions=%d", partitionCount), func(b *testing.B) {
			measureApply(b, partitionCount, modulebuild.ClaimsDirectory)
		})
	}
}

func newApplyCluster(b *testing.B, partitionCount int) (*placement.Table, execution.Loader) {
	loader := sandbox.NewLoader(sandbox.Options{})
	b.Cleanup(loader.Close)
	table := &placement.Table{RootPartitionCount: partitionCount, NamedGroups: map[string]group.ID{}}
	for index := range 64 {
		table.NamedGroups[fmt.Sprintf("r%02d", index)] = group.ID(index % partitionCount)
	}
	return table, loader
}

func measureApply(b *testing.B, partitionCount int, directories ...string) {
	table, loader := newApplyCluster(b, partitionCount)
	measureFollower(b, table, loader, newLogRecorder(b, table, loader, directories...))
}

func measureFollower(b *testing.B, table *placement.Table, loader execution.Loader, recorder *logRecorder) {
	b.ReportAllocs()
	setup, claims := recorder.recordWorkload()
	for b.Loop() {
		follower := newApplyNode(b, table, loader)
		follower.replayEntries("setup", setup)
		follower.measureClaims(claims)
		require.Equal(b, recorder.machines[0].GetOutputDigest(), follower.machines[0].GetOutputDigest())
	}
	b.Logf("audit root of partition 0: %x", recorder.machines[0].GetTree().GetRoot())
}

// measureClaims reports its counts for each claim. The allocations include those of the storage engine's goroutines.
func (n *applyNode) measureClaims(entries []partitionEntry) {
	var before, after runtime.MemStats
	n.counts = applyCounts{}
	runtime.ReadMemStats(&before)
	cpuTime := n.replayEntries("claims", entries)
	runtime.ReadMemStats(&after)
	for unit, total := range map[string]int{
		"ns/op": int(cpuTime), "allocs/op": int(after.Mallocs - before.Mallocs), "B/op": int(after.TotalAlloc - before.TotalAlloc),
		"entries/op": n.counts.entries, "entry-B/op": n.counts.entryBytes,
		"reads/op": n.counts.reads, "writes/op": n.counts.writes, "written-B/op": n.counts.writtenBytes,
	} {
		n.b.ReportMetric(float64(total)/applyClaimCount, unit)
	}
}
