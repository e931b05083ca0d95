package feed_test

import (
	"encoding/binary"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/library/feed"
	"github.com/nivara-health/quorate/internal/library/schema"
	"github.com/nivara-health/quorate/internal/library/schema/schematest"
)

const firstLeafIndex = 100

var (
	oldBilling, newBilling, shipping = audit.Hash{1}, audit.Hash{2}, audit.Hash{3}

	clientID = []byte("\x01\x00\x00\x00\x00\x00\x70\x00\x80\x00\x00\x00\x00\x00\x00\x01")
	sentID   = []byte("\x01\x00\x00\x00\x00\x00\x80\x00\x80\x00\x00\x00\x00\x00\x00\x02")
)

func getVersion(codeHash []byte) (*schema.Module, error) {
	module, entityType, fields := "billing", "account", []*wire.Field{schematest.NewString(1, "text")}
	switch audit.Hash(codeHash) {
	case oldBilling:
	case newBilling:
		fields = append(fields, schematest.NewString(2, "added"))
	case shipping:
		module, entityType = "shipping", "parcel"
	default:
		return nil, errors.New("unknown version")
	}
	return schema.Compile(&wire.Manifest{
		Module:      module,
		Handlers:    []*wire.Handler{{Name: "run", Kind: wire.HandlerKind_HANDLER_KIND_CALLBACK, Result: fields}},
		EntityTypes: []*wire.EntityType{{Name: entityType, Tables: []*wire.Table{{Name: "rows", Row: fields}}}},
	})
}

func encodeText(text string) []byte { return append([]byte{0x0a, byte(len(text))}, text...) }

// encodeSampleBlock returns four records with every kind of element.
func encodeSampleBlock() []byte {
	intent := &wire.Intent{Effect: "pay", Entity: "account:A", Key: "k", Outcome: wire.EffectOutcome_EFFECT_OUTCOME_DECLINED}
	sent := &wire.Command{Id: sentID, Module: "billing", Handler: "run"}
	var e feed.Encoder
	e.BeginBlock(7, 50, firstLeafIndex)
	e.BeginRecord(audit.KindCommand, 2e9, clientID, "run", "account:A")
	e.AddCode(oldBilling)
	e.AddCode(shipping)
	e.AddResult(encodeText("secret"))
	e.AddDecision(4, 9)
	e.AddReferenceVersion(6)
	e.AddPut([]byte("account:A:1\x00rows\x00k\x00\""), encodeText("secret"))
	e.AddDelete([]byte("parcel:P\x00rows\x00\xff"))
	e.AddEffect(intent)
	e.AddSend("billing", sent)
	e.AddTimer([]byte("account:A\x00!\x00expiry:k:1"), 3e9, sent)
	e.AddCancelledTimer([]byte("account:A\x00!\x00expiry:"))
	e.BeginRecord(audit.KindCommand, 1e9, sentID, "run", "account:A")
	e.AddCode(newBilling)
	e.AddResult(nil)
	e.AddPut([]byte("account:A\x00rows\x00"), encodeText("\xff"))
	e.BeginRecord(audit.KindEffectResult, 1e9, clientID, "run", "")
	e.AddCode(oldBilling)
	e.AddRejection(&wire.Rejection{Code: "closed", Message: "secret"})
	e.AddEffectResult(intent)
	e.BeginRecord(audit.KindEpoch, 1e9, nil, "", "")
	return e.FinishBlock()
}

func formatPage(converter feed.Converter, block []byte, leafIndex uint64, limit uint32) ([]byte, error) {
	converter.Partition, converter.GetVersion = 3, getVersion
	read := &wire.ReadFeedRequest{After: &wire.FeedPosition{LeafIndex: leafIndex}, MaxRecordCount: limit}
	return converter.FormatChangePage(read, &wire.FeedResponse{Blocks: [][]byte{block}, TreeSize: 110})
}

// decodePage also requires that the client's types hold every member.
func decodePage(t *testing.T, converter feed.Converter, leafIndex uint64, limit uint32) (page client.ChangePage, text string) {
	encoded, err := formatPage(converter, encodeSampleBlock(), leafIndex, limit)
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(encoded, &page))
	reencoded, err := json.Marshal(page)
	require.NoError(t, err)
	require.JSONEq(t, string(encoded), string(reencoded))
	return page, string(encoded)
}

func TestRecordsAreDecodedWithTheVersionsThatWroteThem(t *testing.T) {
	page, text := decodePage(t, feed.Converter{}, firstLeafIndex, 10)
	for _, expected := range []string{
		`{"partition":3,"leaf_index":100,"epoch":"7","log_index":50,`,
		`"kind":"command","time":"1970-01-01T00:00:02Z","command_id":"01000000-0000-7000-8000-000000000001",` +
			`"reference_version":6,"decision":{"partition":4,"leaf_index":9},"module":"billing",`,
		`"handler":"run","home":"account:A","result":{"text":"secret"},` +
			`"sends":[{"command_id":"01000000-0000-8000-8000-000000000002","module":"billing","handler":"run"}],`,
		`{"module":"billing","entity_type":"account","entity_id":"A:1","table":"rows","key":"k\u0000\"","row":{"text":"secret"}}`,
		`{"module":"shipping","entity_type":"parcel","entity_id":"P","table":"rows","key":"","key_base64":"/w==","is_deleted":true}`,
		`"effects":[{"effect":"pay","entity_type":"account","entity_id":"A","key":"k"}]`,
		`"timer":"expiry","key":"k:1","due_at":"1970-01-01T00:00:03Z","command_id":`,
		`"timer":"expiry","key":"","is_cancelled":true}`,
		`"callees":[{"module":"shipping","code_hash":"0300`, `"is_sent":true`, `"result":{"text":"","added":""}`, `"row_base64":"CgH/"`,
		`"rejection":{"code":"closed","message":"secret"},"effect_result":{"effect":"pay",`, `"outcome":"declined"`,
		`"kind":"epoch","time":"1970-01-01T00:00:01Z","changes":[]}`,
	} {
		require.Contains(t, text, expected)
	}
	require.Contains(t, page.Records[1].Changes[0].RowError, "not valid UTF-8")
	require.Equal(t, page.Records[3].Cursor, page.Cursor)
}

