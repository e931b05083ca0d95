package ledger

import (
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/library/policy"
	"github.com/nivara-health/quorate/internal/process/blobstore"
)

// LostDecision is an operator's request, a handler's cancellation of a job or an escalated event in an archived entry that a restore or a cold start has discarded.
// The entry may have refused it.
type LostDecision struct {
	// Action is a wire.EffectAction in lower case, "deploy", "change_settings", or "unreadable" for entries that are damaged or missing.
	Action string `json:"action"`
	// Target is an idempotency key, a target of sends, the key of a job, a code hash, a gateway, or the prefix of the unreadable objects.
	Target  string    `json:"target"`
	Gateway string    `json:"gateway,omitempty"`
	Note    string    `json:"note,omitempty"`
	Time    time.Time `json:"time"`
	// Payment is the intent's JSON payload for "resolve_applied" and "resolve_accepted". An entry below protocol 4 lacks it.
	Payment json.RawMessage `json:"payment,omitempty"`
	// Module and Required come from the manifest of a "deploy". They are empty if its artifact was staged in kept history.
	Module   string   `json:"module,omitempty"`
	Required []string `json:"required,omitempty"`
	// KeyRetentionNanos is set for "change_settings", from protocol 4.
	KeyRetentionNanos int64 `json:"key_retention_nanos,omitempty"`
	// RowRetentionNanos is that of "set_expiry", whose Target is a module.
	RowRetentionNanos int64 `json:"row_retention_nanos,omitempty"`
	// IsResolution is true if the request settled the intent with the key Target.
	IsResolution bool `json:"-"`
	// Settings is set for "change_settings".
	Settings *wire.ScopeChange `json:"-"`
}

// ListLostDecisions returns those with a time from sinceUnixNanos on that the history of epochID lacks. It may return
// one more than once. It fails until that epoch has archived the entries with which it began.
func (a *Archive) ListLostDecisions(ctx context.Context, partition group.ID, epochID uint64, sinceUnixNanos int64) ([]LostDecision, error) {
	lineages, err := a.readAllLineages(ctx, partition)
	keptIndex := slices.IndexFunc(lineages, func(lineage *Lineage) bool { return lineage.GetEpochID() == epochID })
	if err != nil || keptIndex < 0 {
		return nil, cmp.Or(err, fmt.Errorf("partition %d has not archived epoch %d yet", partition, epochID))
	}
	decisions, err := a.listRecordedDecisions(ctx, partition, sinceUnixNanos)
	if err != nil {
		return nil, err
	}
	kept := &keptHistory{archive: a, partition: partition, epochs: lineages[keptIndex].Epochs}
	if decisions, err = kept.appendGapDecisions(ctx, decisions); err != nil {
		return nil, err
	}
	for _, lineage := range lineages {
		fork := findFork(kept.epochs, lineage.Epochs)
		if fork == nil || a.hasEpochEndedBefore(ctx, getEpochPrefix(partition, lineage.GetEpochID()), fork, sinceUnixNanos) {
			continue
		}
		if decisions, err = kept.appendEpochDecisions(ctx, decisions, lineage, fork); err != nil {
			return nil, err
		}
	}
	// A sole endpoint can change between two requests, and its empty listing is no error.
	if _, err := a.readEpochLineage(ctx, partition, epochID); err != nil {
		return nil, err
	}
	return slices.DeleteFunc(mergeStagings(decisions), func(decision LostDecision) bool { return decision.Time.UnixNano() < sinceUnixNanos }), nil
}

// LostArchiveTarget is the Target of the decision "unreadable" for history that no archive has.
const LostArchiveTarget = "archive"

// appendGapDecisions appends one "unreadable" for each epoch that began at an accepted gap. What followed that index is in no archive.
func (h *keptHistory) appendGapDecisions(ctx context.Context, decisions []LostDecision) ([]LostDecision, error) {
	gapIndexes, err := h.archive.listNumbers(ctx, getGapPrefix(h.partition), "")
	for _, epoch := range h.epochs {
		if !epoch.Genesis && slices.Contains(gapIndexes, epoch.ArchivedIndex) {
			decisions = append(decisions, LostDecision{Action: "unreadable", Target: LostArchiveTarget, Time: time.Unix(0, epoch.UnixNanos).UTC()})
		}
	}
	return decisions, err
}

// hasEpochEndedBefore is false if the archive does not show that.
func (a *Archive) hasEpochEndedBefore(ctx context.Context, epochPrefix string, fork *corepb.Epoch, sinceUnixNanos int64) bool {
	unixNanos, err := a.readLastStamp(ctx, epochPrefix)
	if errors.Is(err, blobstore.ErrColdStorage) {
		unixNanos = fork.UnixNanos
	}
	return unixNanos != 0 && unixNanos < sinceUnixNanos
}

const (
	actionDeploy = "deploy"
	// actionStage is the Action of an artifact's staging, which only describes the deployments of its code hash.
	actionStage = "stage"
)

func mergeStagings(decisions []LostDecision) []LostDecision {
	stagingByTarget := map[string]LostDecision{}
	for _, decision := range decisions {
		if decision.Action == actionStage {
			stagingByTarget[decision.Target] = decision
		}
	}
	for index := range decisions {
		if staging, found := stagingByTarget[decisions[index].Target]; found {
			decisions[index].Module, decisions[index].Required = staging.Module, staging.Required
		}
	}
	return slices.DeleteFunc(decisions, func(decision LostDecision) bool { return decision.Action == actionStage })
}

