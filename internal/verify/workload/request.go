package workload

import (
	"strconv"

	"github.com/nivara-health/quorate/internal/verify/workload/model"
)

// ModuleName is the module that the workload calls.
const ModuleName = "claims"

// EncodeRequest returns the handler and the JSON request of operation. It
// avoids encoding/json, which would take most of the load generator's time.
// No generated string needs escaping.
func (g *Generator) EncodeRequest(operation Operation) (handler string, request []byte) {
	const headerBytes, lineBytes = 160, 56
	switch operation.Kind {
	case KindEligibilityRead:
		request = g.appendEntityID(append(make([]byte, 0, headerBytes), `{"member_id":"`...), 'M', operation.MemberIndex)
		return "check_eligibility", append(appendServiceDate(request, operation), `"}`...)
	case KindLedgerRead:
		request = g.appendEntityID(append(make([]byte, 0, headerBytes), `{"provider_id":"`...), 'P', operation.ProviderIndex)
		return "get_ledger", append(request, `"}`...)
	case KindReversal:
		return "reverse_claim", append(g.appendClaimIDs(make([]byte, 0, headerBytes), operation), `"}`...)
	}
	lines := g.appendLines(make([]model.Line, 0, 16), operation)
	request = g.appendClaimIDs(make([]byte, 0, headerBytes+lineBytes*len(lines)), operation)
	request = append(appendServiceDate(request, operation), `","lines":[`...)
	for _, line := range lines {
		request = append(append(request, `{"procedure_code":"`...), line.ProcedureCode...)
		request = append(strconv.AppendInt(append(request, `","billed_cents":`...), line.BilledCents, 10), `},`...)
	}
	return "submit_claim", append(request[:len(request)-1], `]}`...)
}

func (g *Generator) appendClaimIDs(request []byte, operation Operation) []byte {
	request = strconv.AppendInt(append(request, `{"claim_id":"C`...), int64(operation.ClaimIndex), 10)
	request = g.appendEntityID(append(request, `","member_id":"`...), 'M', operation.MemberIndex)
	return g.appendEntityID(append(request, `","provider_id":"`...), 'P', operation.ProviderIndex)
}

func appendServiceDate(request []byte, operation Operation) []byte {
	return append(append(request, `","service_date":"`...), operation.ServiceDate...)
}
