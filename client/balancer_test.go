package client_test

import (
	"context"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/process/server/servertest"
)

func TestOnlyADirectRefusalMeansThatAnOperationWasNotExecuted(t *testing.T) {
	node := servertest.StartCluster(t, 1).Nodes[0]
	node.Refuse(wire.Code_CODE_UNAVAILABLE)
	target, err := url.Parse(node.URL)
	require.NoError(t, err)
	balancer := httptest.NewServer(httputil.NewSingleHostReverseProxy(target))
	defer balancer.Close()
	for nodeURL, expected := range map[string]client.Code{node.URL: client.CodeUnavailable, balancer.URL: client.CodeOutcomeUnknown} {
		connection, err := client.New(client.Config{URLs: []string{nodeURL}, Token: servertest.Token, DisableRetries: true})
		require.NoError(t, err)
		err = connection.AddNode(t.Context(), "n2", client.NodeAddress{URL: balancer.URL})
		connection.Close()
		require.Equal(t, expected, client.GetCode(err), err)
	}
}

func TestTokenThatABalancerRefusesMayHaveBeenValidAtAnEarlierDelivery(t *testing.T) {
	node := servertest.StartCluster(t, 1).Nodes[0]
	target, err := url.Parse(node.URL)
	require.NoError(t, err)
	balancer := httptest.NewServer(httputil.NewSingleHostReverseProxy(target))
	defer balancer.Close()
	for nodeURL, expected := range map[string]client.Code{node.URL: client.CodeUnauthenticated, balancer.URL: client.CodeOutcomeUnknown} {
		connection, err := client.New(client.Config{URLs: []string{nodeURL}, Token: "revoked"})
		require.NoError(t, err)
		err = connection.AddNode(t.Context(), "n2", client.NodeAddress{URL: balancer.URL})
		connection.Close()
		require.Equal(t, expected, client.GetCode(err), err)
		require.NotErrorIs(t, err, context.DeadlineExceeded)
	}
}