func TestPageMayBeginAndEndWithinABlock(t *testing.T) {
	page, _ := decodePage(t, feed.Converter{}, firstLeafIndex+1, 2)
	require.Len(t, page.Records, 2)
	require.Equal(t, []uint64{101, 103, 7}, []uint64{page.Records[0].LeafIndex, page.NextLeafIndex, page.RemainingCount})
	position, err := feed.ParseCursor(page.Cursor, 3)
	require.NoError(t, err)
	require.Equal(t, feed.Position{Epoch: 7, LogIndex: 50, LeafIndex: 103}, position)
}

func TestFiltersOmitOtherDataAndAdvanceTheCursor(t *testing.T) {
	page, text := decodePage(t, feed.Converter{Modules: []string{"shipping"}}, firstLeafIndex, 10)
	for _, hidden := range []string{"secret", "account", "billing"} {
		require.NotContains(t, text, hidden)
	}
	tables := []*wire.ExportedTable{{EntityType: "parcel", Name: "rows"}}
	tablePage, _ := decodePage(t, feed.Converter{Tables: tables}, firstLeafIndex, 10)
	for _, filtered := range []client.ChangePage{page, tablePage} {
		require.Len(t, filtered.Records, 1)
		require.Len(t, filtered.Records[0].Changes, 1)
		require.EqualValues(t, firstLeafIndex+4, filtered.NextLeafIndex)
	}
}

func TestSendOfACalleeBelongsToItsModule(t *testing.T) {
	var e feed.Encoder
	e.BeginBlock(7, 50, firstLeafIndex)
	e.BeginRecord(audit.KindDecision, 1e9, clientID, "run", "account:A")
	e.AddCode(oldBilling)
	e.AddCode(shipping)
	e.AddSend("shipping", &wire.Command{Id: sentID, Module: "customs", Handler: "inspect"})
	block := e.FinishBlock()
	for module, isVisible := range map[string]bool{"billing": false, "shipping": true} {
		page, err := formatPage(feed.Converter{Modules: []string{module}}, block, firstLeafIndex, 10)
		require.NoError(t, err)
		require.Equal(t, isVisible, strings.Contains(string(page), "inspect"), "module %s gets %s", module, page)
	}
}

func TestDeletionFromATableThatItsVersionLacksIsConverted(t *testing.T) {
	var e feed.Encoder
	e.BeginBlock(7, 50, firstLeafIndex)
	e.BeginRecord(audit.KindExpiry, 1e9, nil, "", "")
	e.AddCode(oldBilling)
	e.AddDelete([]byte("account:A\x00notes\x00k"))
	e.AddDelete([]byte("dropped:A\x00notes\x00k"))
	page, err := formatPage(feed.Converter{Modules: []string{"billing"}}, e.FinishBlock(), firstLeafIndex, 10)
	require.NoError(t, err)
	require.Equal(t, 2, strings.Count(string(page), `"table":"notes","key":"k","is_deleted":true`))
}

func TestGapsAndDamageAreErrors(t *testing.T) {
	_, err := formatPage(feed.Converter{}, encodeSampleBlock(), firstLeafIndex-1, 10)
	require.ErrorContains(t, err, "begins at leaf 100, expected 99")
	for offset := range encodeSampleBlock() {
		block := encodeSampleBlock()
		block[offset] ^= 1
		_, err := formatPage(feed.Converter{}, block, firstLeafIndex, 10)
		require.ErrorIs(t, err, feed.ErrDamagedBlock)
	}
}

func TestAlteredCursorsAreRefused(t *testing.T) {
	cursor := feed.AppendCursor(nil, 3, feed.Position{Epoch: 1 << 50, LogIndex: 1 << 40, LeafIndex: 1 << 45})
	_, err := feed.ParseCursor(string(cursor), 4)
	require.ErrorContains(t, err, "belongs to partition 3, expected 4")
	_, err = feed.ParsePageToken(string(cursor), 3)
	require.Error(t, err)
	for offset := range len(cursor) - 1 {
		altered := slices.Clone(cursor)
		altered[offset] ^= 1
		for _, text := range []string{string(altered), string(cursor[:offset])} {
			_, err := feed.ParseCursor(text, 3)
			require.Error(t, err)
		}
	}
}

func FuzzFormatChangePage(f *testing.F) {
	sample := encodeSampleBlock()
	f.Add(sample[:len(sample)-8])
	f.Fuzz(func(t *testing.T, content []byte) {
		block := binary.BigEndian.AppendUint64(slices.Clone(content), xxhash.Sum64(content))
		if encoded, err := formatPage(feed.Converter{}, block, firstLeafIndex, 10); err == nil {
			require.NoError(t, json.Unmarshal(encoded, new(any)))
		}
	})
}
