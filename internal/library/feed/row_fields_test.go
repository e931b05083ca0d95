package feed_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/library/catalog"
	"github.com/nivara-health/quorate/internal/library/feed"
	"github.com/nivara-health/quorate/internal/library/schema"
	"github.com/nivara-health/quorate/internal/library/schema/schematest"
)

// newLedgerManifest gives the table provider/ledger the fields of amounts, both directly and in the struct "year".
func newLedgerManifest(amounts ...*wire.Field) *wire.Manifest {
	manifest := schematest.NewManifest()
	year := &wire.Field{Number: 3, Name: "year", Kind: wire.FieldKind_FIELD_KIND_STRUCT, Fields: amounts}
	manifest.EntityTypes[1].Tables[0].Row = append(slices.Clip(amounts), year)
	return manifest
}

func TestRowKeepsTheFieldsOfLaterVersionsThatItsWriterPreserved(t *testing.T) {
	paid, held := schematest.NewInt(1, "paid"), schematest.NewInt(2, "held")
	modules, err := catalog.Compile(
		schematest.NewCatalog(newLedgerManifest(paid), newLedgerManifest(paid, held), newLedgerManifest(paid)))
	require.NoError(t, err)
	converter := feed.Converter{
		GetVersion:   func(codeHash []byte) (*schema.Module, error) { return modules.GetVersion(codeHash), nil },
		ListVersions: modules.ListVersions,
	}
	const rowWithHeld = "\x08\x02\x10\x04\x1a\x02\x10\x06"
	for _, test := range []struct {
		writerIndex      int
		row, expectedRow string
	}{
		{0, "\x08\x02", `{"paid":1,"year":{"paid":0}}`},
		{0, rowWithHeld, `{"paid":1,"year":{"paid":0,"held":3},"held":2}`},
		{1, "\x08\x02", `{"paid":1,"held":0,"year":{"paid":0,"held":0}}`},
		{2, rowWithHeld, `{"paid":1,"year":{"paid":0,"held":3},"held":2}`}, // This version has dropped the field.
	} {
		var encoder feed.Encoder
		encoder.BeginBlock(1, 1, 0)
		encoder.BeginRecord(audit.KindDecision, 1, clientID, "submit", "member:M")
		encoder.AddCode(audit.Hash(schematest.GetCodeHash(test.writerIndex)))
		encoder.AddPut([]byte("provider:P\x00ledger\x00"), []byte(test.row))
		page, err := converter.FormatChangePage(&wire.ReadFeedRequest{MaxRecordCount: 1},
			&wire.FeedResponse{Blocks: [][]byte{encoder.FinishBlock()}, TreeSize: 1})
		require.NoError(t, err)
		require.Contains(t, string(page), `"row":`+test.expectedRow)
	}
}
