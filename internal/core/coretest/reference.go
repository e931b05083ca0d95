package coretest

import (
	"strings"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/placement"
	"github.com/nivara-health/quorate/internal/library/schema"
)

const publishHandler = "publish"

// AddReferenceTables gives the module of manifest the reference tables "fees" and "rates", which a step
// names by the entity IDs "@fees" and "@rates". The command of NewPublishCommand replaces "wide".
func AddReferenceTables(manifest *wire.Manifest) {
	for _, name := range []string{"fees", "rates"} {
		manifest.EntityTypes = append(manifest.EntityTypes, &wire.EntityType{
			Name: name, Tables: []*wire.Table{{Name: schema.ReferenceTableName, Kind: wire.TableKind_TABLE_KIND_REFERENCE}},
		})
	}
	manifest.Handlers[1].Name = publishHandler
	manifest.Handlers[1].Entities = []*wire.EntityDeclaration{{EntityType: "fees", IdTemplate: schema.ReferenceEntityID}}
}

// NewPublishCommand returns a command that runs script, and whose home is the reference table "fees".
func NewPublishCommand(id []byte, script string) *wire.Command {
	command := NewCommand(id, script, "unused", "unused")
	command.Handler, command.Home = publishHandler, placement.FormatEntity("fees", schema.ReferenceEntityID)
	return command
}

func resolveTable(entityID string) (entity, tableName []byte) {
	if name, isReference := strings.CutPrefix(entityID, "@"); isReference {
		return []byte(placement.FormatEntity(name, schema.ReferenceEntityID)), []byte(schema.ReferenceTableName)
	}
	if owner, isNote := strings.CutSuffix(entityID, "/notes"); isNote {
		return []byte(placement.FormatEntity(entityType, owner)), []byte("notes")
	}
	return []byte(placement.FormatEntity(entityType, entityID)), table
}
