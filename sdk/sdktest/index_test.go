package sdktest_test

import (
	"math"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/sdk"
	"github.com/nivara-health/quorate/sdk/limits"
	"github.com/nivara-health/quorate/sdk/sdktest"
)

type indexedLine struct {
	sdk.UnknownFields
	Code     string `quorate:"1,code"`
	IsDenied bool   `quorate:"2,is_denied"`
}

type indexedStatus string

type indexedClaim struct {
	sdk.UnknownFields
	ProviderID string        `quorate:"1,provider_id"`
	Cents      int32         `quorate:"2,cents"`
	Sequence   uint64        `quorate:"3,sequence"`
	Status     indexedStatus `quorate:"4,status"`
	Lines      []indexedLine `quorate:"5,lines"`
	FirstLine  indexedLine   `quorate:"6,first_line"`
	Note       string        `quorate:"7,note"`
}

type scanRequest struct {
	ProviderID string `quorate:"1,provider_id"`
}

// indexHarness has a query that runs whatever function is set.
type indexHarness struct {
	*sdktest.Harness
	t        *testing.T
	members  *sdk.EntityType
	claims   *sdk.Table[indexedClaim]
	function func(*sdk.Context)
}

func newIndexHarness(t *testing.T) *indexHarness {
	members := sdk.NewEntityType("member")
	return &indexHarness{t: t, members: members, claims: sdk.NewTable[indexedClaim](members, "claims")}
}

// deployClaims stores each of claims under its number, for members m0 and m1 in turn.
func (h *indexHarness) deployClaims(claims ...indexedClaim) {
	query := sdk.Query("scan", func(ctx *sdk.Context, _ scanRequest) (sdk.Empty, error) {
		h.function(ctx)
		return sdk.Empty{}, nil
	}, h.members.Declare("{provider_id}")).RequireTenant("provider_id")
	h.Harness = sdktest.New(h.t, &sdk.Module{Name: "payer", EntityTypes: []*sdk.EntityType{h.members}, Handlers: []sdk.Handler{query}})
	for number, claim := range claims {
		require.NoError(h.t, h.Run(func(ctx *sdk.Context) error {
			h.claims.Put(ctx, "m"+string(rune('0'+number%2)), string(rune('0'+number)), claim)
			return nil
		}))
	}
}

func (h *indexHarness) scanPage(index *sdk.Index[indexedClaim], keys sdk.Range, cursor string) (page sdk.IndexPage[indexedClaim], err error) {
	h.function = func(ctx *sdk.Context) { page = index.Scan(ctx, keys, cursor) }
	_, err = sdktest.Call[sdk.Empty](h.Harness, "scan", scanRequest{"P1"})
	return page, err
}

// listKeys returns the row keys of all pages, each page followed by a space, or the code of the rejection.
func (h *indexHarness) listKeys(index *sdk.Index[indexedClaim], keys sdk.Range) (listed string) {
	for cursor := ""; ; listed += " " {
		page, err := h.scanPage(index, keys, cursor)
		for _, entry := range page.Entries {
			listed += entry.Key
		}
		if cursor = page.NextCursor; cursor == "" {
			return listed + sdktest.GetRejectionCode(err)
		}
	}
}

