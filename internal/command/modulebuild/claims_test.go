package modulebuild

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/schema"
	"github.com/nivara-health/quorate/internal/process/sandbox"
)

// memoryHost is an execution.Host that records which rows a handler reads.
type memoryHost struct {
	rows     map[string][]byte
	readRows []string
	payloads [][]byte
	// isFrozen discards writes, so that a benchmark can repeat one command.
	isFrozen bool
}

func formatRowAddress(entity, table, key []byte) string {
	return string(entity) + " " + string(table) + " " + string(key)
}

func (h *memoryHost) Get(entity, table, key []byte) ([]byte, bool, error) {
	if !h.isFrozen {
		h.readRows = append(h.readRows, formatRowAddress(entity, table, key))
	}
	value, found := h.rows[formatRowAddress(entity, table, key)]
	return value, found, nil
}

func (h *memoryHost) Scan(entity, table, start, end []byte, limit int) (rows []execution.Row, err error) {
	for _, address := range slices.Sorted(maps.Keys(h.rows)) {
		key, isInTable := strings.CutPrefix(address, formatRowAddress(entity, table, nil))
		if isInTable && key >= string(start) && (len(end) == 0 || key < string(end)) && len(rows) < limit {
			rows = append(rows, execution.Row{Key: key, Value: h.rows[address]})
		}
	}
	return rows, nil
}

func (h *memoryHost) Put(entity, table, key, value []byte) error {
	if !h.isFrozen {
		h.rows[formatRowAddress(entity, table, key)] = slices.Clone(value)
	}
	return nil
}

func (h *memoryHost) Delete(entity, table, key []byte) error {
	delete(h.rows, formatRowAddress(entity, table, key))
	return nil
}

func (h *memoryHost) Emit(_, _, _, payload []byte) error {
	if !h.isFrozen {
		h.payloads = append(h.payloads, slices.Clone(payload))
	}
	return nil
}

// claimsFixture runs the claims module in the sandbox, with one member and one provider.
type claimsFixture struct {
	memoryHost
	t       testing.TB
	module  *schema.Module
	program execution.Program
}

func newClaimsFixture(t testing.TB) *claimsFixture {
	artifact, err := Build(t.Context(), "../../../examples/claims")
	require.NoError(t, err)
	manifest := &wire.Manifest{}
	require.NoError(t, manifest.UnmarshalVT(artifact.Manifest))
	fixture := &claimsFixture{t: t, memoryHost: memoryHost{rows: map[string][]byte{}}}
	fixture.module, err = schema.Compile(manifest)
	require.NoError(t, err)
	loader := sandbox.NewLoader(sandbox.Options{})
	t.Cleanup(func() { loader.Close() })
	fixture.program, err = loader.Load(execution.ComputeCodeHash(artifact), func() (*wire.Artifact, error) { return artifact, nil })
	require.NoError(t, err)

	fixture.callJSON("enroll_member", `{"member_id": "r05/M17", "deductible_cents": 5000, "coinsurance_percent": 20,
		"out_of_pocket_max_cents": 500000, "coverage_start": "2027-01-01", "coverage_end": "2028-12-31"}`)
	fixture.callJSON("register_provider", `{"provider_id": "r05/P3", "bank_account": "021000021-123456789"}`)
	return fixture
}

func (f *claimsFixture) buildInvocation(name, request string) *execution.Invocation {
	handler := f.module.GetHandler(name)
	encoded, err := schema.EncodeJSON(handler.Request, []byte(request))
	require.NoError(f.t, err)
	return &execution.Invocation{HandlerIndex: handler.Index, Request: encoded, UnixNanos: 1_850_000_000e9}
}

func (f *claimsFixture) buildCallback(payload []byte) *execution.Invocation {
	return &execution.Invocation{
		HandlerIndex: f.module.GetHandler(f.module.GetEffect("payout").Callback).Index,
		Request:      wire.Marshal(&wire.CallbackRequest{Payload: payload, Key: "key", Applied: true, EntityId: "r05/P3"}),
	}
}

