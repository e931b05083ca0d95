package runner

import (
	"cmp"
	"fmt"

	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/modules"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/library/schema"
)

// Run is one version's run of a handler.
type Run struct {
	// Handler and Outcome are nil if the version has no such handler.
	Handler *schema.Handler
	Outcome *corepb.Outcome
}

// Comparison holds two runs with the same request, rows, time and seed.
// It is valid only during the call that reports it.
type Comparison struct {
	Command             *wire.Command
	LogIndex            uint64
	Recorded, Candidate Run
}

// candidate is a version that runs beside the recorded ones, and whose outcomes are only reported.
type candidate struct {
	version *modules.Version
	report  func(*Comparison)
}

// SetCandidate makes r repeat each run of a command or callback that uses artifact's
// module, as a callee too, with artifact, and report both. It changes no state. It is for
// replays: the Loader must load artifact without reading it from the store.
func (r *Runner) SetCandidate(artifact *wire.Artifact, report func(*Comparison)) error {
	manifest, err := schema.DecodeManifest(artifact.Manifest)
	if err != nil {
		return fmt.Errorf("candidate: %w", err)
	}
	module, err := schema.Compile(manifest)
	if err != nil {
		return fmt.Errorf("compile the candidate's manifest: %w", err)
	}
	version := &modules.Version{Module: module, CodeHash: execution.ComputeCodeHash(artifact)}
	r.candidate = &candidate{version: version, report: report}
	return nil
}

// runWithCandidate runs the recorded version last, since its outcome lives in the workspace.
func (r *Runner) runWithCandidate(
	recorded Call, fetched []*corepb.Read, unixNanos int64, seed audit.Hash,
) *corepb.Outcome {
	c := r.candidate
	r.candidate = nil
	defer func() { r.candidate = c }()
	module := c.version.Manifest.Module
	isCaller, replaced := recorded.Version.Manifest.Module == module, recorded.Linkage.FindVersion(module)
	if recorded.IsQuery() || !isCaller && replaced == nil {
		return r.RunHandler(&recorded, fetched, unixNanos, seed)
	}
	comparison := &Comparison{Command: recorded.Command, LogIndex: r.entry.Index}
	if repeated := r.substituteVersion(recorded, c.version); repeated.Handler != nil {
		comparison.Candidate = Run{repeated.Handler, cloneOutcome(r.RunHandler(&repeated, fetched, unixNanos, seed))}
	}
	outcome := r.RunHandler(&recorded, fetched, unixNanos, seed)
	comparison.Recorded = Run{recorded.Handler, outcome}
	hasRun := isCaller || containsCodeHash(outcome.CalleeCodeHashes, &replaced.CodeHash)
	if hasRun && outcome.Status == corepb.OutcomeStatus_OUTCOME_STATUS_COMMITTED && r.store.Err() == nil {
		c.report(comparison)
	}
	return outcome
}

// substituteVersion returns recorded with version as its own module or as a callee.
// The handler is nil if version lacks it.
func (r *Runner) substituteVersion(recorded Call, version *modules.Version) Call {
	repeated, module := recorded, version.Manifest.Module
	if repeated.fuelLimit = 0; recorded.Version.Manifest.Module == module {
		repeated.Version, repeated.Handler = version, version.GetHandler(recorded.Handler.Name)
	}
	if repeated.Handler != nil && repeated.Handler.Kind != recorded.Handler.Kind {
		repeated.Handler = nil
	}
	repeated.Linkage = modules.NewLinkage(repeated.Version, func(callee string) *modules.Version {
		if callee == module {
			return version
		}
		return cmp.Or(recorded.Linkage.FindVersion(callee), r.modules.GetActiveVersion(callee))
	})
	return repeated
}
