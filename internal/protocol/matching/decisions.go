package matching

// The archive may still have the entries that a restore or a cold start has discarded. Their operators' decisions are
// not applied again, since the history may have been cut to undo one. They are recorded for the operator of the manual hold.

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/process/ledger"
)

// archiveReadTimeout bounds the reading of one partition's discarded entries.
const archiveReadTimeout = time.Hour

// lostDecisions is what the archive has beyond the history of epochs, from sinceUnixNanos on.
type lostDecisions struct {
	epochs         []uint64
	sinceUnixNanos int64
	byPartition    [][]ledger.LostDecision
}

func (p *pass) readLostDecisions(done func(error)) {
	read := &lostDecisions{p.epochs, p.getLossStart() - int64(clockSkewMargin), make([][]ledger.LostDecision, len(p.epochs))}
	if p.Archive == nil || p.decisions != nil && slices.Equal(p.decisions.epochs, p.epochs) && p.decisions.sinceUnixNanos <= read.sinceUnixNanos {
		done(nil)
		return
	}
	p.runForEach(len(p.epochs), func(partition int, done func(error)) {
		p.Archive.RunTask(archiveReadTimeout, func(ctx context.Context) {
			decisions, err := p.Archive.Client.ListLostDecisions(ctx, group.ID(partition), read.epochs[partition], read.sinceUnixNanos)
			p.Loop.Post(func() {
				read.byPartition[partition] = decisions
				done(err)
			})
		})
	}, func(err error) {
		if err != nil {
			done(fmt.Errorf("read the discarded entries from the archive: %w", err))
			return
		}
		p.decisions = read
		done(nil)
	})
}

// listDecisions returns none if d is nil.
func (d *lostDecisions) listDecisions(partition int) []ledger.LostDecision {
	if d == nil {
		return nil
	}
	return d.byPartition[partition]
}

func (p *pass) summarizeLostSettings() (hasOtherScope bool, requestTimeoutNanos int64) {
	for partition := range p.epochs {
		for _, decision := range p.decisions.listDecisions(partition) {
			if settings := decision.Settings; settings.GetGateway() == p.gateway.Name {
				hasOtherScope = hasOtherScope || settings.KeyScope != p.scope
				requestTimeoutNanos = max(requestTimeoutNanos, settings.RequestTimeoutNanos)
			}
		}
	}
	return hasOtherScope, requestTimeoutNanos
}

// isRecorderOf gives a decision without a configured gateway to the first one. A deployment that can bar
// a handler belongs to all, and so does unreadable history, which may have one.
func (p *pass) isRecorderOf(decision *ledger.LostDecision) bool {
	if closesGate(decision) {
		return true
	}
	gateways := p.ClusterConfig.ListMatchedGateways()
	index := slices.IndexFunc(gateways, func(gateway config.Gateway) bool { return gateway.Name == decision.Gateway })
	return gateways[max(index, 0)].Name == p.gateway.Name
}

// areSettingsCurrent is true for the first record of a gateway's settings, which is no operator's change.
func (p *pass) areSettingsCurrent(settings *wire.ScopeChange) bool {
	return settings.GetGateway() == p.gateway.Name && settings.KeyScope == p.scope &&
		slices.Contains([]int64{0, int64(p.gateway.KeyRetention)}, settings.KeyRetentionNanos) &&
		slices.Contains([]int64{0, int64(p.gateway.RequestTimeout)}, settings.RequestTimeoutNanos)
}

// listLastDecisions returns this gateway's last one of each action and target, since most are logged on every partition.
func (p *pass) listLastDecisions() (decisions []*decisionRecord) {
	lastByName := map[string]*decisionRecord{}
	for partition := range p.epochs {
		for _, decision := range p.decisions.listDecisions(partition) {
			if p.completeDeployment(&decision); !p.isRecorderOf(&decision) || p.areSettingsCurrent(decision.Settings) {
				continue
			}
			name := decision.Action + ":" + decision.Target
			if last := lastByName[name]; last == nil {
				lastByName[name] = &decisionRecord{LostDecision: decision}
				decisions = append(decisions, lastByName[name])
			} else if decision.Time.After(last.Time) {
				if decision.Payment == nil { // A retry finds no intent.
					decision.Payment = last.Payment
				}
				last.LostDecision = decision
			} else if last.Payment == nil {
				last.Payment = decision.Payment
			}
		}
	}
	for _, decision := range decisions {
		resume := lastByName[actionResume+":"+decision.Target]
		decision.isReverted = decision.Action == actionPause && resume != nil && resume.Time.After(decision.Time)
	}
	return decisions
}

// completeDeployment adds the manifest of a version whose staging the history has kept.
func (p *pass) completeDeployment(decision *ledger.LostDecision) {
	if modules := p.Cluster.GetCatalog(); decision.Action == actionDeploy && decision.Module == "" && modules != nil {
		codeHash, _ := hex.DecodeString(decision.Target) // The ledger has encoded it.
		if staged := modules.GetVersion(codeHash); staged != nil {
			decision.Module, decision.Required = staged.Manifest.Module, staged.Manifest.Required
		}
	}
}

// digestEpochs changes with a cold start of any partition. The greatest ID need not, since only those of one partition are ordered.
func digestEpochs(epochIDs []uint64) string {
	digest := sha256.Sum256(fmt.Append(nil, epochIDs))
	return hex.EncodeToString(digest[:8])
}

func (p *pass) recordDecisions(done func(error)) {
	decisions := p.listLastDecisions()
	// The history after the cut is in no archive, so the absence of a lost deployment shows nothing.
	isLostArchive := func(decision *decisionRecord) bool {
		return decision.Action == actionUnreadable && decision.Target == ledger.LostArchiveTarget
	}
	if slices.Contains(p.causes, string(config.HoldCauseNewArchive)) && !slices.ContainsFunc(decisions, isLostArchive) {
		lostArchive := ledger.LostDecision{Action: actionUnreadable, Target: ledger.LostArchiveTarget, Time: time.Unix(0, p.getLossStart()).UTC()}
		decisions = append(decisions, &decisionRecord{LostDecision: lostArchive})
	}
	if len(decisions) == 0 {
		done(nil)
		return
	}
	runSteps(done, func(done func(error)) { p.readRecords(isDecision, done) }, func(done func(error)) { p.recordNewDecisions(decisions, done) })
}

func (p *pass) recordNewDecisions(decisions []*decisionRecord, done func(error)) {
	var added []*decisionRecord
	for _, decision := range decisions {
		key := decision.Action + ":" + decision.Target + "@" + formatTime(decision.Time.UnixNano())
		if decision.isRestriction() { // An acknowledgement does not cover a later loss, which can undo its remedy.
			key += "/" + digestEpochs(p.epochs)
		}
		body, err := json.Marshal(decision.LostDecision)
		if err != nil {
			done(fmt.Errorf("encode the lost decision %s: %w", decision.Action, err))
			return
		}
		if decision.record = (&wire.LostPayment{Key: key, Body: body, Kind: wire.LostPaymentKind_LOST_PAYMENT_KIND_DECISION}); p.records[key] == nil {
			added = append(added, decision)
		}
	}
	p.updateDecisions(added, true, done)
}
