package state

import (
	"go/ast"
	"go/parser"
	"go/token"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/kv"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
)

func parseSource(t *testing.T, path string) *ast.File {
	file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.ParseComments)
	require.NoError(t, err)
	return file
}

func TestEveryKeyPrefixIsClassified(t *testing.T) {
	var prefixNames, classifiedNames []string
	for _, declaration := range parseSource(t, "keys.go").Decls {
		if block, isBlock := declaration.(*ast.GenDecl); isBlock && strings.HasPrefix(block.Doc.Text(), "The first byte of each key") {
			for _, specification := range block.Specs {
				prefixNames = append(prefixNames, specification.(*ast.ValueSpec).Names[0].Name)
			}
		}
	}
	ast.Inspect(parseSource(t, "key_owners.go"), func(node ast.Node) bool {
		if element, isElement := node.(*ast.KeyValueExpr); isElement {
			if name, isName := element.Key.(*ast.Ident); isName {
				classifiedNames = append(classifiedNames, name.Name)
			}
		}
		return true
	})
	require.Contains(t, prefixNames, "RowPrefix")
	for _, name := range prefixNames {
		require.True(t, slices.Contains(classifiedNames, name), "%s has no family in keyFamilies", name)
	}
	for prefix, families := range keyFamilies {
		for index, family := range families {
			require.NotZero(t, family.Classification, "prefix %q", prefix)
			require.Equal(t, index == len(families)-1, family.contains == nil, "only the last family of prefix %q takes all keys", prefix)
			require.Equal(t, family.AtSplit == SplitMove, family.FindEntity != nil, "prefix %q", prefix)
		}
	}
}

func TestEveryMetadataFieldIsClassified(t *testing.T) {
	fields := (&corepb.Metadata{}).ProtoReflect().Descriptor().Fields()
	for index := range fields.Len() {
		name := string(fields.Get(index).Name())
		classification, found := ClassifyMetadataField(name)
		require.True(t, found, "Metadata.%s is not in metadataFields", name)
		require.Equal(t, OwnerPartition, classification.Owner, name)
	}
	require.Len(t, metadataFields, fields.Len())
}

func TestClassifyKeyFindsTheEntity(t *testing.T) {
	const entity = "member:r05/M17"
	id, rowKey := strings.Repeat("\x00", CommandIDBytes), string(kv.AppendRowKey(nil, entity, "claims", "C\x00\x01"))
	intent := &wire.Intent{Entity: entity}
	for key, value := range map[string][]byte{
		rowKey:                           nil,
		"d" + id + entity:                nil,
		"E\x00" + entity:                 nil,
		"Eclaims\x00" + rowKey:           nil,
		"Eclaims\x01" + rowKey:           nil,
		"Wbank\x00\x00" + entity:         nil,
		"Wbank\x00payout\x00" + entity:   nil,
		"w" + entity + "\x00jbank\x00id": nil,
		"ibank\x00id":                    wire.Marshal(intent),
		"jbank\x00id":                    wire.Marshal(intent),
		"Qbank\x00key":                   wire.Marshal(&wire.TrackedPayment{Intent: intent}),
	} {
		actual, err := ClassifyKey([]byte(key)).FindEntity([]byte(key), value)
		require.NoError(t, err)
		require.Equal(t, entity, actual, "%q", key)
	}
	for key, expected := range map[string]Classification{
		"d" + id: mirrored, "Wbank\x00payout\x00": mirrored, "J": kept, "Jindex": derivedByEntity, "ys": drained, "E\x00": drained, "ytfees": moved,
		string(MakeArtifactKey([]byte("hash"))): mirrored, string(MakeLedgerKey(1, LedgerItemsSuffix)): kept,
		string((&Buffers{}).BuildChannelKey(group.ID(1))): kept,
	} {
		require.Equal(t, expected, ClassifyKey([]byte(key)).Classification, "%q", key)
	}
	require.Nil(t, ClassifyKey([]byte("?")))
}
