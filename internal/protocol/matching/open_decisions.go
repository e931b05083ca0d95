package matching

// A lost decision that restricts payments, or that reveals a payment which no listing has, is an open record. It closes once
// the cluster shows its remedy, or an operator acknowledges it. Until then no lost-payment handler runs, and no hold ends.
// Merely listing such decisions let a release pay twice; see journal/manual-hold.md.

import (
	"cmp"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/library/policy"
	"github.com/nivara-health/quorate/internal/library/schema"
	"github.com/nivara-health/quorate/internal/process/ledger"
)

// These are values of ledger.LostDecision.Action.
const (
	actionDeploy         = "deploy"
	actionPause          = "pause"
	actionResume         = "resume"
	actionSetExpiry      = "set_expiry"
	actionChangeSettings = "change_settings"
	actionUnreadable     = "unreadable"
)

// decisionRecord is a lost decision with its record on RecordPartition.
type decisionRecord struct {
	ledger.LostDecision
	record *wire.LostPayment
	// isReverted is true for a pause that the lost history has also ended.
	isReverted bool
}

func isDecision(record *wire.LostPayment) bool {
	return record.Kind == wire.LostPaymentKind_LOST_PAYMENT_KIND_DECISION
}

// mayBarVersion is true for a deployment with Module.Required, or with an unknown manifest.
func mayBarVersion(decision *ledger.LostDecision) bool {
	return decision.Action == actionDeploy && (decision.Module == "" || len(decision.Required) > 0)
}

// getTreatment returns the zero value unless d is a wire.EffectAction.
func (d *decisionRecord) getTreatment() policy.OperatorDecision {
	return policy.GetOperatorDecision(policy.ParseActionName(d.Action))
}

// isRestriction is false if the loss of d is harmless. The key of a lost decline gets a mark.
func (d *decisionRecord) isRestriction() bool {
	if d.Action == actionDeploy {
		return mayBarVersion(&d.LostDecision)
	}
	treatment := d.getTreatment()
	return !d.isReverted && (!treatment.IsStable || treatment.Remedy != "")
}

// findRemedy returns what the operator must still do for decision, or "". payment describes the intents with its key.
func (p *pass) findRemedy(decision *decisionRecord, payment *candidate) string {
	switch {
	case !decision.isRestriction() || p.isRemedyInForce(decision, payment):
		return ""
	case decision.Action == actionDeploy:
		return p.findDeploymentRemedy(&decision.LostDecision)
	case decision.Action == actionChangeSettings:
		// This node's config does not show that the others have been corrected, so an open record stays open.
		return cmp.Or(decision.record.Detail, p.findSettingsRemedy(&decision.LostDecision))
	}
	return cmp.Or(decision.getTreatment().Remedy,
		"the archive cannot show the decisions of this history; repeat them from your own records, and then acknowledge this")
}

// isRemedyInForce reports whether the cluster shows that an operator's action needs no repetition.
func (p *pass) isRemedyInForce(decision *decisionRecord, payment *candidate) bool {
	switch {
	case decision.Action == actionPause:
		isPaused := func(outbox *wire.OutboxState) bool { return outbox.Gateway == decision.Gateway && outbox.Paused }
		return !slices.ContainsFunc(p.outboxes, func(outboxes []*wire.OutboxState) bool { return !slices.ContainsFunc(outboxes, isPaused) })
	case decision.getTreatment().IsPayment:
		// The review of the key's intent, its callback, or the record of a listed payment books it.
		isKept := payment.hasOtherBody && decision.Payment == nil && !payment.isEmittedDuringHold
		return isKept || payment.hasSameBody || payment.isEmitted && !payment.hasOtherBody || p.records[decision.Target] != nil
	case decision.Action == actionSetExpiry:
		// The hold keeps the rows while a partition would delete what the lost setting keeps.
		deletesMore := func(expiry *wire.ExpiryStatus) bool {
			return expiry.Module == decision.Target && expiry.RetentionNanos > 0 &&
				(decision.RowRetentionNanos == 0 || expiry.RetentionNanos < decision.RowRetentionNanos)
		}
		return !slices.ContainsFunc(p.expiries, func(expiries []*wire.ExpiryStatus) bool { return slices.ContainsFunc(expiries, deletesMore) })
	}
	return false
}

