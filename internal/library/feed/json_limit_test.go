package feed_test

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/library/feed"
	"github.com/nivara-health/quorate/internal/library/schema"
	"github.com/nivara-health/quorate/internal/library/schema/schematest"
)

func TestManySparseRowsAreAllConverted(t *testing.T) {
	const rowCount = 3000 // Their JSON has 19 MiB.
	var fields []*wire.Field
	for number := range uint32(50) {
		fields = append(fields, schematest.NewInt(number+4, fmt.Sprintf("f%060d", number)))
	}
	converter := feed.Converter{GetVersion: func([]byte) (*schema.Module, error) { return schema.Compile(newLedgerManifest(fields...)) }}
	var encoder feed.Encoder
	encoder.BeginBlock(1, 1, 0)
	encoder.BeginRecord(audit.KindParticipant, 1, clientID, "", "")
	encoder.AddCode(audit.Hash{1})
	response, rowKey := &wire.FeedResponse{Tables: []*wire.ExportedTable{{}}, TreeSize: 1}, []byte("provider:P\x00ledger\x00")
	for range rowCount {
		encoder.AddPut(rowKey, nil)
		response.Rows = feed.AppendRow(response.Rows, rowKey, nil)
	}
	response.Blocks = [][]byte{encoder.FinishBlock()}
	rowPage, err := converter.FormatRowPage(response)
	require.NoError(t, err)
	changePage, err := converter.FormatChangePage(&wire.ReadFeedRequest{MaxRecordCount: 1}, response)
	require.NoError(t, err)
	for _, page := range [][]byte{rowPage, changePage} {
		require.Equal(t, rowCount, bytes.Count(page, []byte(`"row":`)))
	}
}