// describeStaging returns the zero LostDecision for an artifact that the entry has refused as malformed.
func describeStaging(stage *wire.StageModule) LostDecision {
	manifest := &wire.Manifest{}
	if artifact, err := execution.DecompressArtifact(stage.CompressedArtifact); err != nil || manifest.UnmarshalVT(artifact.Manifest) != nil {
		return LostDecision{}
	}
	return LostDecision{Action: actionStage, Target: hex.EncodeToString(stage.CodeHash), Module: manifest.Module, Required: manifest.Required}
}

// findFork returns the epoch, of either lineage, at or before whose first index other leaves kept. It returns nil if other contains kept.
func findFork(kept, other []*corepb.Epoch) *corepb.Epoch {
	for index, epoch := range kept {
		switch {
		case index < len(other) && other[index].Id == epoch.Id:
		case index < len(other) && other[index].FirstIndex < epoch.FirstIndex:
			return other[index]
		default:
			return epoch
		}
	}
	return nil
}

// appendEpochDecisions appends those of the last epoch of lineage, and one "unreadable" if a segment after fork is damaged or missing.
// Either is a reason to restore to an earlier cut, so it must not prevent that restore's release.
func (h *keptHistory) appendEpochDecisions(ctx context.Context, decisions []LostDecision, lineage *Lineage, fork *corepb.Epoch) ([]LostDecision, error) {
	prefix := getEpochPrefix(h.partition, lineage.GetEpochID())
	reachedIndex, isIncomplete := max(fork.ArchivedIndex, lineage.Epochs[len(lineage.Epochs)-1].ArchivedIndex), false
	for extent, err := range h.archive.scanSegmentsAfter(ctx, prefix, Position{fork.ArchivedIndex, fork.ArchivedTreeSize}, math.MaxUint64) {
		if err == nil {
			isIncomplete, reachedIndex = isIncomplete || extent.afterIndex > reachedIndex, max(reachedIndex, extent.lastIndex)
			decisions, err = h.appendLostDecisions(ctx, decisions, extent, fork)
		}
		if err != nil && !blobstore.IsUndecryptable(err) {
			return nil, err
		}
		isIncomplete = isIncomplete || err != nil
	}
	if isIncomplete || reachedIndex < lineage.LastIndex {
		decisions = append(decisions, LostDecision{Action: "unreadable", Target: prefix, Time: time.Unix(0, fork.UnixNanos).UTC()})
	}
	return decisions, nil
}

func (h *keptHistory) appendLostDecisions(
	ctx context.Context, decisions []LostDecision, location segmentLocation, fork *corepb.Epoch,
) ([]LostDecision, error) {
	segment, err := h.archive.loadSegment(ctx, location)
	for _, entry := range slices.DeleteFunc(segment.entries, func(entry *Entry) bool { return entry.Index <= fork.ArchivedIndex }) {
		described, err := describeDecisions(entry)
		isKept := false
		if len(described) > 0 {
			isKept, err = h.containsEntry(ctx, fork, entry)
		}
		if err != nil {
			return decisions, err
		}
		if !isKept {
			decisions = append(decisions, described...)
		}
	}
	return decisions, err
}

func describeDecisions(entry *Entry) (decisions []LostDecision, _ error) {
	decoded := &corepb.Entry{}
	if err := decoded.UnmarshalVT(entry.Data); err != nil {
		return nil, err
	}
	for _, item := range decoded.Items {
		if decision := describeDecision(item); decision.Action != "" && !isIneffectiveResume(entry, item.GetEffectOperation()) {
			decisions = append(decisions, decision)
		}
		for _, key := range item.GetJobCancellations().GetKeys() {
			decisions = append(decisions, LostDecision{
				Action: policy.FormatActionName(wire.EffectAction_EFFECT_ACTION_CANCEL_JOB), Target: key, Note: "cancelled by a handler",
			})
		}
	}
	for index := range decisions {
		decisions[index].Time = time.Unix(0, decoded.UnixNanos).UTC()
	}
	return decisions, nil
}

// isIneffectiveResume is true for a resume that has no leaf in entry, because it was refused or is a
// retry. It must not appear to end an earlier pause. Listing any other such decision is harmless.
func isIneffectiveResume(entry *Entry, operation *wire.EffectOperation) bool {
	return operation.GetAction() == wire.EffectAction_EFFECT_ACTION_RESUME && !slices.ContainsFunc(entry.Leaves, func(encoded []byte) bool {
		leaf, err := audit.ParseLeaf(encoded)
		return err == nil && leaf.Kind == audit.KindOperation && bytes.Equal(leaf.CommandID[:], operation.OperationId)
	})
}

// describeDecision returns the zero LostDecision unless item is an operator's decision that concerns payments.
func describeDecision(item *corepb.Item) LostDecision {
	operation := item.GetEffectOperation()
	treatment := policy.GetOperatorDecision(operation.GetAction())
	switch settings := item.GetScopeChange(); {
	case settings != nil:
		return LostDecision{
			Action: "change_settings", Target: settings.Gateway, Gateway: settings.Gateway, KeyRetentionNanos: settings.KeyRetentionNanos, Settings: settings,
		}
	case operation.GetExpiry() != nil:
		return LostDecision{Action: "set_expiry", Target: operation.Expiry.Module, RowRetentionNanos: operation.Expiry.RetentionNanos}
	case item.GetStageModule() != nil:
		return describeStaging(item.GetStageModule())
	case item.GetActivateModule() != nil:
		return LostDecision{Action: actionDeploy, Target: hex.EncodeToString(item.GetActivateModule().CodeHash)}
	case treatment.IsStable && !operation.IsRepeatedEvent:
		return LostDecision{
			Action: policy.FormatActionName(operation.Action), Target: cmp.Or(operation.Key, operation.Gateway),
			Gateway: operation.Gateway, Note: operation.Note, IsResolution: treatment.IsResolution, Payment: operation.AppliedBody,
		}
	}
	return LostDecision{}
}