func TestIndexOrdersByValuesThenEntityThenKey(t *testing.T) {
	h := newIndexHarness(t)
	byCents, bySequence := sdk.NewIndex(h.claims, "by_cents", "cents"), sdk.NewIndex(h.claims, "by_sequence", "sequence")
	byProvider := sdk.NewIndex(h.claims, "by_provider", "provider_id", "cents")
	h.deployClaims(
		indexedClaim{ProviderID: "P1\x00", Cents: 10, Sequence: math.MaxUint64}, indexedClaim{ProviderID: "P1", Cents: 9, Sequence: 16},
		indexedClaim{ProviderID: "P10", Cents: -1, Sequence: 15}, indexedClaim{ProviderID: "P1"}, indexedClaim{ProviderID: "P1\x01", Cents: 9, Sequence: 1},
	)
	require.Equal(t, "23410", h.listKeys(byCents, sdk.Range{}))
	require.Equal(t, "23 41 0", h.listKeys(byCents, sdk.Range{Limit: 2}))
	require.Equal(t, "34 1", h.listKeys(byCents, sdk.Range{Start: byCents.MakeKey(0), End: byCents.MakeKey(int64(10)), Limit: 2}))
	require.Equal(t, "210", h.listKeys(bySequence, sdk.Range{Start: bySequence.MakeKey(15), Limit: 3}))
	require.Equal(t, "31042", h.listKeys(byProvider, sdk.Range{}))
	require.Equal(t, "31", h.listKeys(byProvider, sdk.Range{Prefix: byProvider.MakeKey("P1")}))
	require.Empty(t, h.listKeys(byCents, sdk.Range{Start: byCents.MakeKey(5), End: byCents.MakeKey(1)}))

	page, err := h.scanPage(byProvider, sdk.Range{Prefix: byProvider.MakeKey("P1", 9)}, "")
	require.NoError(t, err)
	require.Equal(t, []sdk.IndexEntry[indexedClaim]{{EntityID: "m1", Key: "1", Row: indexedClaim{ProviderID: "P1", Cents: 9, Sequence: 16}}}, page.Entries)
}

func TestIndexFiltersRowsAndListElements(t *testing.T) {
	h := newIndexHarness(t)
	open := sdk.NewIndex(h.claims, "open", "first_line.code").FilterRows("status", indexedStatus("pended"), "")
	denied := sdk.NewIndex(h.claims, "denied", "lines.code", "cents").FilterRows("lines.is_denied", true).FilterRows("status", "paid")
	lines := []indexedLine{{Code: "B", IsDenied: true}, {Code: "C"}, {Code: "A", IsDenied: true}, {Code: "B", IsDenied: true}}
	h.deployClaims(
		indexedClaim{Status: "pended", FirstLine: indexedLine{Code: "B"}, Lines: lines}, indexedClaim{Status: "paid", Cents: 2, Lines: lines},
		indexedClaim{}, indexedClaim{Status: "paid", Cents: 1, Lines: lines[:2]}, indexedClaim{Status: "paid"},
	)
	require.Equal(t, "20", h.listKeys(open, sdk.Range{}))
	require.Equal(t, "131", h.listKeys(denied, sdk.Range{}))
}

func TestTenantScansOnlyItsOwnPrefix(t *testing.T) {
	h := newIndexHarness(t)
	byProvider := sdk.NewIndex(h.claims, "by_provider", "provider_id", "cents").RequireTenant("provider_id")
	undeclared := sdk.NewIndex(h.claims, "undeclared", "provider_id")
	h.deployClaims(indexedClaim{ProviderID: "P0"}, indexedClaim{ProviderID: "P0"}, indexedClaim{ProviderID: "P1"}, indexedClaim{ProviderID: "P10"})
	foreign, err := h.scanPage(byProvider, sdk.Range{Limit: 1}, "")
	require.NoError(t, err)

	h.SetCaller(sdk.Caller{Subject: "clinic", Tenant: "P1"})
	own := sdk.Range{Prefix: byProvider.MakeKey("P1")}
	require.Equal(t, "2", h.listKeys(byProvider, own))
	require.Equal(t, "forbidden", h.listKeys(undeclared, own))
	for _, keys := range []sdk.Range{{}, {Prefix: "P1"}, {Prefix: byProvider.MakeKey("P10")}, {Start: own.Prefix}, {End: byProvider.MakeKey("P1", 5)}} {
		require.Equal(t, "forbidden", h.listKeys(byProvider, keys), "%+v", keys)
	}
	page, err := h.scanPage(byProvider, own, foreign.NextCursor)
	require.NoError(t, err)
	require.Len(t, page.Entries, 1, "the cursor of another range does not widen this one")
}

func TestLargeRowsEndAPageEarly(t *testing.T) {
	h := newIndexHarness(t)
	byCents, large := sdk.NewIndex(h.claims, "by_cents", "cents"), indexedClaim{Note: strings.Repeat("x", 200<<10)}
	h.deployClaims(large, large, large, large)
	require.Equal(t, "021 3", h.listKeys(byCents, sdk.Range{}))
}