// findDeploymentRemedy reads the partitions' active versions, which run the handlers. The catalog can be ahead of them.
func (p *pass) findDeploymentRemedy(decision *ledger.LostDecision) string {
	isLostVersion := func(codeHash []byte) bool { return hex.EncodeToString(codeHash) == decision.Target }
	for _, codeHashByModule := range p.activeCodeHashes {
		if slices.ContainsFunc(slices.Collect(maps.Values(codeHashByModule)), isLostVersion) {
			continue
		}
		var active *schema.Module
		if modules := p.Cluster.GetCatalog(); modules != nil {
			active = modules.GetVersion(codeHashByModule[decision.Module])
		}
		if active == nil {
			return "deploy this version again, or acknowledge this if the active one books lost payments correctly"
		}
		if missing := schema.FindMissingName(decision.Required, active.Manifest); missing != "" {
			return fmt.Sprintf("deploy module %s again: its active version lacks %.100q, which the lost one lists in Module.Required", decision.Module, missing)
		}
	}
	return ""
}

// findSettingsRemedy ignores the key scope and the request timeout, which change the hold itself.
func (p *pass) findSettingsRemedy(decision *ledger.LostDecision) string {
	gateways := p.ClusterConfig.Gateways
	index := slices.IndexFunc(gateways, func(gateway config.Gateway) bool { return gateway.Name == decision.Gateway })
	switch retention := time.Duration(decision.KeyRetentionNanos); {
	case index < 0:
		return fmt.Sprintf("lost history may have paid through gateway %q; unless it paid nothing, add it to every node's config "+
			"and restart them, so that it is matched too; then acknowledge this", decision.Gateway)
	case retention > 0 && retention < time.Duration(gateways[index].KeyRetention):
		return fmt.Sprintf("lost history has lowered key_retention to %v; repeat that in every node's config and restart them; then acknowledge this", retention)
	}
	return ""
}

// updateDecisions writes the records of decisions that are new, or whose remedy has changed. It reads all keys only for new ones.
func (p *pass) updateDecisions(decisions []*decisionRecord, areNew bool, done func(error)) {
	reader := &listingReader{pass: p, batch: map[string]*candidate{}}
	for _, decision := range decisions {
		if decision.getTreatment().IsPayment {
			reader.batch[decision.Target] = &candidate{body: decision.Payment}
		}
	}
	var steps []step
	if len(reader.batch) > 0 {
		steps = append(steps, func(done func(error)) {
			p.readRecords(func(record *wire.LostPayment) bool { return reader.batch[record.Key] != nil }, done)
		})
	}
	if areNew && len(reader.batch) > 0 {
		steps = append(steps, reader.createScanStep(reader.createRowScan))
	}
	runSteps(done, append(steps, func(done func(error)) { p.scanIntents(reader.batch, done) }, func(done func(error)) {
		var changed []*wire.LostPayment
		for _, decision := range decisions {
			record := decision.record
			if remedy := p.findRemedy(decision, reader.batch[decision.Target]); areNew || remedy != record.Detail {
				if record.Detail = remedy; remedy == "" {
					record.State = wire.LostPaymentState_LOST_PAYMENT_STATE_DECISION
				}
				changed = append(changed, record)
			}
		}
		p.writeRecords(changed, done)
	})...)
}

func (p *pass) requireSettledDecisions(done func(error)) {
	p.settleDecisions(func(*ledger.LostDecision) bool { return true }, done)
}

// settleDecisions closes each open decision that isSelected accepts if its remedy is in force, and ends the pass if any remains.
func (p *pass) settleDecisions(isSelected func(*ledger.LostDecision) bool, done func(error)) {
	runSteps(done, func(done func(error)) { p.readRecords(isDecision, done) }, func(done func(error)) { p.settleRecords(isSelected, done) })
}

func (p *pass) settleRecords(isSelected func(*ledger.LostDecision) bool, done func(error)) {
	var decisions []*decisionRecord
	p.decisionRecords = p.listRecords(isDecision)
	for _, record := range p.listRecords(isOpen) {
		decision := &decisionRecord{record: record}
		if err := json.Unmarshal(record.Body, &decision.LostDecision); err != nil {
			done(fmt.Errorf("decode the record of a lost decision: %w", err))
			return
		}
		if isSelected(&decision.LostDecision) {
			decisions = append(decisions, decision)
		}
	}
	runSteps(done, func(done func(error)) { p.updateDecisions(decisions, false, done) }, func(done func(error)) {
		if open := slices.DeleteFunc(decisions, func(decision *decisionRecord) bool { return !isOpen(decision.record) }); len(open) > 0 {
			done(fmt.Errorf("%d lost decisions are open; see 'quorate effects lost'", len(open)))
			return
		}
		done(nil)
	})
}
