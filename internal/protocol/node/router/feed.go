package router

import (
	"cmp"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/network"
	"github.com/nivara-health/quorate/internal/contract/wire"
)

// selectTarget returns the node of c's next attempt. A page of an export is first requested from
// the node that holds its snapshot. If that fails, the leader says whether to wait for that node.
func (r *Router) selectTarget(c *call, leader group.NodeID) group.NodeID {
	if isSessionQuery(c.request) && c.attemptCount == 0 && r.FindNearFollower != nil {
		return cmp.Or(r.FindNearFollower(c.group, leader), leader)
	}
	holder := group.NodeID(c.request.GetFeed().GetReadExport().GetNode())
	if holder == 0 || c.attemptCount > 0 || holder == r.nodeID && c.group.GetService() == nil {
		return leader
	}
	return holder
}

// isAtExportHolder reports whether the only attempt of c asks for a page of an export, which needs no leader.
func isAtExportHolder(c *call) bool {
	return c.attemptCount == 1 && c.request.GetFeed().GetReadExport() != nil
}

// selectResponseLane keeps pages of the feed from delaying log entries.
func selectResponseLane(response *wire.Response) network.Lane {
	if page := response.GetFeed(); len(page.GetBlocks())+len(page.GetRows()) > 0 {
		return network.LaneBulk
	}
	return network.LaneNormal
}
