package runner

import (
	"bytes"
	"cmp"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/modules"
	"github.com/nivara-health/quorate/internal/library/placement"
	"github.com/nivara-health/quorate/internal/library/schema"
	"github.com/nivara-health/quorate/internal/library/version"
	"github.com/nivara-health/quorate/sdk/jobrules"
)

// buildJobControl validates the request of a send that starts or cancels job.
func (w *Workspace) buildJobControl(job *schema.Job, request []byte) (*corepb.JobControl, error) {
	options, caller := &wire.JobControlRequest{}, w.call.Caller
	if !version.Jobs.AppliesAt(w.runner.metadata.Version) {
		return nil, NewRuleError("job %s needs protocol version %d", job.Name, version.Fourth)
	}
	err := options.UnmarshalVT(request)
	callerErr := job.AuthorizeCaller(caller, w.runner.metadata.Version)
	err = cmp.Or(err, callerErr, jobrules.ValidateID(options.JobId), job.ValidateRequest(options.Request), jobrules.Start{
		RequestBytes: len(options.Request), BoundBytes: max(len(options.StartKey), len(options.EndKey)), RowsPerSecond: options.RowsPerSecond,
		StartUnixSeconds: options.StartUnixSeconds, IntervalNanos: options.IntervalNanos, HasEntityID: options.EntityId != "", HasIndex: job.Index != "",
	}.Validate(w.invocation.UnixNanos))
	if err == nil && options.EntityId != "" {
		err = placement.ValidateEntityID(options.EntityId)
	}
	if err != nil {
		return nil, NewRuleError("request for job %s: %v", job.Name, err)
	}
	key := placement.JobKey{Module: w.version.Manifest.Module, Name: job.Name, ID: options.JobId, Tenant: string(caller.GetTenant())}
	control := &corepb.JobControl{Key: key.String(), IsCancellation: options.IsCancellation}
	if !options.IsCancellation {
		control.Start = &corepb.JobSpecification{
			Options: options, Declaration: job.JobDeclaration, CodeHash: w.version.CodeHash[:], IndexId: job.GetIndexID(), Caller: bytes.Clone(caller),
		}
	}
	return control, nil
}

// ResolveVisit returns the call of a job's visit, under a version that has the job and permits the caller of send.
func (t CallResolver) ResolveVisit(send *corepb.Send, active *modules.Version) (Call, error) {
	if !bytes.Equal(send.ThrottledAttempt.GetCodeHash(), active.CodeHash[:]) {
		send.ThrottledAttempt = nil // Another version may read other rows.
	}
	return t.resolveSentHandler(send, active, active.GetHandler(send.Command.Handler))
}
