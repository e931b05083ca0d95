package server_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/feed"
	"github.com/nivara-health/quorate/internal/process/server"
	"github.com/nivara-health/quorate/internal/process/server/servertest"
)

// A pause of 100 ms after each batch would take 500 s.
func TestStreamOverItsRateRefusesSmallBatchesWithoutQueueingThem(t *testing.T) {
	const batchCount = 5000
	node := servertest.StartConfiguredCluster(t, 1, func(config *server.Config) { config.TenantRequestsPerSecond = 1 }).Nodes[0]
	stream := openStream(t, node, addTenantToken(node, "streaming", "P1"))
	go func() {
		for tag := range uint64(batchCount) {
			request := newCommand(nil)
			request.Tag = tag
			_ = stream.Send(&wire.RequestBatch{Requests: []*wire.Request{request}}) // Receive reports a failure.
		}
	}()
	for responseCount, deadline := 0, time.Now().Add(time.Minute); responseCount < batchCount; {
		responseCount += len(receiveResponses(t, stream, 1))
		require.True(t, time.Now().Before(deadline), "%d of %d requests are answered", responseCount, batchCount)
	}
	require.Greater(t, node.Server.GetTenantRefusalCount(), uint64(batchCount*9/10))
}

func TestPageOfTheFeedCostsOneRequestOfTheRateForCommands(t *testing.T) {
	// A burst has 5 requests, and the page's 16 MiB cost 200 s.
	node := servertest.StartConfiguredCluster(t, 1, func(config *server.Config) { config.TenantRequestsPerSecond = 20 }).Nodes[0]
	token := addTenantToken(node, "following", "P1")
	node.Intercept(func(_ *wire.Request, respond func(*wire.Response)) {
		response := &wire.FeedResponse{Position: feed.EncodePosition(feed.Position{}), IsCaughtUp: true, Manifest: make([]byte, 8<<20)}
		respond(&wire.Response{Detail: &wire.Response_Feed{Feed: response}})
	})
	const feedRoute = "GET /v1/partitions/0/feed?from=start"
	require.Equal(t, http.StatusOK, sendWithToken(t, node, token, feedRoute, "").status)
	node.Intercept(nil)
	require.Equal(t, http.StatusOK, sendWithToken(t, node, token, queryRoute, queryJSON).status)
	requireProblem(t, sendWithToken(t, node, token, feedRoute, ""), http.StatusTooManyRequests, "overloaded", "pages of the feed")
}
