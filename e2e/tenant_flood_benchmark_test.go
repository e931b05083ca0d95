package e2e

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/process/issuer/issuertest"
	"github.com/nivara-health/quorate/internal/verify/localcluster"
)

const (
	floodPartitionCount = 4
	floodMemberCount    = 4000
	// Provider 0 floods, and the others submit one claim in each otherClaimInterval together.
	floodProviderCount = 200
	otherClaimInterval = 2 * time.Millisecond
	floodPhaseDuration = 4 * time.Second
)

// floodBenchmark has an OIDC token for each provider.
type floodBenchmark struct {
	*localcluster.Cluster
	b          *testing.B
	tokens     []string
	httpClient *http.Client
	claimCount atomic.Int64
	// These count the answers to the flood.
	acceptedCount, refusedCount atomic.Int64
}

func formatFloodID(prefix string, index int) string {
	return fmt.Sprintf("r%02d/%s%d", index%floodPartitionCount, prefix, index)
}

// BenchmarkTenantFlood reports the latency of 199 tenants, over HTTP and without retries, while another client ignores
// every refusal. A flood without a tenant shows what the limits prevent. Run it with -benchtime 1x.
func BenchmarkTenantFlood(b *testing.B) {
	mock := issuertest.Start(b)
	cluster, err := localcluster.Start(b.Context(), localcluster.Options{
		Executable: executable, Directory: b.TempDir(), NodeCount: 3, ReplicaCount: 3, PartitionCount: floodPartitionCount, UseBulkCalls: true,
		ConfigureNode: func(node *config.Node) { node.Cluster.OIDC = mock.GetConfig() },
	})
	require.NoError(b, err)
	defer func() { cluster.KillAll(); require.NoError(b, cluster.Close()) }()
	f := &floodBenchmark{Cluster: cluster, b: b, httpClient: &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 1024}}}
	defer f.httpClient.CloseIdleConnections()
	f.createEntities(mock)
	for range 3 {
		f.measurePhase("no flood", func(context.Context) {})
		f.measurePhase("tenant, stream", func(ctx context.Context) { f.floodStreams(ctx, f.tokens[0]) })
		f.measurePhase("tenant, HTTP", f.floodHTTP)
		f.measurePhase("no tenant, stream", func(ctx context.Context) { f.floodStreams(ctx, cluster.GetClusterFile().Token) })
		// The payouts of that flood would otherwise load the next phase.
		require.NoError(b, f.waitForPayouts())
	}
}

func (f *floodBenchmark) createEntities(mock *issuertest.Issuer) {
	var submissions errgroup.Group
	submissions.SetLimit(256)
	submitSetup := func(name, format, id string) {
		submissions.Go(func() error {
			_, err := f.Client.Submit(f.b.Context(), client.Command{Module: "claims", Name: name, Request: fmt.Sprintf(format, id)})
			return err
		})
	}
	for index := range floodProviderCount {
		f.tokens = append(f.tokens, mock.IssueToken(formatFloodID("P", index), nil))
		submitSetup("register_provider", `{"provider_id":%q,"bank_account":"A1"}`, formatFloodID("P", index))
	}
	for index := range floodMemberCount {
		submitSetup("enroll_member", `{"member_id":%q,"deductible_cents":0,"coinsurance_percent":0,"out_of_pocket_max_cents":0,`+
			`"coverage_start":"2020-01-01","coverage_end":"2099-12-31"}`, formatFloodID("M", index))
	}
	require.NoError(f.b, submissions.Wait())
}

// formatClaim returns a new claim of a member on the provider's partition.
func (f *floodBenchmark) formatClaim(providerIndex int) string {
	number := int(f.claimCount.Add(1))
	return fmt.Sprintf(`{"claim_id":"C%d","member_id":%q,"provider_id":%q,"service_date":"2021-01-01","lines":[{"procedure_code":"TEST","billed_cents":700}]}`,
		number, formatFloodID("M", (number*floodPartitionCount+providerIndex)%floodMemberCount), formatFloodID("P", providerIndex))
}

