package sim

import (
	"time"

	"github.com/nivara-health/quorate/internal/protocol/executor"
	"github.com/nivara-health/quorate/internal/protocol/executor/simgateway"
)

// gatewayClient takes the role of package httpgateway for one machine, and checks each send as it leaves.
type gatewayClient struct {
	simgateway.ScopedClient
	machine *machine
}

func (m *machine) createGatewayClient() executor.Client {
	client := simgateway.ScopedClient{Gateway: m.simulation.gateway, CredentialIndex: &m.credentialIndex}
	if !m.simulation.hasProcedures {
		return client
	}
	return gatewayClient{client, m}
}

// StartCall implements executor.Client.
func (c gatewayClient) StartCall(call executor.Call, done func(executor.Reply)) {
	m, s := c.machine, c.machine.simulation
	if call.IsSendLeaseExpired(s.GetUnixNanos() + int64(m.clockError+m.clockStep)) {
		s.Schedule(0, func() { done(executor.Reply{NotSent: true, Err: executor.ErrSendLeaseExpired}) })
		return
	}
	s.require(call.IsLookup || !s.operator.areEffectsPaused, "P3: node %s sent an intent while effects were paused", m.id)
	if s.workload.verifyCallTrace(call); !call.IsLookup {
		s.outputs.recordSend(call)
	}
	if status := s.nemesis.forcedSendStatus; status != 0 && !call.IsLookup {
		s.Schedule(time.Millisecond, func() { done(executor.Reply{Status: status}) })
		return
	}
	c.ScopedClient.StartCall(call, done)
}
