package coretest

// A version of NewIndexedArtifact has two more steps. "tag:ID:KEY:TAGS" stores a row with a list of tags, which commas
// separate. "index:NAME:START:CURSOR:LIMIT" outputs the entity and key of each entry, and "next=CURSOR" unless that is empty.

import (
	"strconv"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/wire"
)

const tagsFieldNumber = 4

// NewIndexedArtifact is NewExpiringArtifact with an index of one key field, "time1", "action" or "tags", for each "NAME=FIELD" of indexes.
func NewIndexedArtifact(indexes ...string) *wire.Artifact {
	artifact, manifest := NewExpiringArtifact(1), &wire.Manifest{}
	_ = manifest.UnmarshalVT(artifact.Manifest) // NewExpiringArtifact has encoded it.
	rows := manifest.EntityTypes[0].Tables[0]
	rows.Row = append(rows.Row, &wire.Field{Number: tagsFieldNumber, Name: "tags", Kind: wire.FieldKind_FIELD_KIND_STRING, Repeated: true})
	for _, index := range indexes {
		name, field, _ := strings.Cut(index, "=")
		manifest.Indexes = append(manifest.Indexes, &wire.TableIndex{Name: name, EntityType: entityType, Table: rows.Name, KeyFields: []string{field}})
	}
	artifact.Manifest = wire.Marshal(manifest)
	return artifact
}

func runIndexStep(host execution.IndexHost, step []string) (outputs []string, err error) {
	if step[0] == "tag" {
		var row []byte
		for tag := range strings.SplitSeq(step[3], ",") {
			row = protowire.AppendString(protowire.AppendTag(row, tagsFieldNumber, protowire.BytesType), tag)
		}
		entity, table := resolveTable(step[1])
		return nil, host.Put(entity, table, []byte(step[2]), row)
	}
	limit, _ := strconv.Atoi(step[4])
	rows, nextCursor, err := host.ScanIndex([]byte(step[1]), []byte(step[2]), nil, []byte(step[3]), limit)
	for _, row := range rows {
		outputs = append(outputs, strings.Join(strings.Split(row.Key, "\x00")[1:], ":"))
	}
	if nextCursor != "" {
		outputs = append(outputs, "next="+nextCursor)
	}
	return outputs, err
}
