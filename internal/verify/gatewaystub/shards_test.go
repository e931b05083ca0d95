package gatewaystub_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/verify/gatewaystub"
	"github.com/nivara-health/quorate/internal/verify/gatewaystub/stubtest"
	"github.com/nivara-health/quorate/internal/verify/localcluster"
)

const shardCount = 3

func startShards(t *testing.T) (stubs []testStub, options []gatewaystub.Options) {
	reservation, err := localcluster.ReservePorts(shardCount)
	require.NoError(t, err)
	t.Cleanup(reservation.Release)
	var urls []string
	for index := range shardCount {
		urls = append(urls, fmt.Sprintf("http://127.0.0.1:%d", reservation.BasePort+index))
	}
	for index := range urls {
		options = append(options, gatewaystub.Options{
			Address: strings.TrimPrefix(urls[index], "http://"), DataDirectory: t.TempDir(), ShardURLs: urls, ShardIndex: index,
		})
		stubs = append(stubs, testStub{stubtest.StartWithOptions(t, options[index]), t})
	}
	return stubs, options
}

// sendBulkPayouts sends the keys k0 to k(keyCount-1), and returns the answer.
func (s testStub) sendBulkPayouts(keyCount int) string {
	var lines strings.Builder
	for index := range keyCount {
		fmt.Fprintf(&lines, `{"idempotency_key":"k%d","not_after":"2999-01-01T00:00:00Z","body":%s}`+"\n", index, payoutBody)
	}
	_, answer := s.sendRequest(http.MethodPost, gatewaystub.BulkPath, lines.String(), http.Header{})
	return answer
}

func (s testStub) countOutcomes(filter string) (map[gatewaystub.Outcome]int, error) {
	counts := map[gatewaystub.Outcome]int{}
	source := gatewaystub.AddLineFilter(s.URL+gatewaystub.CallLogURLPath, filter)
	return counts, gatewaystub.ReadCallLog(source, func(call *gatewaystub.Call) error {
		counts[call.Outcome]++
		return nil
	})
}

func TestKeyPaysOnceThroughAnyShard(t *testing.T) {
	const keyCount = 30
	stubs, _ := startShards(t)
	for _, stub := range stubs {
		require.Equal(t, keyCount, strings.Count(stub.sendBulkPayouts(keyCount), `"http_status":200`))
		require.Equal(t, http.StatusOK, stub.sendPayout("k7", payoutBody))
		require.Equal(t, http.StatusUnprocessableEntity, stub.sendPayout("k7", `{}`))
		stub.requireLookup("k8", http.StatusOK, `"status":"applied","body":`+payoutBody)
	}
	for _, stub := range stubs {
		require.Contains(t, stub.readOutcomes(), "applied")
		counts, err := stub.countOutcomes("")
		require.NoError(t, err)
		require.Equal(t, map[gatewaystub.Outcome]int{"applied": keyCount, "replayed": 63, "mismatch": 3, "found": 3}, counts)
		counts, err = stub.countOutcomes(`"k7"`)
		require.NoError(t, err)
		require.Equal(t, map[gatewaystub.Outcome]int{"applied": 1, "replayed": 5, "mismatch": 3}, counts)
	}
}

func TestStoppedShardGivesNoAnswerAndFailsTheDownload(t *testing.T) {
	const keyCount = 30
	stubs, options := startShards(t)
	stubs[2].Stop()
	answeredCount := strings.Count(stubs[0].sendBulkPayouts(keyCount), "\n")
	require.Positive(t, answeredCount)
	require.Less(t, answeredCount, keyCount)
	_, err := stubs[0].countOutcomes("")
	require.Error(t, err)

	stubtest.StartWithOptions(t, options[2])
	require.Equal(t, answeredCount, strings.Count(stubs[1].sendBulkPayouts(keyCount), `"replayed":true`))
	counts, err := stubs[0].countOutcomes("")
	require.NoError(t, err)
	require.Equal(t, keyCount, counts["applied"])
}

func TestShardRefusesAnotherIndex(t *testing.T) {
	stubs, options := startShards(t)
	stubs[0].sendBulkPayouts(30)
	stubs[2].Stop()
	options[2].ShardIndex = 1
	require.ErrorContains(t, gatewaystub.Run(t.Context(), options[2]), "its shard is 2/3, expected 1/3")

	options[2].DataDirectory = t.TempDir()
	misconfigured := testStub{stubtest.StartWithOptions(t, options[2]), t}
	stubs[0].sendBulkPayouts(30)
	require.Empty(t, misconfigured.readOutcomes())

	options[2].ShardIndex = shardCount
	require.ErrorContains(t, gatewaystub.Run(t.Context(), options[2]), "the shard index is 3, expected 0 to 2")
}

func TestListingCoversAllShards(t *testing.T) {
	const keyCount = 4000
	stubs, _ := startShards(t)
	stubs[0].sendBulkPayouts(keyCount)
	query := url.Values{"since": {"2020-01-01T00:00:00Z"}, "until": {time.Now().Format(time.RFC3339Nano)}}
	keys := map[string]bool{}
	for !query.Has("cursor") || query.Get("cursor") != "" {
		var page struct {
			PaymentCount int              `json:"payment_count"`
			NextCursor   string           `json:"next_cursor"`
			Payments     []map[string]any `json:"payments"`
		}
		_, body := stubs[1].sendRequest(http.MethodGet, gatewaystub.PaymentsPath+"?"+query.Encode(), "", http.Header{})
		require.NoError(t, json.Unmarshal([]byte(body), &page))
		require.Equal(t, keyCount, page.PaymentCount)
		for _, payment := range page.Payments {
			key := fmt.Sprint(payment["idempotency_key"])
			require.False(t, keys[key], key)
			keys[key] = true
		}
		query.Set("cursor", page.NextCursor)
	}
	require.Len(t, keys, keyCount)
}
