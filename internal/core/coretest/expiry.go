package coretest

// The version of NewExpiringArtifact has one more step, "date:ID:KEY:SECONDS:ACTION", which stores a row with a time,
// and $floor stands for the expiry floor. Its expiry handler keeps a row while the entity has row "keep". Otherwise,
// ACTION is empty, "fail", "write", "loop", or the ID of an entity whose row KEY is a dependent, with "?" first for a check.
// An ID that ends with "/notes" selects the table of that name. Commas separate several IDs.

import (
	"strconv"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/schema/schematest"
)

const (
	expiringVersion    = "expiring"
	expiryHandlerIndex = 2 + 2*maxIDCount
)

// NewExpiringArtifact returns a version whose rows and effect keys expire, with its time in the field of timeFieldNumber, 1 or 3.
func NewExpiringArtifact(timeFieldNumber uint32) *wire.Artifact {
	artifact, manifest := NewArtifact(expiringVersion), &wire.Manifest{}
	_ = manifest.UnmarshalVT(artifact.Manifest) // NewArtifact has encoded it.
	manifest.Handlers = append(manifest.Handlers, &wire.Handler{Name: "expire", Kind: wire.HandlerKind_HANDLER_KIND_CALLBACK})
	newTime := func(number uint32) *wire.Field {
		return &wire.Field{Number: number, Name: "time" + strconv.Itoa(int(number)), Kind: wire.FieldKind_FIELD_KIND_INT, BitSize: 64}
	}
	manifest.EntityTypes[0].Tables[0].Row = []*wire.Field{newTime(1), schematest.NewString(2, "action"), newTime(3)}
	manifest.Expiries = []*wire.TableExpiry{{EntityType: entityType, Table: string(table), TimeField: newTime(timeFieldNumber).Name, Handler: "expire"}}
	manifest.ExpiringKeyTypes, manifest.HasDatedKeys = []string{entityType}, true
	artifact.Manifest = wire.Marshal(manifest)
	return artifact
}

// NewExpirySetting returns the operation, without an ID, that sets the module's retention.
func NewExpirySetting(retentionNanos, maxFloorUnixNanos int64) *wire.EffectOperation {
	return &wire.EffectOperation{
		Action: wire.EffectAction_EFFECT_ACTION_SET_EXPIRY,
		Expiry: &wire.ExpirySetting{Module: moduleName, RetentionNanos: retentionNanos, MaxFloorUnixNanos: maxFloorUnixNanos},
	}
}

func encodeDatedRow(unixSeconds, action string) []byte {
	seconds, _ := strconv.ParseInt(unixSeconds, 10, 64)
	row := protowire.AppendVarint(protowire.AppendTag(nil, 1, protowire.VarintType), protowire.EncodeZigZag(seconds))
	return protowire.AppendString(protowire.AppendTag(row, 2, protowire.BytesType), action)
}

func runExpiryHandler(invocation *execution.Invocation, host execution.Host) (outcome execution.Outcome, err error) {
	request, decision, action := &wire.ExpiryRequest{}, &wire.ExpiryDecision{}, ""
	if err := request.UnmarshalVT(invocation.Request); err != nil {
		return outcome, err
	}
	if _, _, length := protowire.ConsumeField(request.Row); length > 0 && len(request.Row) > length {
		action, _ = protowire.ConsumeString(request.Row[length+1:])
	}
	entity := []byte(entityType + ":" + request.EntityId)
	_, decision.Keep, err = host.Get(entity, table, []byte("keep"))
	action, _, _ = strings.Cut(action, "#") // The rest changes a row, but not its decision.
	switch action {
	case "":
	case "fail":
		outcome.Rejection = &wire.Rejection{Code: execution.RejectionPanic}
	case "write":
		err = host.Put(entity, table, []byte("written"), []byte("1"))
	case "loop":
		outcome.Rejection, outcome.ConsumedFuel = &wire.Rejection{Code: execution.RejectionFuelExhausted}, invocation.FuelLimit
	default:
		for name := range strings.SplitSeq(action, ",") {
			entityID, needsCheck := strings.CutPrefix(name, "?")
			dependent, tableName := resolveTable(entityID)
			decision.Dependents = append(decision.Dependents,
				&wire.DependentRow{Entity: string(dependent), Table: string(tableName), Key: request.Key, NeedsCheck: needsCheck})
		}
	}
	outcome.Result = wire.Marshal(decision)
	return outcome, err
}
