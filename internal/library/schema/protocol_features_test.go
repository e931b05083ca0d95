package schema

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/version"
)

func TestLaterPaymentsNeedTheirProtocol(t *testing.T) {
	manifest := &wire.Manifest{Effects: []*wire.Effect{{Name: "credit", LookupAfterNanos: 1e9, ReturnPeriodNanos: 1e9}}}
	require.ErrorContains(t, CheckProtocolFeatures(manifest, false, version.Third), "finalize-upgrade")
	require.NoError(t, CheckProtocolFeatures(manifest, false, version.Fourth))
}
