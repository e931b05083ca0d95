package executor

// A resume must leave paused each gateway that any node has in its config. Reports name those, and grants pass them on.

import (
	"maps"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/protocol/executor/budgetpb"
)

// ListOtherGateways returns the gateways that other nodes have reported, and that this node's config lacks. The caller must not modify them.
func (d *Dispatcher) ListOtherGateways() []string {
	if names := d.otherGateways.Load(); names != nil {
		return *names
	}
	return nil
}

// exchangeGateways records the gateways of report, and returns the known ones that it lacks. Those of a silent node stay known.
func (c *coordinator) exchangeGateways(from group.NodeID, report *budgetpb.BudgetMessage) (missing []string) {
	delete(c.extraGatewaysByNode, from)
	for _, usage := range report.Usages {
		if c.findPool(usage.Gateway) < 0 {
			c.extraGatewaysByNode[from] = append(c.extraGatewaysByNode[from], usage.Gateway)
		}
	}
	addIfMissing := func(name string) {
		if !slices.ContainsFunc(report.Usages, func(usage *budgetpb.Usage) bool { return usage.Gateway == name }) {
			missing = append(missing, name)
		}
	}
	for index := range c.pools {
		addIfMissing(c.pools[index].gateway)
	}
	for names := range maps.Values(c.extraGatewaysByNode) {
		for _, name := range names {
			addIfMissing(name)
		}
	}
	slices.Sort(missing)
	return slices.Compact(missing)
}
