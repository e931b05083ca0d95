// Package coretest provides a native module for tests of the state machine and of the code that serves it.
//
// Its handlers interpret a script in the request: steps separated by spaces,
// each "verb:entityID:arguments". The result joins what the steps have read.
//
//	get:ID:KEY   put:ID:KEY:VALUE   fill:ID:KEY:BYTES   add:ID:KEY   delete:ID:KEY
//	scan:ID:START:END:LIMIT   follow:ID:KEY   emit:ID:KEY   fail:ID   version:ID   copy:ID:KEY:TO_ID   echo:TEXT
//
// follow increments row "a" of the entity that KEY's value names, and copy writes that value to row "a". In KEY,
// $seed, $time and $subject stand for the inputs of the run.
package coretest

import (
	"encoding/binary"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/placement"
	"github.com/nivara-health/quorate/internal/library/schema/schematest"
)

// Gateway receives the module's intents.
const Gateway = "bank"

// WideRowCount is the number of rows, "0" upward, that the handler "wide" declares on its home.
const WideRowCount = 64

const (
	moduleName  = "script"
	entityType  = "account"
	scriptField = 1
	maxIDCount  = 4
)

var table = []byte("rows")

// NewPlacement puts the entities whose IDs begin with "a/", "b/" and so on, on partitions, in order.
func NewPlacement(partitionCount int, partitions ...group.ID) placement.Table {
	result := placement.Table{RootPartitionCount: partitionCount, NamedGroups: map[string]group.ID{}}
	for index, partition := range partitions {
		result.NamedGroups[string(rune('a'+index))] = partition
	}
	return result
}

func newHandler(name string, kind wire.HandlerKind, idCount int) *wire.Handler {
	handler := &wire.Handler{Name: name, Kind: kind, Request: []*wire.Field{schematest.NewString(scriptField, "script")}}
	for index := range idCount {
		field := "id" + strconv.Itoa(index)
		handler.Request = append(handler.Request, schematest.NewString(uint32(scriptField+1+index), field))
		handler.Entities = append(handler.Entities, &wire.EntityDeclaration{
			EntityType: entityType, IdTemplate: "{" + field + "}", Rows: []*wire.RowDeclaration{{Table: string(table), KeyTemplate: "a"}},
		})
	}
	return handler
}

// NewArtifact returns one version of the module. Every handler declares row "a" of each of its entities.
func NewArtifact(version string) *wire.Artifact {
	wide := newHandler("wide", wire.HandlerKind_HANDLER_KIND_COMMAND, 2)
	wide.Entities[0].Rows = nil
	for index := range WideRowCount {
		wide.Entities[0].Rows = append(wide.Entities[0].Rows, &wire.RowDeclaration{Table: string(table), KeyTemplate: strconv.Itoa(index)})
	}
	manifest := &wire.Manifest{
		Module:      moduleName,
		Handlers:    []*wire.Handler{{Name: "record", Kind: wire.HandlerKind_HANDLER_KIND_CALLBACK}, wide},
		EntityTypes: []*wire.EntityType{{Name: entityType, Tables: []*wire.Table{{Name: string(table)}}}},
		Effects:     []*wire.Effect{{Name: "payout", Gateway: Gateway, Callback: "record"}},
	}
	for idCount := 1; idCount <= maxIDCount; idCount++ {
		manifest.Handlers = append(manifest.Handlers,
			newHandler("run"+strconv.Itoa(idCount), wire.HandlerKind_HANDLER_KIND_COMMAND, idCount),
			newHandler("read"+strconv.Itoa(idCount), wire.HandlerKind_HANDLER_KIND_QUERY, idCount))
	}
	return &wire.Artifact{Wasm: []byte(version), Manifest: wire.Marshal(manifest)}
}

// NewDeployment returns the operations that deploy version at controlIndex.
func NewDeployment(version string, controlIndex uint64) (*wire.StageModule, *wire.ActivateModule) {
	artifact := NewArtifact(version)
	codeHash := execution.ComputeCodeHash(artifact)
	return &wire.StageModule{CompressedArtifact: execution.CompressArtifact(artifact), CodeHash: codeHash[:]},
		&wire.ActivateModule{CodeHash: codeHash[:], ControlEpoch: 1, ControlIndex: controlIndex}
}

// MakeID returns a UUIDv7 that is stamped unixNanos.
func MakeID(unixNanos int64, serial uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(unixNanos/1e6)<<16|0x7000), 1<<63|serial)
}

// NewCommand returns a command that runs script and declares the entities with entityIDs.
func NewCommand(id []byte, script string, entityIDs ...string) *wire.Command {
	var payload []byte
	for index, value := range append([]string{script}, entityIDs...) {
		payload = protowire.AppendString(protowire.AppendTag(payload, protowire.Number(scriptField+index), protowire.BytesType), value)
	}
	return &wire.Command{
		Id: id, Module: moduleName, Handler: "run" + strconv.Itoa(len(entityIDs)), Payload: payload,
		Home: placement.FormatEntity(entityType, entityIDs[0]),
	}
}

// NewQuery is NewCommand for a query.
func NewQuery(script string, entityIDs ...string) *wire.Query {
	command := NewCommand(nil, script, entityIDs...)
	return &wire.Query{Module: moduleName, Handler: "read" + strconv.Itoa(len(entityIDs)), Payload: command.Payload, Home: command.Home}
}

// Loader implements execution.Loader for the artifacts of NewArtifact.
type Loader struct{}

// Preload implements execution.Loader.
func (Loader) Preload(execution.CodeHash, *wire.Artifact) {}

