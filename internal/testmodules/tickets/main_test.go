package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/sdk"
	"github.com/nivara-health/quorate/sdk/sdktest"
)

// A build repeats these invocations in the sandbox.
func TestOpenTicketsAreListedByPriority(t *testing.T) {
	h := sdktest.New(t, module)
	for key, row := range map[string]ticket{"low": {Priority: 2}, "high": {Priority: -1}, "closed": {IsClosed: true}} {
		row.Revision = 1
		_, err := sdktest.Call[sdk.Empty](h, "put_ticket", putRequest{DeskID: "d", OtherDeskID: "d", Key: key, Ticket: row})
		require.NoError(t, err)
	}
	request := listRequest{Owner: "o", Index: "open", Limit: 1}
	for _, key := range []string{"high", "low"} {
		page, err := sdktest.Call[ticketPage](h, "list_tickets", request)
		require.NoError(t, err)
		require.Equal(t, key, page.Tickets[0].Key)
		request.Cursor = page.Cursor
	}
	require.Empty(t, request.Cursor)
}
