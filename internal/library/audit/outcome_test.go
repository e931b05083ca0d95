package audit_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/library/schema/schematest"
)

func TestOutcomeIsConfirmedWithoutRequestOnlyIfUnambiguous(t *testing.T) {
	s := newSignedTree(t, "cluster")
	accepted, err := s.TrustRoot.Verify(s.prove(t, 1, 2))
	require.NoError(t, err)
	rejected, err := s.TrustRoot.Verify(s.prove(t, 0, 2))
	require.NoError(t, err)
	rejection := &wire.Rejection{Code: "closed", Message: "account is closed"}
	require.NoError(t, accepted.ConfirmOutcome(nil, []byte(signedResult), nil))
	require.NoError(t, rejected.ConfirmOutcome(nil, nil, rejection))
	require.ErrorContains(t, accepted.ConfirmOutcome(nil, []byte(`{"paid_cents": 901}`), nil), "not the one in the leaf")
	require.ErrorContains(t, accepted.ConfirmOutcome(nil, nil, rejection), "not the one in the leaf")
	require.ErrorContains(t, rejected.ConfirmOutcome(nil, []byte(signedResult), nil), "not the one in the leaf")

	refund := accepted.Manifest.Handlers[0].CloneVT()
	refund.Name, refund.Result = "refund", []*wire.Field{schematest.NewInt(1, "refunded_cents")}
	accepted.Manifest.Handlers = append(accepted.Manifest.Handlers, refund)
	const relabelled = `{"refunded_cents": 900}`
	require.ErrorIs(t, accepted.ConfirmOutcome(nil, []byte(relabelled), nil), audit.ErrAmbiguousResult)
	require.ErrorContains(t, accepted.ConfirmOutcome([]byte(signedRequest), []byte(relabelled), nil), "not one of pay")
	require.NoError(t, accepted.ConfirmOutcome([]byte(signedRequest), []byte(signedResult), nil))
}
