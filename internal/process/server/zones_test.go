package server

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
)

// distantLinks has no working link to or from brokenNode, except with node 5.
type distantLinks struct {
	brokenNode     group.NodeID
	untrustedNodes []group.NodeID
}

func (l distantLinks) ListNodesWithUntrustedClock() []group.NodeID { return l.untrustedNodes }

func (l distantLinks) IsLinkBroken(first, second group.NodeID) bool {
	return (first == l.brokenNode || second == l.brokenNode) && first != 5 && second != 5
}

func (distantLinks) GetFarthestRoundTrip() time.Duration { return 300 * time.Millisecond }

func TestZoneIsSurvivableOnlyWithEvidence(t *testing.T) {
	voters, current := []uint32{1, 2, 3, 4, 5}, &wire.Topology{}
	for index, zone := range []string{"a", "a", "b", "c", "c"} {
		current.Nodes = append(current.Nodes, &wire.TopologyNode{Id: voters[index], Zone: zone})
	}
	current.Groups = []*wire.GroupPlacement{{Replicas: voters}}
	archive, reports := client.ArchiveSurvives, []*wire.PartitionStatus{{CurrentNodes: voters}}
	s := &Server{links: distantLinks{}, assessArchive: func(string) client.ArchiveSurvival { return archive }}
	status := &client.Status{Control: client.GroupStatus{Leader: "n5"}}
	require.True(t, s.assessZone(status, current, reports, "c").SurvivesLoss)
	require.Greater(t, s.getStatusTimeout(), 2*s.links.GetFarthestRoundTrip())

	silent := s.assessZone(status, current, []*wire.PartitionStatus{nil}, "c")
	require.Equal(t, client.ZoneStatus{Name: "c", FailingGroups: []string{}, UnknownGroups: []string{"control"}, Archive: archive}, silent)

	s.links = distantLinks{untrustedNodes: []group.NodeID{4, 5}}
	outvoted := s.assessZone(status, current, reports, "a")
	require.Equal(t, client.ZoneStatus{Name: "a", FailingGroups: []string{}, UntrustedClocks: []string{"n4", "n5"}, Archive: archive}, outvoted)
	require.True(t, s.assessZone(status, current, reports, "c").SurvivesLoss)

	s.links = distantLinks{brokenNode: 3}
	require.Equal(t, []string{"control"}, s.assessZone(status, current, reports, "c").FailingGroups)
	require.True(t, s.assessZone(status, current, reports, "b").SurvivesLoss)

	archive = client.ArchiveSurvivalUnknown
	require.False(t, s.assessZone(status, current, reports, "b").SurvivesLoss)
}