// IsLoaded implements execution.Loader.
func (Loader) IsLoaded(execution.CodeHash) bool { return true }

// Load implements execution.Loader.
func (Loader) Load(_ execution.CodeHash, readArtifact func() (*wire.Artifact, error)) (execution.Program, error) {
	artifact, err := readArtifact()
	return program{version: string(artifact.GetWasm())}, err
}

type program struct{ version string }

var errRejected = errors.New("rejected")

// Invoke implements execution.Program. The callback increments row "applied"
// or "declined" of its entity, or "PREVIOUS>STATUS" for a tracked payment, and fails while row "broken" exists.
// It emits another effect for the entity a/chained.
func (p program) Invoke(invocation *execution.Invocation, host execution.Host) (execution.Outcome, error) {
	if p.version == expiringVersion && invocation.HandlerIndex == expiryHandlerIndex {
		return runExpiryHandler(invocation, host)
	}
	script, _ := protowire.ConsumeString(invocation.Request[1:])
	switch index := invocation.HandlerIndex; {
	case index >= completionHandlerIndex && strings.HasPrefix(p.version, JobVersionPrefix):
		script = makeJobScript(invocation)
	case index == 0:
		request := &wire.CallbackRequest{}
		if err := request.UnmarshalVT(invocation.Request); err != nil {
			return execution.Outcome{}, err
		}
		row := map[bool]string{true: "applied", false: "declined"}[request.Applied]
		if request.Status != "" {
			row = request.PreviousStatus + ">" + request.Status
		}
		script = fmt.Sprintf("add:%s:%s absent:%[1]s:broken", request.EntityId, row)
		if request.EntityId == "a/chained" {
			script += fmt.Sprintf(" emit:%s:next", request.EntityId)
		}
		if len(request.Body) > 0 {
			script += fmt.Sprintf(" put:%s:body:%s", request.EntityId, request.Body)
		}
		script += " panic:" + PanickingCallbackVersion + " loop:" + LoopingCallbackVersion
	case index == rejectionHandlerIndex:
		script = makeRejectionScript(invocation.Request)
	}
	outcome := execution.Outcome{HasReadTime: strings.Contains(script, "$time")}
	script = strings.NewReplacer("$seed", fmt.Sprintf("%x", invocation.Seed), "$time", strconv.FormatInt(invocation.UnixNanos, 10),
		"$subject", string(invocation.Caller.GetSubject()),
		"$floor", strconv.FormatInt(invocation.ExpiryFloorUnixSeconds, 10)).Replace(script)
	var outputs []string
	for text := range strings.FieldsSeq(script) {
		step := append(strings.Split(text, ":"), "", "", "")
		if !p.runFaultStep(step, &outcome) {
			output, err := p.runStep(host, step)
			if errors.Is(err, errRejected) {
				outcome.Rejection = &wire.Rejection{Code: "rejected"}
			} else if err != nil {
				return outcome, err
			}
			outputs = append(outputs, output...)
		}
		if invocation.FuelLimit > 0 && outcome.ConsumedFuel >= invocation.FuelLimit {
			outcome.Rejection, outcome.ConsumedFuel = &wire.Rejection{Code: execution.RejectionFuelExhausted}, invocation.FuelLimit
		}
		if outcome.Rejection != nil {
			return outcome, nil
		}
	}
	outcome.Result = []byte(strings.Join(outputs, " "))
	return outcome, nil
}

func (p program) runStep(host execution.Host, step []string) ([]string, error) {
	entity, table := resolveTable(step[1])
	key := []byte(step[2])
	switch step[0] {
	case "put":
		return nil, host.Put(entity, table, key, []byte(step[3]))
	case "date":
		return nil, host.Put(entity, table, key, encodeDatedRow(step[3], step[4]))
	case "fill":
		byteCount, _ := strconv.Atoi(step[3])
		return nil, host.Put(entity, table, key, make([]byte, byteCount))
	case "delete":
		return nil, host.Delete(entity, table, key)
	case "emit":
		return nil, host.Emit(entity, []byte("payout"), key, nil)
	case "send", "timer", "cancel":
		return runSendStep(host.(execution.SendHost), step)
	case "index", "tag":
		return runIndexStep(host.(execution.IndexHost), step)
	case "rank", "start", "stop":
		return nil, runJobStep(host.(execution.SendHost), step)
	case "call":
		return runCallStep(host.(execution.CallHost), step)
	case "fail":
		return nil, errRejected
	case "echo":
		return step[1:2], nil
	case "version":
		return []string{p.version}, nil
	case "scan":
		limit, _ := strconv.Atoi(step[4])
		rows, err := host.Scan(entity, table, key, []byte(step[3]), limit)
		var outputs []string
		for _, row := range rows {
			outputs = append(outputs, row.Key+"="+string(row.Value))
		}
		return outputs, err
	}
	value, found, err := host.Get(entity, table, key)
	switch {
	case err != nil:
		return nil, err
	case step[0] == "add":
		count, _ := strconv.Atoi(string(value))
		sum := strconv.Itoa(count + 1)
		return []string{sum}, host.Put(entity, table, key, []byte(sum))
	case !found:
		return []string{"-"}, nil
	case step[0] == "absent":
		return nil, errRejected
	case step[0] == "copy":
		return p.runStep(host, []string{"put", step[3], "a", string(value)})
	case step[0] == "follow":
		return p.runStep(host, []string{"add", string(value), "a"})
	}
	return []string{string(value)}, nil
}
