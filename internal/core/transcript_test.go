package core

// A transcript in testdata is a list of commands, each followed by "----" and its expected output.
// 'go test ./internal/core -run TestTranscripts -rewrite' replaces the outputs. The commands are:
//
//	start partitions=(P,...) [protocol=N]    puts the entities a/..., b/... and so on, on these partitions
//	submit NAME entities=(ID,...) [age=D]    logs a command on its home; the input is a script of package coretest
//	retry NAME                               logs that command again; an input replaces its script
//	deliver from=P to=P [repeat]             logs the unacknowledged messages, or the previous batch again
//	deliver-all                              delivers until no message is left
//	advance DURATION                         moves the clock, and logs an empty entry on each partition
//	report partition=P sequence=N outcome=O  logs a gateway's result for an intent, also one that has ended
//	restart partition=P                      drops the machine's memory
//	back-up partition=P                      remembers the store, to which cold-start partition=P returns
//	show WHAT...                             prints rows, locks, dedup, channels, intents or sends
//
// The invariants are checked after every entry.

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/coretest"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/version"
)

type namedCommand struct {
	id           []byte
	name, script string
	entityIDs    []string
	home         group.ID
	// pendingAttempt is 0 unless the command's last try waits for an attempt.
	pendingAttempt uint64
}

type transcript struct {
	*testCluster
	commands    []*namedCommand
	lastBatches map[[2]group.ID]*corepb.ChannelBatch
	backups     map[group.ID]func(epochID uint64)
	// intents has every intent that was pending at a report, by partition and sequence.
	intents map[[2]uint64]*wire.Intent
	output  strings.Builder
}

func TestTranscripts(t *testing.T) {
	datadriven.Walk(t, "testdata/transcripts", func(t *testing.T, path string) {
		s := &transcript{
			lastBatches: map[[2]group.ID]*corepb.ChannelBatch{}, backups: map[group.ID]func(uint64){}, intents: map[[2]uint64]*wire.Intent{},
		}
		datadriven.RunTest(t, path, func(t *testing.T, step *datadriven.TestData) string {
			s.output.Reset()
			s.runStep(t, step)
			s.printCompletions()
			return cmp.Or(s.output.String(), "ok\n")
		})
	})
}

func (s *transcript) printLine(format string, arguments ...any) {
	fmt.Fprintf(&s.output, format+"\n", arguments...)
}

func scanPartition(t *testing.T, step *datadriven.TestData, key string) group.ID {
	var id int
	step.ScanArgs(t, key, &id)
	return group.ID(id)
}

func (s *transcript) runStep(t *testing.T, step *datadriven.TestData) {
	switch step.Cmd {
	case "start":
		s.startCluster(t, step)
	case "submit", "retry":
		s.submitCommand(t, step)
	case "deliver":
		s.deliverBatch(scanPartition(t, step, "from"), scanPartition(t, step, "to"), step.HasArg("repeat"))
	case "deliver-all":
		s.deliverAll()
	case "advance":
		duration, err := time.ParseDuration(step.CmdArgs[0].Key)
		require.NoError(t, err)
		s.advanceTime(duration)
		for id := range s.partitions {
			s.applyItems(group.ID(id))
		}
	case "report":
		s.reportOutcome(t, step)
	case "restart":
		s.reopen(scanPartition(t, step, "partition"))
	case "back-up":
		id := scanPartition(t, step, "partition")
		s.backups[id] = s.backUp(id)
	case "cold-start":
		id := scanPartition(t, step, "partition")
		s.backups[id](s.partitions[id].GetLineage().GetEpoch() + 1)
	case "show":
		for _, subject := range step.CmdArgs {
			for id := range s.partitions {
				s.showSubject(t, group.ID(id), subject.Key)
			}
		}
	default:
		step.Fatalf(t, "unknown command %s", step.Cmd)
	}
}

func (s *transcript) startCluster(t *testing.T, step *datadriven.TestData) {
	var numbers []int
	protocolVersion := int(version.Supported.Newest)
	step.ScanArgs(t, "partitions", &numbers)
	step.MaybeScanArgs(t, "protocol", &protocolVersion)
	var partitions []group.ID
	for _, number := range numbers {
		partitions = append(partitions, group.ID(number))
	}
	s.testCluster, s.commands = newTestClusterAtVersion(t, uint32(protocolVersion), partitions...), nil
	s.checksInvariants = true
	s.deployChanged("v2", 2, addTargets)
}

func (s *transcript) submitCommand(t *testing.T, step *datadriven.TestData) {
	name := step.CmdArgs[0].Key
	if step.Cmd == "submit" {
		added, age := &namedCommand{name: name, script: step.Input}, time.Duration(0)
		step.ScanArgs(t, "entities", &added.entityIDs)
		step.MaybeScanArgs(t, "age", &age)
		s.lastSerial++
		added.id = coretest.MakeID(s.unixNanos-int64(age), s.lastSerial)
		s.commands = append(s.commands, added)
	}
	named := s.commands[slices.IndexFunc(s.commands, func(c *namedCommand) bool { return c.name == name })]
	command := coretest.NewCommand(named.id, cmp.Or(step.Input, named.script), named.entityIDs...)
	named.home = s.placement.GetPartition(command.Home)
	s.printResult(named, s.submit(command))
}

