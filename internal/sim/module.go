package sim

import (
	"context"
	"encoding/json"
	"fmt"

	"github.com/nivara-health/quorate/internal/execution"
	"github.com/nivara-health/quorate/internal/modulebuild"
	"github.com/nivara-health/quorate/internal/sandbox"
	"github.com/nivara-health/quorate/internal/schema"
	"github.com/nivara-health/quorate/internal/wire"
)

// Module is the compiled family module, which all executions share.
//
// Executions deploy small stand-in artifacts with its manifest. As an
// execution.Loader it maps each of them to the real program, without delay.
type Module struct {
	artifact *wire.Artifact
	schema   *schema.Module
	loader   *sandbox.Loader
	program  execution.Program
}

// BuildModule compiles internal/testmodules/family, whose path is directory. The caller must Close it.
func BuildModule(ctx context.Context, directory string) (*Module, error) {
	artifact, err := modulebuild.Build(ctx, directory)
	if err != nil {
		return nil, err
	}
	m, manifest := &Module{artifact: artifact}, &wire.Manifest{}
	if err := manifest.UnmarshalVT(artifact.Manifest); err != nil {
		return nil, fmt.Errorf("decode the manifest of %s: %w", directory, err)
	}
	if m.schema, err = schema.Compile(manifest); err != nil {
		return nil, err
	}
	m.loader = sandbox.NewLoader(sandbox.Options{})
	m.program, err = m.loader.Load(execution.ComputeCodeHash(artifact), func() (*wire.Artifact, error) { return artifact, nil })
	if err != nil {
		m.Close()
		return nil, err
	}
	return m, nil
}

// Close releases the compiled program.
func (m *Module) Close() { m.loader.Close() }

// Preload implements execution.Loader.
func (*Module) Preload(execution.CodeHash, *wire.Artifact) {}

// IsLoaded implements execution.Loader.
func (*Module) IsLoaded(execution.CodeHash) bool { return true }

// Load implements execution.Loader.
func (m *Module) Load(execution.CodeHash, func() (*wire.Artifact, error)) (execution.Program, error) {
	return m.program, nil
}

// createDeployment returns the request that deploys a new stand-in artifact.
func (s *simulation) createDeployment() *wire.Request {
	source := s.module.artifact
	artifact := &wire.Artifact{
		Wasm: s.generateID(0), Manifest: source.Manifest,
		FuelLimit: source.FuelLimit, MemoryLimitPages: source.MemoryLimitPages, SandboxVersion: source.SandboxVersion,
	}
	s.workload.codeHashes = append(s.workload.codeHashes, execution.ComputeCodeHash(artifact))
	return &wire.Request{Operation: &wire.Request_Deploy{Deploy: &wire.DeployRequest{
		OperationId: s.generateID(0), CompressedArtifact: execution.CompressArtifact(artifact),
	}}}
}

// createCommand returns a call of handlerName, without an ID. fields is a JSON object without its braces.
func (s *simulation) createCommand(handlerName, fields string) *wire.Command {
	handler := s.module.schema.GetHandler(handlerName)
	payload, err := schema.EncodeJSON(handler.Request, []byte("{"+fields+"}"))
	s.require(err == nil, "encode the request of %s: %v", handlerName, err)
	accesses, err := handler.Resolve(payload)
	s.require(err == nil, "resolve the request of %s: %v", handlerName, err)
	return &wire.Command{Module: s.module.schema.Manifest.Module, Handler: handlerName, Payload: payload, Home: accesses[0].Entity}
}

func (s *simulation) createQuery(handlerName, fields string, isSessionRead bool) *wire.Request {
	command := s.createCommand(handlerName, fields)
	return &wire.Request{Operation: &wire.Request_Query{Query: &wire.Query{
		Module: command.Module, Handler: handlerName, Payload: command.Payload, Home: command.Home, SessionConsistency: isSessionRead,
	}}}
}

func wrapCommand(command *wire.Command) *wire.Request {
	return &wire.Request{Operation: &wire.Request_Command{Command: command}}
}

func (s *simulation) decodeResult(handlerName string, response *wire.Response, destination any) {
	s.require(response.Rejection == nil, "%s was rejected with %s, expected a result", handlerName, response.Rejection.GetCode())
	encoded, err := schema.DecodeToJSON(s.module.schema.GetHandler(handlerName).Result, response.Result)
	if err == nil {
		err = json.Unmarshal(encoded, destination)
	}
	s.require(err == nil, "decode the result of %s: %v", handlerName, err)
}
