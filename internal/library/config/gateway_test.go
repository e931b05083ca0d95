package config

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAmbiguousOutcomeIsRefused(t *testing.T) {
	for expected, outcome := range map[string]GatewayOutcome{
		`gateways[0].outcome.field is "data..state"`: {Field: "data..state"},
		`value "declined" twice`:                     {Applied: []string{"declined"}},
		"an empty value":                             {Applied: []string{""}},
	} {
		cluster := Cluster{Gateways: []Gateway{{
			Name: "bank", URL: "http://127.0.0.1", KeyRetention: 1, RequestTimeout: 1, RequestsPerSecond: 1,
			MaxConcurrency: 1, Outcome: &outcome,
		}}}
		require.ErrorContains(t, cluster.validateGateways(), expected)
	}
}
