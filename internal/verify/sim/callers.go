package sim

// Every command and query has a caller, as behind a server. It follows from the request, so it takes no random draw.

import (
	"bytes"
	"fmt"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/library/version"
)

const (
	serviceCount = 3
	// Every tenantClaimInterval-th claim is its provider's own, and another tenant repeats every intrudedClaimInterval-th.
	tenantClaimInterval   = 2
	intrudedClaimInterval = 5
)

var intruder = wire.NewCaller("intruder", "another provider", []string{"submit", "read"})

func makeServiceCaller(commandID []byte) wire.Caller {
	number := 0
	if len(commandID) > 0 {
		number = int(commandID[len(commandID)-1]) % serviceCount
	}
	return wire.NewCaller(fmt.Sprint("service-", number), "", []string{"submit", "read"})
}

// authenticateRequest returns a copy of request with a caller, if it is a command or query.
func authenticateRequest(request *wire.Request) *wire.Request {
	request = request.CloneVT()
	if len(request.Caller) == 0 && (request.GetCommand() != nil || request.GetQuery() != nil) {
		request.Caller = makeServiceCaller(request.GetCommand().GetId())
	}
	return request
}

func (s *simulation) logsEveryCaller() bool {
	return version.Callers.AppliesAt(s.upgradePlan.initialVersion)
}

// getClaimCaller returns the caller of every attempt of c.
func (s *simulation) getClaimCaller(c *claim) wire.Caller {
	if s.logsEveryCaller() && c.index%tenantClaimInterval == 0 {
		return wire.NewCaller("clinic", c.member.getProviderID(), []string{"submit"})
	}
	return makeServiceCaller(c.command.Id)
}

// sendIntrusion repeats an attempt of c with the token of another tenant. It must learn nothing.
func (w *workload) sendIntrusion(target *machine, c *claim) {
	if c.index%intrudedClaimInterval != 0 || target.node == nil || target.isPaused || !version.Callers.AppliesAt(w.minProtocolVersion) {
		return
	}
	request := wrapCommand(c.command.CloneVT())
	request.Caller = intruder
	target.deliverInput(func() {
		target.node.Handle(request, func(response *wire.Response) {
			w.require(response.Code != wire.Code_CODE_OK && response.Code != wire.Code_CODE_ID_CONFLICT,
				"another tenant's copy of claim %d got the code %s, expected a refusal", c.index, response.Code)
		})
	})
}

// verifyCaller checks the caller in a leaf. c is nil unless the leaf is that of a claim, and earlier has the partition's preceding leaves.
func (v *verifier) verifyCaller(leaf *audit.Leaf, c *claim, earlier []*audit.Leaf) {
	var expected wire.Caller
	switch isRun := leaf.Kind == audit.KindCommand || leaf.Kind == audit.KindDecision; {
	case leaf.Kind == audit.KindOperation && len(leaf.Caller) > 0:
		expected = wire.LostPaymentCaller
	case isRun && c != nil:
		expected = v.getClaimCaller(c)
	case isRun && v.jobs.isTenantLeaf(leaf):
		return // verifyJobs checks the tenant of each run.
	case isRun && !state.IsSent(leaf.CommandID[:]):
		expected = makeServiceCaller(leaf.CommandID[:])
	case isRun || leaf.Kind == audit.KindEffectResult:
		// Only the leaf of an intent tells what has been inherited. A participant's has no caller.
		if leaf.Kind == audit.KindEffectResult {
			if cause := earlier[audit.ResultID(leaf.CommandID).GetIntentLeafIndex()]; len(cause.Caller) > 0 {
				expected = cause.Caller
				break
			}
		}
		v.require(!bytes.Equal(leaf.Caller, intruder) && string(leaf.Caller.GetSubject()) != billingSubject,
			"leaf %d of partition %d has inherited a refused caller, or that of a job outside its module", len(earlier), leaf.Partition)
		return
	}
	v.require(bytes.Equal(leaf.Caller, expected) || len(leaf.Caller) == 0 && !v.logsEveryCaller(),
		"leaf %d of partition %d, of kind %s, names the caller %q, expected %q", len(earlier), leaf.Partition, leaf.Kind, leaf.Caller, expected)
}
