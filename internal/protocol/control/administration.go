package control

import (
	"bytes"
	"errors"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/access"
	"github.com/nivara-health/quorate/internal/library/version"
	"github.com/nivara-health/quorate/internal/protocol/control/controlpb"
)

// administration is a proposed AdministrationRequest that somebody awaits.
type administration struct {
	encoded []byte
	respond func(*wire.Response)
}

// postRequest runs handle on the loop, unless too many requests are unanswered.
func (c *Control) postRequest(respond func(*wire.Response), handle func(respond func(*wire.Response))) {
	if c.unansweredCount.Add(1) > maxUnansweredCount {
		c.unansweredCount.Add(-1)
		respond(wire.NewErrorResponse(wire.Code_CODE_OVERLOADED, "%d requests are waiting for the control group", maxUnansweredCount))
		return
	}
	c.config.Loop.Post(func() {
		handle(func(response *wire.Response) {
			c.unansweredCount.Add(-1)
			respond(response)
		})
	})
}

func (c *Control) administer(request *wire.AdministrationRequest, respond func(*wire.Response)) {
	if !c.status.Leading || c.status.HandingOver {
		respond(wire.NewErrorResponse(wire.Code_CODE_NOT_LEADER, notLeaderMessage))
		return
	}
	if request.GetListActions() != nil || request.GetGetStatus() {
		c.config.Replica.ConfirmRead(func(isConfirmed bool) { respond(c.readAdministration(request, isConfirmed)) })
		return
	}
	switch operation := request.Operation.(type) {
	case *wire.AdministrationRequest_ProposeSpares:
		respond(c.proposeSpares(operation.ProposeSpares))
		return
	case *wire.AdministrationRequest_AddSpares:
		c.addSpares(operation.AddSpares, respond)
		return
	}
	if refusal := c.validateAdministration(request); refusal != nil {
		respond(refusal)
		return
	}
	encoded := wire.Marshal(request)
	isProposed := slices.ContainsFunc(c.administrations, func(waiting administration) bool { return bytes.Equal(waiting.encoded, encoded) })
	c.administrations = append(c.administrations, administration{encoded, respond})
	if !isProposed {
		c.propose(&controlpb.Entry{Change: &controlpb.Entry_Administration{Administration: encoded}})
	}
}

// raiseToMinProtocolVersion records the version that the partitions' leaders propose anyway.
func (c *Control) raiseToMinProtocolVersion() {
	if c.getProtocolVersion() >= c.config.MinProtocolVersion || len(c.administrations) > 0 {
		return
	}
	raise := &wire.AdministrationRequest_RaiseProtocolVersion{RaiseProtocolVersion: c.config.MinProtocolVersion}
	c.administer(&wire.AdministrationRequest{Operation: raise}, func(*wire.Response) {}) // Each entry and each change of status repeats it.
}

func (c *Control) validateAdministration(request *wire.AdministrationRequest) *wire.Response {
	switch operation := request.Operation.(type) {
	case *wire.AdministrationRequest_MergeCredentials:
		updates := operation.MergeCredentials.Credentials
		for _, update := range updates {
			if err := access.Validate(update); err != nil {
				return wire.NewErrorResponse(wire.Code_CODE_INVALID_REQUEST, "%v", err)
			}
		}
		if err := access.CheckCapacity(c.machine.catalog.Credentials, updates, c.config.Loop.GetUnixNanos()); err != nil {
			return wire.NewErrorResponse(wire.Code_CODE_TOO_LARGE, "%v", err)
		}
	case *wire.AdministrationRequest_RecordAction:
		if length := len(operation.RecordAction.Id); length != operationIDBytes {
			return wire.NewErrorResponse(wire.Code_CODE_INVALID_REQUEST, "action id has %d bytes, expected %d", length, operationIDBytes)
		}
	case *wire.AdministrationRequest_RaiseProtocolVersion:
		if !version.Supported.Contains(operation.RaiseProtocolVersion) {
			return wire.NewErrorResponse(wire.Code_CODE_INVALID_REQUEST, "protocol version is %d, but the control group's leader implements %s",
				operation.RaiseProtocolVersion, version.Supported)
		}
	default:
		return wire.NewErrorResponse(wire.Code_CODE_INVALID_REQUEST, "operation is not set")
	}
	return nil
}

func (c *Control) readAdministration(request *wire.AdministrationRequest, isConfirmed bool) *wire.Response {
	if !isConfirmed {
		return wire.NewErrorResponse(wire.Code_CODE_NOT_LEADER, notLeaderMessage)
	}
	if request.GetGetStatus() {
		status := &wire.PartitionStatus{Serving: true, Activations: listActivations(c.rollouts)}
		status.CurrentNonVoter = uint32(c.status.CurrentNonVoter)
		for _, id := range c.status.CurrentNodes {
			status.CurrentNodes = append(status.CurrentNodes, uint32(id))
		}
		return &wire.Response{Detail: &wire.Response_PartitionStatus{PartitionStatus: status}}
	}
	list, err := c.machine.listActions(request.GetListActions())
	if err != nil {
		return wire.NewErrorResponse(wire.Code_CODE_UNAVAILABLE, "the control group's leader cannot read its state")
	}
	return &wire.Response{Detail: &wire.Response_OperatorActions{OperatorActions: list}}
}

// answerAdministrations answers the requests that the last entry has applied.
func (c *Control) answerAdministrations() {
	applied := c.machine.appliedAdministration
	c.machine.appliedAdministration = nil
	c.administrations = slices.DeleteFunc(c.administrations, func(waiting administration) bool {
		isApplied := bytes.Equal(waiting.encoded, applied)
		if isApplied {
			waiting.respond(&wire.Response{})
		}
		return isApplied
	})
}

func (c *Control) abandonAdministrations() {
	for _, waiting := range c.administrations {
		waiting.respond(wire.NewErrorResponse(wire.Code_CODE_OUTCOME_UNKNOWN, "the control group's leader changed"))
	}
	c.administrations = nil
}

func (m *machine) applyAdministration(encoded []byte) error {
	request := &wire.AdministrationRequest{}
	if err := request.UnmarshalVT(encoded); err != nil {
		return err
	}
	switch operation := request.Operation.(type) {
	case *wire.AdministrationRequest_MergeCredentials:
		m.catalog.Credentials, _ = access.Merge(m.catalog.Credentials, operation.MergeCredentials.Credentials)
	case *wire.AdministrationRequest_RecordAction:
		m.storeAction(operation.RecordAction)
	case *wire.AdministrationRequest_RaiseProtocolVersion:
		m.catalog.ProtocolVersion = max(m.catalog.ProtocolVersion, operation.RaiseProtocolVersion)
	default:
		return errors.New("unknown administration request")
	}
	m.appliedAdministration = encoded
	return m.checkProtocolVersion()
}

// checkProtocolVersion stops a replica before it applies an entry of a version that its build does not implement.
func (m *machine) checkProtocolVersion() error {
	if m.catalog.ProtocolVersion == 0 {
		return nil
	}
	return version.CheckSupported(m.catalog.ProtocolVersion)
}
