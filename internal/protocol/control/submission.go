package control

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/library/schema"
	"github.com/nivara-health/quorate/internal/protocol/control/controlpb"
)

const (
	// MaxCatalogBytes bounds the manifests of all versions of all modules together.
	MaxCatalogBytes = 16 << 20

	clockCheckInterval = 100 * time.Millisecond
	maxSubmissionCount = 8
	// maxWaiterCount bounds the repeats of one operation that wait for its outcome.
	maxWaiterCount         = 16
	maxUnansweredCount     = 2 * maxSubmissionCount * maxWaiterCount
	operationIDBytes       = 16
	unreadableStateMessage = "the control group's leader cannot read its state"
	notLeaderMessage       = "this node does not lead the control group"
)

var (
	deploymentProposedStep = probe.NewStep("control.deployment_proposed")
	requestRepeatedStep    = probe.NewStep("control.request_repeated")
)

type phase int

const (
	phaseVerifying phase = iota
	// phaseVerified lasts while another deployment of the module is pending, or the clock is untrusted.
	phaseVerified
	phaseProposed
	phaseCommitted
)

// submission is the leader's memory of one operation whose outcome somebody awaits.
type submission struct {
	request     *wire.DeployRequest
	requestHash [sha256.Size]byte
	phase       phase
	version     *wire.ModuleVersion
	// sessionToken covers the activations. It is empty if the request has arrived after them.
	sessionToken []byte
	// waiters is empty once the submission is answered.
	waiters []func(*wire.Response)
}

func (s *submission) respond(code wire.Code, message string) {
	for _, respond := range s.waiters {
		response := &wire.Response{Code: code, Message: message}
		if code == wire.Code_CODE_OK {
			response.CodeHash, response.SessionToken = s.version.CodeHash, s.sessionToken
		}
		respond(response)
	}
	s.waiters = nil
}

// Handle implements group.Service.
func (c *Control) Handle(request *wire.Request, respond func(*wire.Response)) {
	if administration := request.GetAdministration(); administration != nil {
		c.postRequest(respond, func(respond func(*wire.Response)) { c.administer(administration, c.addCatalogPosition(respond)) })
		return
	}
	if change := request.GetChangeNode(); change != nil {
		c.postRequest(respond, func(respond func(*wire.Response)) { c.queueNodeChange(change, respond) })
		return
	}
	deploy := request.GetDeploy()
	if refusal := validateDeployRequest(deploy); refusal != nil {
		respond(refusal)
		return
	}
	if c.unansweredCount.Add(1) > maxUnansweredCount {
		c.unansweredCount.Add(-1)
		respond(wire.NewErrorResponse(wire.Code_CODE_OVERLOADED, "%d deployment requests are waiting", maxUnansweredCount))
		return
	}
	c.config.Loop.Post(func() {
		c.submit(deploy, func(response *wire.Response) {
			c.unansweredCount.Add(-1)
			respond(response)
		})
	})
}

// addCatalogPosition lets the node that asks for the status tell whether its own catalog is current.
func (c *Control) addCatalogPosition(respond func(*wire.Response)) func(*wire.Response) {
	return func(response *wire.Response) {
		if response.GetPartitionStatus() != nil {
			response.CatalogEpoch, response.CatalogLogIndex = c.machine.catalog.Epoch, c.machine.catalog.LogIndex
		}
		respond(response)
	}
}

func validateDeployRequest(request *wire.DeployRequest) *wire.Response {
	switch {
	case request == nil:
		return wire.NewErrorResponse(wire.Code_CODE_INVALID_REQUEST, "the control group accepts only deployments")
	case len(request.OperationId) != operationIDBytes:
		return wire.NewErrorResponse(wire.Code_CODE_INVALID_REQUEST, "operation_id has %d bytes, expected %d", len(request.OperationId), operationIDBytes)
	case len(request.CompressedArtifact) == 0 && len(request.CodeHash) == 0:
		return wire.NewErrorResponse(wire.Code_CODE_INVALID_REQUEST, "compressed_artifact is empty")
	case len(request.CompressedArtifact) > execution.MaxCompressedArtifactBytes:
		return wire.NewErrorResponse(wire.Code_CODE_TOO_LARGE, "compressed_artifact has %d bytes, limit %d",
			len(request.CompressedArtifact), execution.MaxCompressedArtifactBytes)
	}
	return nil
}

