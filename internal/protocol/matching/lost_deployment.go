package matching

// After the loss of a deployment, an earlier version takes commands unless the command gate waits for that deployment. It can pay for a lost
// payment's subject under another effect, entity or key, of which the lost version's handler knows nothing.

import (
	"encoding/hex"
	"encoding/json"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/schema"
	"github.com/nivara-health/quorate/internal/process/ledger"
)

// listEffectsOfOtherVersions returns the effects whose held intents may repeat a lost payment of delivery. If the hold has lost a
// deployment of its module, those are all the effects of each version that lacks a required name of the lost one, or the payment's effect.
func (p *pass) listEffectsOfOtherVersions(delivery *wire.LostPaymentDelivery) (effects []string) {
	name := delivery.Module + "/" + delivery.Effect
	if effects, isCached := p.otherEffectsByName[name]; isCached {
		return effects
	}
	required, isLost := p.findLostDeployment(delivery.Module)
	for _, module := range p.Cluster.GetCatalog().GetWireCatalog().GetModules() {
		if !isLost || module.Name != delivery.Module {
			continue
		}
		for _, version := range module.Versions {
			var names []string
			for _, effect := range version.Manifest.GetEffects() {
				names = append(names, effect.Name)
			}
			if !schema.DeclaresNames(version.Manifest, required) || !slices.Contains(names, delivery.Effect) {
				effects = append(effects, names...)
			}
		}
	}
	if p.otherEffectsByName == nil {
		p.otherEffectsByName = map[string][]string{}
	}
	p.otherEffectsByName[name] = effects
	return effects
}

// findLostDeployment reports whether the hold has lost a deployment that may be of module. required joins their Module.Required.
func (p *pass) findLostDeployment(module string) (required []string, isLost bool) {
	for _, record := range p.decisionRecords {
		var decision ledger.LostDecision
		// requireSettledDecisions has decoded the open ones.
		if json.Unmarshal(record.Body, &decision) != nil || decision.Action != actionDeploy ||
			decision.Time.UnixNano() < p.getLossStart()-int64(clockSkewMargin) {
			continue
		}
		codeHash, _ := hex.DecodeString(decision.Target)
		if version := p.Cluster.GetCatalog().GetVersion(codeHash); version != nil {
			decision.Module, decision.Required = version.Manifest.Module, version.Manifest.Required
		}
		if decision.Module == module || decision.Module == "" {
			isLost, required = true, append(required, decision.Required...)
		}
	}
	return required, isLost
}