// callJSON returns the result as JSON, or the rejection's code. It requires that every row read was declared.
func (f *claimsFixture) callJSON(name, request string) string {
	handler, invocation := f.module.GetHandler(name), f.buildInvocation(name, request)
	accesses, err := handler.Resolve(invocation.Request)
	require.NoError(f.t, err)
	f.readRows = nil
	outcome, err := f.program.Invoke(invocation, f)
	require.NoError(f.t, err)
	for _, address := range f.readRows {
		require.True(f.t, strings.HasPrefix(address, accesses[len(accesses)-1].Entity+" ") ||
			slices.ContainsFunc(accesses[0].RowKeys, func(rowKey []byte) bool {
				return address == strings.Replace(string(rowKey[1:]), "\x00", " ", 2)
			}), "%s reads the undeclared row %q", name, address)
	}
	if outcome.Rejection != nil {
		return outcome.Rejection.Code
	}
	result, err := schema.DecodeToJSON(handler.Result, outcome.Result)
	require.NoError(f.t, err)
	return string(result)
}

func formatClaim(claimID string, lineCount int) string {
	lines := slices.Repeat([]string{`{"procedure_code": "99213", "billed_cents": 12000}`}, lineCount)
	return fmt.Sprintf(`{"claim_id": %q, "member_id": "r05/M17", "provider_id": "r05/P3", "service_date": "2027-03-15", "lines": [%s]}`,
		claimID, strings.Join(lines, ","))
}

func TestClaimsInSandbox(t *testing.T) {
	fixture := newClaimsFixture(t)
	const amounts = `"allowed_cents": 18400, "deductible_cents": 5000, "coinsurance_cents": 2680, "plan_paid_cents": 10720,
		"adjustments": [{"code": "CO-45", "amount_cents": 5600}, {"code": "PR-1", "amount_cents": 5000}, {"code": "PR-2", "amount_cents": 2680}]`
	require.JSONEq(t, "{"+amounts+"}", fixture.callJSON("submit_claim", formatClaim("C1", 2)))
	require.Equal(t, "duplicate_claim", fixture.callJSON("submit_claim", formatClaim("C1", 2)))
	require.Equal(t, "duplicate_claim", fixture.callJSON("submit_claim", formatClaim("c1", 2)))
	require.Equal(t, "invalid_claim", fixture.callJSON("submit_claim", formatClaim("", 2)))
	require.Equal(t, "invalid_claim", fixture.callJSON("submit_claim", formatClaim("C2", 0)))
	require.Equal(t, "invalid_claim", fixture.callJSON("submit_claim", formatClaim("C2", 15000)))

	payload, err := schema.DecodeToJSON(fixture.module.GetEffect("payout").Payload, fixture.payloads[0])
	require.NoError(t, err)
	require.JSONEq(t, `{"claim_id": "C1", "member_id": "r05/M17", "provider_id": "r05/P3",
		"bank_account": "021000021-123456789", "amount_cents": 10720}`, string(payload))
	outcome, err := fixture.program.Invoke(fixture.buildCallback(fixture.payloads[0]), fixture)
	require.NoError(t, err)
	require.Nil(t, outcome.Rejection)

	require.JSONEq(t, "{"+amounts+"}", fixture.callJSON("reverse_claim", `{"claim_id": "C1", "member_id": "r05/M17", "provider_id": "r05/P3"}`))
	require.JSONEq(t, `{"status": "reversed", `+amounts+"}", fixture.callJSON("get_claim", `{"claim_id": "C1", "member_id": "r05/M17"}`))
	require.JSONEq(t, `{"claim_count": 0, "payable_cents": 0, "payout_issued_cents": 10720, "payout_settled_cents": 10720,
		"payout_failed_cents": 0, "overpayment_cents": 10720}`, fixture.callJSON("get_ledger", `{"provider_id": "r05/P3"}`))
	require.JSONEq(t, `{"next_cursor": "", "claims": [{"claim_id": "C1", "member_id": "r05/M17", "status": "reversed",
		"plan_paid_cents": 10720, "payout_cents": 10720, "payout_status": "settled"}]}`, fixture.callJSON("list_claims", `{"provider_id": "r05/P3"}`))
	require.Contains(t, fixture.callJSON("submit_claim", formatClaim("C2", 999)), `"allowed_cents":9190800`)

	// A full page of long IDs exceeds the guest's arena.
	for index := range 1001 {
		fixture.callJSON("submit_claim", formatClaim(fmt.Sprintf("%0200d", index), 1))
	}
	require.Equal(t, 1000, strings.Count(fixture.callJSON("list_claims", `{"provider_id": "r05/P3", "limit": 1000}`), "claim_id"))
}

