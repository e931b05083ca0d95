package sim

import (
	"context"
	"encoding/json"
	"fmt"
	"path/filepath"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/nivara-health/quorate/internal/command/modulebuild"
	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/schema"
	"github.com/nivara-health/quorate/internal/process/sandbox"
	"github.com/nivara-health/quorate/internal/verify/callload"
	"github.com/nivara-health/quorate/internal/verify/referenceload"
	"github.com/nivara-health/quorate/internal/verify/transferload"
)

// Module holds the compiled family module and the examples, which all executions share.
//
// Executions deploy small stand-in artifacts with their manifests. As an
// execution.Loader it maps each of them to the real program, without delay.
type Module struct {
	*compiledModule
	// examples is indexed by module name.
	examples map[string]*compiledModule
	loader   *sandbox.Loader
	// programs maps each stand-in's execution.CodeHash to its execution.Program.
	programs sync.Map
}

type compiledModule struct {
	artifact *wire.Artifact
	schema   *schema.Module
	program  execution.Program
}

// BuildModule compiles internal/testmodules/family, whose path is directory, and the other workloads' modules.
// The caller must Close it.
func BuildModule(ctx context.Context, directory string) (*Module, error) {
	m, root := &Module{loader: sandbox.NewLoader(sandbox.Options{})}, filepath.Join(directory, "..", "..", "..")
	directories := []string{directory, filepath.Join(root, transferload.TransfersDirectory), filepath.Join(root, transferload.StatementsDirectory),
		filepath.Join(root, nondeterministicDirectory), filepath.Join(root, nightlyDirectory), filepath.Join(root, achDirectory),
		filepath.Join(root, referenceload.ModuleDirectory), filepath.Join(root, claimsDirectory), filepath.Join(root, billingDirectory), filepath.Join(root, ticketsDirectory),
		filepath.Join(root, purchasesDirectory)}
	for _, name := range callload.ModuleNames {
		directories = append(directories, filepath.Join(root, callload.Directory, name))
	}
	compiled := make([]*compiledModule, len(directories))
	var builds errgroup.Group
	for index, directory := range directories {
		builds.Go(func() (err error) {
			compiled[index], err = m.compileModule(ctx, directory)
			return err
		})
	}
	if err := builds.Wait(); err != nil {
		m.Close()
		return nil, err
	}
	m.compiledModule, compiled[1].program = compiled[0], longRunProgram{compiled[1].program}
	m.examples = map[string]*compiledModule{}
	for _, example := range compiled[1:] {
		m.examples[example.schema.Manifest.Module] = example
	}
	return m, nil
}

func (m *Module) compileModule(ctx context.Context, directory string) (*compiledModule, error) {
	artifact, err := modulebuild.Build(ctx, directory)
	if err != nil {
		return nil, err
	}
	compiled, manifest := &compiledModule{artifact: artifact}, &wire.Manifest{}
	if err := manifest.UnmarshalVT(artifact.Manifest); err != nil {
		return nil, fmt.Errorf("decode the manifest of %s: %w", directory, err)
	}
	// Matching finds the effect of a lost payment by its fields, and a rebate has those of a claim's payout.
	compiled.artifact = artifact.CloneVT()
	for _, effect := range manifest.Effects {
		if effect.Name == "family_rebate" {
			effect.Payload[3].Name = "rebate_account"
			compiled.artifact.Manifest = wire.Marshal(manifest)
		}
	}
	if compiled.schema, err = schema.Compile(manifest); err != nil {
		return nil, err
	}
	compiled.program, err = m.loader.Load(execution.ComputeCodeHash(artifact), func() (*wire.Artifact, error) { return artifact, nil })
	return compiled, err
}

// Close releases the compiled program.
func (m *Module) Close() { m.loader.Close() }

// Preload implements execution.Loader.
func (*Module) Preload(execution.CodeHash, *wire.Artifact) {}

// IsLoaded implements execution.Loader.
func (*Module) IsLoaded(execution.CodeHash) bool { return true }

// Load implements execution.Loader.
func (m *Module) Load(codeHash execution.CodeHash, _ func() (*wire.Artifact, error)) (execution.Program, error) {
	if program, found := m.programs.Load(codeHash); found {
		return program.(execution.Program), nil
	}
	return m.program, nil
}

// createDeployment returns the request that deploys a new stand-in artifact.
func (s *simulation) createDeployment() *wire.Request {
	return s.createDeploymentOf(s.module.compiledModule)
}

func (s *simulation) createArtifact(module *compiledModule) *wire.Artifact {
	source := module.artifact
	return &wire.Artifact{
		Wasm: s.generateID(0), Manifest: source.Manifest,
		FuelLimit: source.FuelLimit, MemoryLimitPages: source.MemoryLimitPages, SandboxVersion: source.SandboxVersion,
	}
}

func (s *simulation) createDeploymentOf(module *compiledModule) *wire.Request {
	artifact := s.createArtifact(module)
	if codeHash := execution.ComputeCodeHash(artifact); module == s.module.compiledModule {
		s.workload.codeHashes = append(s.workload.codeHashes, codeHash)
	} else {
		s.module.programs.Store(codeHash, module.program)
	}
	return &wire.Request{Operation: &wire.Request_Deploy{Deploy: &wire.DeployRequest{
		OperationId: s.generateID(0), CompressedArtifact: execution.CompressArtifact(artifact),
	}}}
}

// createCommand returns a call of handlerName, without an ID. fields is a JSON object without its braces.
func (s *simulation) createCommand(handlerName, fields string) *wire.Command {
	return s.encodeCommand(s.module.compiledModule, handlerName, "{"+fields+"}")
}

func (s *simulation) encodeCommand(module *compiledModule, handlerName, requestJSON string) *wire.Command {
	handler := module.schema.GetHandler(handlerName)
	payload, presence, err := schema.EncodeRequest(handler.Request, []byte(requestJSON))
	s.require(err == nil, "encode the request of %s: %v", handlerName, err)
	accesses, err := handler.Resolve(payload)
	s.require(err == nil, "resolve the request of %s: %v", handlerName, err)
	return &wire.Command{Module: module.schema.Manifest.Module, Handler: handlerName, Payload: payload, Home: accesses[0].Entity, FieldPresence: presence}
}

func (s *simulation) createQuery(handlerName, fields string, isSessionRead bool) *wire.Request {
	return wrapQuery(s.createCommand(handlerName, fields), isSessionRead)
}

func wrapQuery(command *wire.Command, isSessionRead bool) *wire.Request {
	return &wire.Request{Operation: &wire.Request_Query{Query: &wire.Query{
		Module: command.Module, Handler: command.Handler, Payload: command.Payload, Home: command.Home, SessionConsistency: isSessionRead,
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
