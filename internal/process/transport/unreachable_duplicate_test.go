package transport

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/network"
	"github.com/nivara-health/quorate/internal/verify/knownbug"
	"github.com/nivara-health/quorate/internal/verify/portrange/porttest"
)

// checkCloneIsRefused starts two processes of node 1, whose registered address node 2 cannot reach.
// Node 2 does not know whether that address is current.
func checkCloneIsRefused(t *testing.T, isOriginalHeard bool) error {
	silent := openListener(t, "127.0.0.1:0")
	defer silent.Close()
	config := newConfig(2, silent.Addr().String())
	config.AreAddressesCurrent = func() bool { return false }
	acceptor := startNode(t, openListener(t, "127.0.0.1:0"), config)
	original := startNode(t, openListener(t, "127.0.0.1:0"), newConfig(1, acceptor.address))
	if isOriginalHeard {
		require.True(t, original.Send(2, network.LaneUrgent, newMessage("from the original")))
		receiveValue(t, acceptor.messages)
	}
	clone := startNode(t, openListener(t, "127.0.0.1:0"), newConfig(1, acceptor.address))
	require.True(t, clone.Send(2, network.LaneUrgent, newMessage("from the clone")))
	require.Eventually(t, func() bool {
		return len(acceptor.messages) > 0 || acceptor.GetStatistics().DuplicateCount > 0
	}, time.Minute, time.Millisecond)
	if len(acceptor.messages) > 0 {
		return errors.New("node 2 has accepted the clone")
	}
	return nil
}

func TestCloneIsRefusedWhileItsUnreachableOriginalIsHeard(t *testing.T) {
	require.NoError(t, checkCloneIsRefused(t, true))
}

func TestProcessThatItsCurrentAddressDoesNotConfirmIsRefused(t *testing.T) {
	for _, isOriginalKnown := range []bool{false, true} {
		silent := openListener(t, "127.0.0.1:0")
		defer silent.Close()
		acceptor := startNode(t, openListener(t, "127.0.0.1:0"), newConfig(2, silent.Addr().String()))
		source := acceptor.getPeers()[1]
		if isOriginalKnown {
			source.inbound.setProcess("original")
		}
		clone := startNode(t, openListener(t, "127.0.0.1:0"), newConfig(1, acceptor.address))
		require.True(t, clone.Send(2, network.LaneUrgent, newMessage("from the clone")))
		require.Eventually(t, func() bool {
			return len(acceptor.messages) > 0 || source.isUnconfirmedLogged.Load()
		}, time.Minute, time.Millisecond)
		require.Empty(t, acceptor.messages)
		require.Zero(t, acceptor.GetStatistics().DuplicateCount)
	}
}

func TestLimitCloneOfACutOffNodeIsAccepted(t *testing.T) {
	knownbug.ExpectLimit(t, "K17", func() error { return checkCloneIsRefused(t, false) })
}

func TestProcessAtAnUnconfirmedAddressMakesNoOtherExit(t *testing.T) {
	acceptor, former := startPair(t, func(config *Config) { config.AreAddressesCurrent = func() bool { return false } })
	require.True(t, former.Send(1, network.LaneUrgent, newMessage("from the former URL")))
	receiveValue(t, acceptor.messages)

	registeredConfig := newConfig(2, acceptor.address)
	registeredConfig.OnFault = func(err error) { t.Errorf("the registered process was told to exit: %v", err) }
	registered := startNode(t, openListener(t, "127.0.0.1:0"), registeredConfig)
	require.Eventually(t, func() bool {
		registered.Send(1, network.LaneUrgent, newMessage("from the registered URL"))
		return t.Failed() || acceptor.GetStatistics().DuplicateCount > 2
	}, time.Minute, time.Millisecond)
}

func TestNodeLearnsThatAPeerCannotReachIt(t *testing.T) {
	for _, isRefused := range []bool{false, true} {
		config := newConfig(2, porttest.ReserveAddresses(t, 1)[0])
		config.AreAddressesCurrent = func() bool { return isRefused }
		acceptor := startNode(t, openListener(t, "127.0.0.1:0"), config)
		node := startNode(t, openListener(t, "127.0.0.1:0"), newConfig(1, acceptor.address))
		require.Eventually(t, func() bool {
			node.Send(2, network.LaneUrgent, newMessage("request"))
			acceptor.Send(1, network.LaneUrgent, newMessage("reply"))
			return len(node.ListPeersWithoutRoute()) == 1
		}, testTimeout, pollInterval)
		require.Equal(t, isRefused, len(acceptor.messages) == 0)
	}
}