// postClaim reports whether the claim has got a result.
func (f *floodBenchmark) postClaim(nodeIndex, providerIndex int) bool {
	url := f.Nodes[nodeIndex%len(f.Nodes)].URL + "/v1/commands/claims/submit_claim"
	request, _ := http.NewRequestWithContext(f.b.Context(), http.MethodPost, url, strings.NewReader(f.formatClaim(providerIndex))) // The URL is valid.
	request.Header = http.Header{"Authorization": {"Bearer " + f.tokens[providerIndex]}, "Idempotency-Key": {newCommandID(time.Now())}}
	response, err := f.httpClient.Do(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return strings.HasPrefix(string(body), `{"result":`)
}

func (f *floodBenchmark) countFloodAnswer(isAccepted bool) {
	if isAccepted {
		f.acceptedCount.Add(1)
	} else {
		f.refusedCount.Add(1)
	}
}

func (f *floodBenchmark) floodStreams(ctx context.Context, token string) {
	clientConfig := f.GetClusterFile().GetConfig()
	clientConfig.Token, clientConfig.DisableRetries = token, true
	flooder, err := client.New(clientConfig)
	require.NoError(f.b, err)
	defer flooder.Close()
	for ctx.Err() == nil {
		flooder.SubmitAsync(ctx, client.Command{Module: "claims", Name: "submit_claim", Request: f.formatClaim(0)}, func(_ *client.Result, err error) {
			if ctx.Err() == nil {
				f.countFloodAnswer(err == nil)
			}
		})
	}
}

func (f *floodBenchmark) floodHTTP(ctx context.Context) {
	var connections sync.WaitGroup
	for index := range 768 {
		connections.Go(func() {
			for ctx.Err() == nil {
				f.countFloodAnswer(f.postClaim(index, 0))
			}
		})
	}
	connections.Wait()
}

func (f *floodBenchmark) measurePhase(name string, runFlood func(context.Context)) {
	ctx, cancel := context.WithTimeout(f.b.Context(), floodPhaseDuration)
	defer cancel()
	var requests sync.WaitGroup
	var failedCount atomic.Int64
	requests.Go(func() { runFlood(ctx) })
	latencies, startTime := make([]time.Duration, floodPhaseDuration/otherClaimInterval), time.Now()
	for index := range latencies {
		time.Sleep(time.Until(startTime.Add(time.Duration(index) * otherClaimInterval)))
		sendTime := time.Now()
		requests.Go(func() {
			if !f.postClaim(index, 1+index%(floodProviderCount-1)) {
				failedCount.Add(1)
			}
			latencies[index] = time.Since(sendTime).Round(100 * time.Microsecond)
		})
	}
	requests.Wait()
	slices.Sort(latencies)
	seconds := int64(floodPhaseDuration.Seconds())
	fmt.Printf("%-17s others: p50 %v, p99 %v, %d of %d refused; flood: %d/s accepted, %d/s refused\n", name,
		latencies[len(latencies)/2], latencies[len(latencies)*99/100], failedCount.Load(), len(latencies),
		f.acceptedCount.Swap(0)/seconds, f.refusedCount.Swap(0)/seconds)
}

func (f *floodBenchmark) waitForPayouts() error {
	for ; ; time.Sleep(time.Second) {
		result, err := f.Client.Query(f.b.Context(), client.Query{Module: "claims", Name: "get_ledger", Request: `{"provider_id":"` + formatFloodID("P", 0) + `"}`})
		var ledger struct {
			IssuedCents  int64 `json:"payout_issued_cents"`
			SettledCents int64 `json:"payout_settled_cents"`
		}
		if err == nil {
			err = result.Decode(&ledger)
		}
		if err != nil || ledger.SettledCents == ledger.IssuedCents {
			return err
		}
	}
}