// A cursor that still decoded would name another position, so the next page would repeat or omit rows.
func TestTruncatedOrChangedCursorIsRejected(t *testing.T) {
	h := newIndexHarness(t)
	byCents := sdk.NewIndex(h.claims, "by_cents", "cents")
	h.deployClaims(indexedClaim{Cents: 1}, indexedClaim{Cents: 2}, indexedClaim{Cents: 3})
	page, err := h.scanPage(byCents, sdk.Range{Limit: 2}, "")
	require.NoError(t, err)
	cursor := page.NextCursor
	require.NotEmpty(t, cursor)
	for offset := 1; offset < len(cursor); offset++ {
		replacement := "A"
		if cursor[offset-1] == 'A' {
			replacement = "B"
		}
		for _, damaged := range []string{cursor[:offset], cursor[:offset-1] + replacement + cursor[offset:], cursor + "AAAA"} {
			_, err := h.scanPage(byCents, sdk.Range{}, damaged)
			require.Equal(t, "invalid_cursor", sdktest.GetRejectionCode(err), "cursor %s, changed to %s", cursor, damaged)
		}
	}
}

func TestMisusedIndexGivesAClearError(t *testing.T) {
	h := newIndexHarness(t)
	byNote, byCents := sdk.NewIndex(h.claims, "by_note", "note"), sdk.NewIndex(h.claims, "by_cents", "cents")
	h.deployClaims(indexedClaim{}, indexedClaim{})
	page, _ := h.scanPage(byCents, sdk.Range{Limit: 1}, "")
	for _, cursor := range []string{"?", "AAAA", page.NextCursor} {
		_, err := h.scanPage(byNote, sdk.Range{}, cursor)
		require.Equal(t, "invalid_cursor", sdktest.GetRejectionCode(err))
	}
	for message, function := range map[string]func(*sdk.Context){
		`Range.Limit for index "by_note" is out of range`: func(ctx *sdk.Context) { byNote.Scan(ctx, sdk.Range{Limit: 1001}, "") },
		"bounds of 601 and 0 bytes": func(ctx *sdk.Context) {
			byNote.Scan(ctx, sdk.Range{Start: byNote.MakeKey(strings.Repeat("x", 600))}, "")
		},
		`does not fit key field "cents"`: func(*sdk.Context) { byCents.MakeKey("1") },
		"has more values than index":     func(*sdk.Context) { byCents.MakeKey(1, 2) },
		"more than 8 index scans": func(ctx *sdk.Context) {
			for range limits.MaxIndexScanCount + 1 {
				byCents.Scan(ctx, sdk.Range{}, "")
			}
		},
	} {
		h.function = function
		_, err := sdktest.Call[sdk.Empty](h.Harness, "scan", scanRequest{"P1"})
		require.ErrorContains(t, err, message)
	}
	require.ErrorContains(t, h.Run(func(ctx *sdk.Context) error {
		byCents.Scan(ctx, sdk.Range{}, "")
		return nil
	}), "only a query can scan index by_cents")
	require.ErrorContains(t, h.Run(func(ctx *sdk.Context) error {
		h.claims.Put(ctx, "m0", "long", indexedClaim{Note: strings.Repeat("x", sdk.MaxKeyBytes)})
		return nil
	}), "index by_note: a key has more than 512 bytes")
}

func TestHarnessLimitsTheIndexEntriesThatARunRemoves(t *testing.T) {
	const rowCount = limits.MaxRemovedIndexEntryCount/limits.MaxIndexKeyCount + 1
	h := newIndexHarness(t)
	sdk.NewIndex(h.claims, "by_code", "lines.code")
	var claim indexedClaim
	for number := range limits.MaxIndexKeyCount {
		claim.Lines = append(claim.Lines, indexedLine{Code: strconv.Itoa(number)})
	}
	h.deployClaims(slices.Repeat([]indexedClaim{claim}, rowCount)...)
	deleteClaims := func(count int) error {
		return h.Run(func(ctx *sdk.Context) error {
			for number := range count {
				h.claims.Delete(ctx, "m"+string(rune('0'+number%2)), string(rune('0'+number)))
			}
			return nil
		})
	}
	require.ErrorContains(t, deleteClaims(rowCount), "index entries")
	require.NoError(t, deleteClaims(rowCount/2))
}