func (c *Control) submit(request *wire.DeployRequest, respond func(*wire.Response)) {
	if !c.status.Leading {
		respond(wire.NewErrorResponse(wire.Code_CODE_NOT_LEADER, notLeaderMessage))
		return
	}
	if len(request.CodeHash) > 0 {
		request = &wire.DeployRequest{OperationId: request.OperationId, CompressedArtifact: c.config.Store.Get(getArtifactKey(request.CodeHash))}
		if c.config.Store.Err() != nil {
			respond(wire.NewErrorResponse(wire.Code_CODE_OUTCOME_UNKNOWN, unreadableStateMessage))
			return
		} else if request.CompressedArtifact == nil {
			respond(wire.NewErrorResponse(wire.Code_CODE_NOT_FOUND, "no version with that code hash has been deployed"))
			return
		}
	}
	requestHash := sha256.Sum256(request.CompressedArtifact)
	for _, existing := range c.submissions {
		if bytes.Equal(existing.request.OperationId, request.OperationId) {
			existing.addWaiter(requestHash, respond)
			return
		}
	}
	if len(c.submissions) >= maxSubmissionCount {
		respond(wire.NewErrorResponse(wire.Code_CODE_OVERLOADED, "%d deployments are in progress", maxSubmissionCount))
		return
	}
	added := &submission{request: request, requestHash: requestHash, waiters: []func(*wire.Response){respond}}
	c.submissions = append(c.submissions, added)
	c.advanceSubmissions()
	if added.phase == phaseCommitted {
		requestRepeatedStep.Record()
	} else if len(added.waiters) > 0 {
		c.startVerification(added)
	}
}

const conflictMessage = "operation_id was used with a different artifact"

func (s *submission) addWaiter(requestHash [sha256.Size]byte, respond func(*wire.Response)) {
	if requestHash != s.requestHash {
		respond(wire.NewErrorResponse(wire.Code_CODE_ID_CONFLICT, conflictMessage))
		return
	}
	requestRepeatedStep.Record()
	if len(s.waiters) == maxWaiterCount {
		s.waiters[0](wire.NewErrorResponse(wire.Code_CODE_OUTCOME_UNKNOWN, "the deployment is still in progress"))
		s.waiters = s.waiters[1:]
	}
	s.waiters = append(s.waiters, respond)
}

func (c *Control) startVerification(s *submission) {
	compressed := s.request.CompressedArtifact
	c.config.VerifyLoop.Post(func() {
		version, err := c.verify(compressed)
		c.config.Loop.Post(func() {
			if s.phase != phaseVerifying {
				return
			}
			s.phase, s.version = phaseVerified, version
			if err != nil {
				s.respond(wire.Code_CODE_INVALID_REQUEST, err.Error())
			}
			c.advance()
		})
	})
}

// verify runs on the verify loop, and reads no state.
func (c *Control) verify(compressed []byte) (*wire.ModuleVersion, error) {
	artifact, err := execution.DecompressArtifact(compressed)
	if err != nil {
		return nil, err
	}
	manifest, err := schema.DecodeManifest(artifact.Manifest)
	if err != nil {
		return nil, err
	}
	if _, err := schema.Compile(manifest); err != nil {
		return nil, fmt.Errorf("invalid manifest: %w", err)
	}
	for _, effect := range manifest.Effects {
		if !slices.ContainsFunc(c.config.Cluster.Gateways, func(gateway config.Gateway) bool { return gateway.Name == effect.Gateway }) {
			return nil, fmt.Errorf("effect %s names gateway %q, which the cluster does not configure", effect.Name, effect.Gateway)
		}
	}
	if err := c.config.VerifyArtifact(artifact); err != nil {
		return nil, fmt.Errorf("verify artifact: %w", err)
	}
	codeHash := execution.ComputeCodeHash(artifact)
	return &wire.ModuleVersion{CodeHash: codeHash[:], Manifest: manifest}, nil
}

