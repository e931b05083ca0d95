package server_test

import (
	"encoding/json"
	"net/http"
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/process/server/servertest"
)

func TestLostPaymentsOfAllGatewaysArePaged(t *testing.T) {
	node := servertest.StartCluster(t, 1).Nodes[0]
	keysByGateway := map[string]string{"ach": "ab", "card": "c"}
	node.Intercept(func(request *wire.Request, respond func(*wire.Response)) {
		list, page := request.GetListEffects(), &wire.MatchingPage{}
		if keys := keysByGateway[list.Gateway][len(list.Scan.Cursor):]; keys != "" {
			if page.LostPayments = []*wire.LostPayment{{Key: keys[:1], Body: []byte("{}")}}; len(keys) > 1 {
				page.NextCursor = []byte(keys[:1])
			}
		}
		respond(&wire.Response{Detail: &wire.Response_Effects{Effects: &wire.EffectList{Page: page}}})
	})
	var listed []string
	for cursor, hasPage := "", true; hasPage; hasPage = cursor != "" {
		var page client.LostPaymentPage
		require.NoError(t, json.Unmarshal([]byte(sendRequest(t, node, "GET /v1/lost-payments?cursor="+url.QueryEscape(cursor), "").text), &page))
		for _, payment := range page.Payments {
			listed = append(listed, payment.Gateway+"/"+payment.Key)
		}
		cursor = page.NextCursor
	}
	require.Equal(t, []string{"ach/a", "ach/b", "card/c"}, listed)
}

func TestPauseThatOnlySomeGatewaysConfirmHasAnUnknownOutcome(t *testing.T) {
	node := servertest.StartCluster(t, 1).Nodes[0]
	node.Intercept(func(request *wire.Request, respond func(*wire.Response)) {
		if request.GetEffectOperation().GetGateway() == "card" {
			respond(wire.NewErrorResponse(wire.Code_CODE_UNAVAILABLE, "refused"))
		} else {
			respond(&wire.Response{})
		}
	})
	answer := sendRequest(t, node, "POST /v1/partitions/0/effects", `{"action":"pause"}`)
	requireProblem(t, answer, http.StatusGatewayTimeout, "outcome_unknown", "gateway card: refused")
}

func TestResumeNamesTheGatewaysThatItsNodeKnows(t *testing.T) {
	node := servertest.StartCluster(t, 1).Nodes[0]
	operations := make(chan *wire.EffectOperation, 1)
	node.Intercept(func(request *wire.Request, respond func(*wire.Response)) {
		if operation := request.GetEffectOperation(); operation.GetAction() == wire.EffectAction_EFFECT_ACTION_RESUME {
			operations <- operation
		}
		respond(&wire.Response{})
	})
	sendRequest(t, node, "POST /v1/partitions/0/effects", `{"action":"resume","gateway":"ach"}`)
	require.Len(t, operations, 1)
	require.Subset(t, (<-operations).KnownGateways, []string{"ach", "card"})
}