// TestUnusualRowsInSandbox covers the rows that the sandbox's decoder does not complete in its first attempt.
func TestUnusualRowsInSandbox(t *testing.T) {
	const memberAddress, providerAddress = "member:r05/M17 member ", "provider:r05/P3 provider "
	fixture := newClaimsFixture(t)
	// The second unknown field exceeds the guest's arena.
	for index, length := range []int{3, 100_000} {
		unknown := protowire.AppendBytes(protowire.AppendTag(nil, protowire.Number(100+index), protowire.BytesType), make([]byte, length))
		fixture.rows[providerAddress] = append(fixture.rows[providerAddress], unknown...)
		require.Contains(t, fixture.callJSON("submit_claim", formatClaim(fmt.Sprint("C", index), 1)), `"allowed_cents":9200`)
		require.True(t, bytes.HasSuffix(fixture.rows[providerAddress], unknown))
	}
	require.Contains(t, fixture.callJSON("get_ledger", `{"provider_id": "r05/P3"}`), `"claim_count":2`)

	// These accumulators of the year 1 exceed their pool.
	accumulators := bytes.Repeat([]byte("\x3a\x02\x08\x02"), 50)
	// Fields 8 and 9, the generation and the upper-case mask, follow the accumulators.
	laterFields := []byte("\x40\x04\x48\x01")
	fixture.rows[memberAddress] = slices.Concat(bytes.TrimSuffix(fixture.rows[memberAddress], laterFields), accumulators, laterFields)
	require.Contains(t, fixture.callJSON("submit_claim", formatClaim("C2", 1)), `"deductible_cents":0`)
	require.True(t, bytes.HasSuffix(fixture.rows[memberAddress], slices.Concat(accumulators, laterFields)))

	fixture.rows[memberAddress] = append(bytes.TrimSuffix(fixture.rows[memberAddress], laterFields), "\x3a\x05"...)
	require.Equal(t, execution.RejectionHandlerError, fixture.callJSON("submit_claim", formatClaim("C3", 1)))
}

// BenchmarkClaimsInSandbox includes metering, host calls and the memory reset.
func BenchmarkClaimsInSandbox(b *testing.B) {
	fixture := newClaimsFixture(b)
	fixture.callJSON("submit_claim", formatClaim("C-000000001", 5))
	fixture.isFrozen = true
	for _, benchmark := range []struct {
		name       string
		invocation *execution.Invocation
	}{
		{"submit_claim_1_line", fixture.buildInvocation("submit_claim", formatClaim("C-000000002", 1))},
		{"submit_claim_5_lines", fixture.buildInvocation("submit_claim", formatClaim("C-000000002", 5))},
		{"submit_claim_999_lines", fixture.buildInvocation("submit_claim", formatClaim("C-000000002", 999))},
		{"record_payout_result", fixture.buildCallback(fixture.payloads[0])},
		{"get_ledger", fixture.buildInvocation("get_ledger", `{"provider_id": "r05/P3"}`)},
	} {
		b.Run(benchmark.name, func(b *testing.B) {
			for b.Loop() {
				if outcome, err := fixture.program.Invoke(benchmark.invocation, fixture); err != nil || outcome.Rejection != nil {
					b.Fatal(err, outcome.Rejection)
				}
			}
		})
	}
}