// advanceSubmissions keeps at most one proposal in flight, so that each is
// checked against the state to which it will be applied.
func (c *Control) advanceSubmissions() {
	canPropose := !c.status.HandingOver
	for _, s := range c.submissions {
		c.matchWithLog(s)
		canPropose = canPropose && s.phase != phaseProposed
	}
	for _, s := range c.submissions {
		if canPropose && s.phase == phaseVerified && len(s.waiters) > 0 && !c.machine.isModulePending(s.version.Manifest.Module) {
			c.proposeDeployment(s)
			canPropose = s.phase != phaseProposed
		}
	}
	c.submissions = slices.DeleteFunc(c.submissions, func(s *submission) bool { return len(s.waiters) == 0 })
}

func (c *Control) matchWithLog(s *submission) {
	operation, err := c.machine.readOperation(s.request.OperationId)
	switch {
	case err != nil:
		s.respond(wire.Code_CODE_OUTCOME_UNKNOWN, unreadableStateMessage)
	case operation == nil:
	case !bytes.Equal(operation.RequestHash, s.requestHash[:]):
		s.respond(wire.Code_CODE_ID_CONFLICT, conflictMessage)
	default:
		s.phase, s.version = phaseCommitted, &wire.ModuleVersion{CodeHash: operation.CodeHash}
		if c.machine.findPendingIndex(s.request.OperationId) < 0 {
			s.respond(wire.Code_CODE_OK, "")
		}
	}
}

// predictCatalog returns the modules as they will be once every pending deployment has completed.
func (m *machine) predictCatalog() *wire.Catalog {
	predicted := &wire.Catalog{Modules: slices.Clone(m.catalog.Modules)}
	for _, pending := range m.state.Pending {
		module := m.findModule(pending.Module)
		predicted.Modules[slices.Index(m.catalog.Modules, module)] = &wire.CatalogModule{
			Name: module.Name, Versions: module.Versions, ActiveCodeHash: pending.CodeHash,
		}
	}
	return predicted
}

func (c *Control) getProtocolVersion() uint32 {
	return max(c.config.Cluster.ProtocolVersion, c.machine.catalog.ProtocolVersion)
}

func (c *Control) proposeDeployment(s *submission) {
	catalog, manifest := c.machine.catalog, s.version.Manifest
	checkManifest, isRollback := schema.CheckCompatibility, hasVersion(c.machine.findModule(manifest.Module), s.version.CodeHash)
	if isRollback {
		checkManifest = schema.CheckRollback
	}
	var pendingCodeHashes [][]byte
	for _, pending := range c.machine.state.Pending {
		pendingCodeHashes = append(pendingCodeHashes, pending.CodeHash)
	}
	err := cmp.Or(checkManifest(catalog, manifest), checkManifest(c.machine.predictCatalog(), manifest),
		schema.CheckCalls(catalog, pendingCodeHashes, manifest))
	if err != nil {
		s.respond(wire.Code_CODE_INVALID_REQUEST, err.Error())
		return
	}
	size := catalog.SizeVT() + s.version.SizeVT()
	if size > MaxCatalogBytes && !isRollback {
		s.respond(wire.Code_CODE_TOO_LARGE, fmt.Sprintf("the catalog would have %d bytes, limit %d", size, MaxCatalogBytes))
		return
	}
	unixNanos, isTrusted := c.config.ReadTrustedClock()
	if !isTrusted {
		c.scheduleClockCheck()
		return
	}
	deploymentProposedStep.Record()
	s.phase, s.version.DeployedUnixNanos = phaseProposed, unixNanos
	c.propose(&controlpb.Entry{Change: &controlpb.Entry_Begin{Begin: &controlpb.BeginDeployment{
		OperationId: s.request.OperationId, Version: wire.Marshal(s.version), CompressedArtifact: s.request.CompressedArtifact,
	}}})
}

func (c *Control) scheduleClockCheck() {
	if c.isClockCheckScheduled {
		return
	}
	c.isClockCheckScheduled = true
	c.config.Loop.PostAfter(clockCheckInterval, func() {
		if c.isClockCheckScheduled = false; c.status.Leading {
			c.advanceSubmissions()
		}
	})
}