func (s *transcript) printResult(named *namedCommand, result state.Result) {
	named.pendingAttempt = result.PendingAttempt
	switch record := result.Record; {
	case result.Code != wire.Code_CODE_OK:
		s.printLine("%s: %s: %s", named.name, formatEnum(result.Code, "CODE_"), result.Message)
	case result.PendingAttempt != 0 && result.Replayed:
		s.printLine("%s: joins its undecided attempt", named.name)
	case result.PendingAttempt != 0:
		s.printLine("%s: undecided", named.name)
	case result.Conflict:
		s.printLine("%s: conflict on %s", named.name, cmp.Or(result.LockedEntity, "another partition"))
	default:
		verb, answer := "committed", fmt.Sprintf("result %q", record.Result)
		if result.Replayed {
			verb = "replayed"
		}
		if record.Rejection != nil {
			answer = fmt.Sprintf("rejection %q", record.Rejection.Code)
		}
		s.printLine("%s: %s with %s, leaf %d of partition %d", named.name, verb, answer, record.Receipt.LeafIndex, record.Receipt.Partition)
	}
}

func formatEnum(value fmt.Stringer, prefix string) string {
	return strings.ToLower(strings.TrimPrefix(value.String(), prefix))
}

// printCompletions prints the end of each attempt that a command has waited for.
func (s *transcript) printCompletions() {
	for _, named := range s.commands {
		for named.pendingAttempt != 0 {
			result, hasEnded := s.partitions[named.home].completions[named.pendingAttempt]
			if !hasEnded {
				break
			}
			s.printResult(named, result)
		}
	}
}

func (s *transcript) deliverBatch(sender, receiver group.ID, isRepeat bool) {
	channel := [2]group.ID{sender, receiver}
	if !isRepeat {
		s.lastBatches[channel] = s.buildBatch(sender, receiver)
	}
	batch := s.lastBatches[channel]
	for offset, encoded := range batch.Messages {
		message := &corepb.ChannelMessage{}
		require.NoError(s.t, message.UnmarshalVT(encoded))
		s.printLine("message %d: %s", batch.Start.GetSequence()+uint64(offset)+1, formatMessage(message))
	}
	s.applyBatch(receiver, batch.CloneVT())
	if reason := s.partitions[receiver].GetStatus().HaltReason; reason != "" {
		s.printLine("halted: %s", reason)
	}
}

func formatMessage(message *corepb.ChannelMessage) string {
	if prepare := message.GetPrepare(); prepare != nil {
		return fmt.Sprintf("prepare on route %v, %d reads fetched", prepare.Route, len(prepare.Fetched))
	}
	if outcome := message.GetOutcome(); outcome != nil {
		return fmt.Sprintf("outcome %s, %d writes", formatEnum(outcome.Status, "OUTCOME_STATUS_"), len(outcome.Writes))
	}
	return "send to " + message.GetSend().GetCommand().GetHome()
}

func (s *transcript) reportOutcome(t *testing.T, step *datadriven.TestData) {
	id := scanPartition(t, step, "partition")
	var sequence uint64
	var outcome string
	step.ScanArgs(t, "sequence", &sequence)
	step.ScanArgs(t, "outcome", &outcome)
	for _, intent := range s.listIntents(id, true) {
		s.intents[[2]uint64{uint64(id), intent.Sequence}] = intent.CloneVT()
	}
	value := wire.EffectOutcome(wire.EffectOutcome_value["EFFECT_OUTCOME_"+strings.ToUpper(outcome)])
	s.reportResult(id, s.intents[[2]uint64{uint64(id), sequence}], value)
}

func (s *transcript) showSubject(t *testing.T, id group.ID, subject string) {
	partition := s.partitions[id]
	status, store := partition.GetStatus(), &state.Store{}
	store.Init(partition.store, &state.BufferSlot{Buffers: &state.Buffers{}})
	switch subject {
	case "rows":
		store.Scan([]byte{state.RowPrefix}, []byte{state.RowPrefix + 1}, func(key, value []byte) bool {
			if fields := strings.SplitN(string(key[1:]), "\x00", 3); fields[1] == "rows" {
				s.printLine("partition %d: %s %s=%s", id, fields[0], fields[2], value[1:])
			}
			return true
		})
	case "locks":
		isLocked := map[string]bool{}
		for _, hold := range state.ReadAll[corepb.Hold](store, state.HoldPrefix) {
			for _, entity := range hold.LockedEntities {
				isLocked[entity] = true
			}
		}
		s.printLine("partition %d: locks %v, %d undecided attempts as home", id, slices.Sorted(maps.Keys(isLocked)), status.PendingAttemptCount)
	case "dedup":
		s.printLine("partition %d: %d dedup records, floor %v before the log time", id, status.DedupRecordCount,
			time.Duration(status.LogUnixNanos-status.DedupFloorUnixNanos).Round(time.Second))
	case "channels":
		for _, channel := range state.ReadAll[corepb.Channel](store, state.ChannelPrefix) {
			s.printLine("partition %d with %d: sent %d, acknowledged %d, received %d", id, channel.Peer,
				channel.Sent.GetSequence(), channel.Acknowledged.GetSequence(), channel.Received.GetSequence())
		}
	case "intents":
		for _, intent := range slices.Concat(s.listIntents(id, true), s.listIntents(id, false)) {
			s.printLine("partition %d: intent %d of %s is %s", id, intent.Sequence, intent.Entity, formatEnum(intent.State, "INTENT_STATE_"))
		}
		for _, outbox := range status.Outboxes {
			s.printLine("partition %d: %d applied, %d declined", id, outbox.AppliedCount, outbox.DeclinedCount)
		}
	case "sends":
		sends := status.Sends
		s.printLine("partition %d: %d sends queued, %d failed, %d executed", id, sends.GetQueuedCount(), sends.GetFailedCount(), sends.GetExecutedCount())
	default:
		t.Fatalf("unknown subject %s", subject)
	}
}
