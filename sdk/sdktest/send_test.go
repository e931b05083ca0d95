package sdktest

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/sdk"
)

type creditRequest struct {
	ID string `quorate:"1,id"`
}

var (
	walletEntity = sdk.NewEntityType("wallet")
	creditTarget = sdk.NewTarget[creditRequest]("wallets", "credit")
)

// newWalletModule returns a module whose command "pay" sends "credit", which ends as receive does.
func newWalletModule(receive func() error, rejections *[]sdk.RejectedSend[creditRequest]) *sdk.Module {
	wallet := walletEntity.Declare("{id}")
	return &sdk.Module{
		Name: "wallets", EntityTypes: []*sdk.EntityType{walletEntity}, Targets: []sdk.AnyTarget{creditTarget},
		Handlers: []sdk.Handler{
			sdk.Command("pay", func(ctx *sdk.Context, request creditRequest) (sdk.Empty, error) {
				creditTarget.Send(ctx, request)
				return sdk.Empty{}, nil
			}, wallet),
			sdk.Command("credit", func(*sdk.Context, creditRequest) (sdk.Empty, error) {
				return sdk.Empty{}, receive()
			}, wallet),
			creditTarget.OnRejection("refund", func(_ *sdk.Context, rejected sdk.RejectedSend[creditRequest]) error {
				*rejections = append(*rejections, rejected)
				return nil
			}, walletEntity.Declare("{request.id}")),
		},
	}
}

func TestFailedSendIsRetriedAfterABackoffOrADeployment(t *testing.T) {
	for _, fail := range []func() error{func() error { panic("bug") }, func() error { return errors.New("bug") }} {
		var rejections []sdk.RejectedSend[creditRequest]
		h := New(t, newWalletModule(fail, &rejections))
		_, err := Call[sdk.Empty](h, "pay", creditRequest{"w1"})
		require.NoError(t, err)
		require.Error(t, h.DeliverSends()[0].Err)
		require.Empty(t, h.DeliverSends())
		h.AdvanceTime(time.Second)
		require.Len(t, h.DeliverSends(), 1)
		require.Equal(t, 2, h.GetPendingSends()[0].FailureCount)

		h.Deploy(newWalletModule(func() error { return nil }, &rejections))
		require.NoError(t, h.DeliverSends()[0].Err)
		require.Empty(t, h.GetPendingSends())
		require.Empty(t, rejections)
	}
}

func TestSenderReceivesADeliberateRejection(t *testing.T) {
	var rejections []sdk.RejectedSend[creditRequest]
	h := New(t, newWalletModule(func() error { return sdk.Reject("closed", "the wallet is closed") }, &rejections))
	_, err := Call[sdk.Empty](h, "pay", creditRequest{"w1"})
	require.NoError(t, err)
	require.Len(t, h.DeliverSends(), 2)
	expected := sdk.RejectedSend[creditRequest]{
		Request: creditRequest{"w1"}, Code: "closed", Message: "the wallet is closed",
	}
	require.Equal(t, []sdk.RejectedSend[creditRequest]{expected}, rejections)
	require.Empty(t, h.GetPendingSends())

	_, err = Call[sdk.Empty](h, "refund", expected)
	require.Equal(t, "not_found", GetRejectionCode(err))
}

func TestTargetHasAtMostOneRejectionHandler(t *testing.T) {
	module := newWalletModule(nil, nil)
	module.Handlers = append(module.Handlers, creditTarget.OnRejection("second", nil, walletEntity.Declare("w1")))
	_, err := module.Compile()
	require.ErrorContains(t, err, `handlers "refund" and "second" both receive its rejections`)
}
