package feed_test

import (
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/library/feed"
)

func TestFeedNamesCallersAndShowsATenantOnlyItsAnswers(t *testing.T) {
	own, other := wire.NewCaller(`a"b`, "P1", []string{"submit", "read"}), wire.NewCaller("service", "", []string{"admin"})
	var encoder feed.Encoder
	encoder.BeginBlock(7, 50, firstLeafIndex)
	for _, record := range []struct {
		kind   audit.LeafKind
		id     []byte
		caller wire.Caller
	}{
		{audit.KindCommand, clientID, other}, {audit.KindCommand, clientID, own}, {audit.KindCommand, clientID, nil},
		{audit.KindCommand, sentID, own}, {audit.KindParticipant, clientID, own}, {audit.KindCommand, clientID, other},
	} {
		encoder.BeginRecord(record.kind, 1e9, record.id, "run", "account:A")
		if encoder.AddCode(oldBilling); record.caller != nil {
			encoder.AddCaller(record.caller)
		}
		encoder.AddResult(encodeText("answer"))
		encoder.AddPut([]byte("account:A\x00rows\x00k"), encodeText("secret"))
		encoder.AddEffect(&wire.Intent{Effect: "pay", Entity: "account:secret", Key: "k"})
		encoder.AddSend("billing", &wire.Command{Id: sentID, Module: "billing", Handler: "secret"})
		encoder.AddCancelledTimer([]byte("account:A\x00!\x00secret:"))
	}
	response := &wire.FeedResponse{Blocks: [][]byte{encoder.FinishBlock()}, TreeSize: firstLeafIndex + 6}
	formatPage := func(tenant string) (page client.ChangePage, text string) {
		converter := feed.Converter{GetVersion: getVersion, Tenant: tenant}
		encoded, err := converter.FormatChangePage(&wire.ReadFeedRequest{After: &wire.FeedPosition{LeafIndex: firstLeafIndex}, MaxRecordCount: 10}, response)
		require.NoError(t, err)
		require.NoError(t, json.Unmarshal(encoded, &page, json.RejectUnknownMembers(true)))
		return page, string(encoded)
	}

	page, _ := formatPage("")
	var callers []*client.Caller
	for _, record := range page.Records {
		callers = append(callers, record.Caller)
	}
	clinic, service := &client.Caller{Subject: `a"b`, Tenant: "P1", Roles: []string{"submit", "read"}}, &client.Caller{Subject: "service", Roles: []string{"admin"}}
	require.Equal(t, []*client.Caller{service, clinic, nil, clinic, clinic, service}, callers)

	page, text := formatPage("P1")
	require.Len(t, page.Records, 1)
	require.EqualValues(t, firstLeafIndex+1, page.Records[0].LeafIndex)
	require.Contains(t, text, "answer")
	require.NotContains(t, text, "secret")
	page, _ = formatPage("P")
	require.Empty(t, page.Records)
}
