package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/process/server/servertest"
)

func TestPendingListHasEveryPageWhileAnOutcomeIsAwaited(t *testing.T) {
	const intentCount = 3
	for _, awaitedPageCount := range []uint64{intentCount, intentCount + 1} {
		cluster := servertest.StartCluster(t, 1)
		cluster.Nodes[0].Intercept(func(request *wire.Request, respond func(*wire.Response)) {
			sequence := request.GetListEffects().GetFirstSequence()
			list := &wire.EffectList{AwaitsOutcome: sequence < awaitedPageCount}
			if sequence < intentCount {
				list.Intents = []*wire.Intent{{Sequence: sequence}}
			}
			respond(&wire.Response{Detail: &wire.Response_Effects{Effects: list}})
		})
		connection, err := client.New(client.Config{URLs: cluster.GetURLs(), Token: servertest.Token})
		require.NoError(t, err)
		t.Cleanup(connection.Close)
		selection := &outboxSelection{client: connection, partitions: []client.PartitionStatus{{}}, gateways: []string{"bank"}}
		var failures []error
		listedCount := 0
		for _, err := range selection.iterateIntents(t.Context(), true) {
			if err == nil {
				listedCount++
			} else {
				require.ErrorIs(t, err, client.ErrOutcomeAwaited)
				failures = append(failures, err)
			}
		}
		require.Equal(t, intentCount, listedCount)
		require.Len(t, failures, int(awaitedPageCount-intentCount))
	}
}
