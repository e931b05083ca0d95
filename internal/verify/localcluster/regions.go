package localcluster

// Emulated regions are the zones a, b and c. Proxies in this process delay the connections between two regions, those
// of clients too. A region's archive location is a directory, so each node delays its own calls to it: the condition of
// each direction is therefore also in a file.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/library/delay"
	"github.com/nivara-health/quorate/internal/library/linkfile"
	"github.com/nivara-health/quorate/internal/protocol/roundtrip"
)

const (
	// DefaultRegionNodeCount is the least that gives each region two replicas of a group.
	DefaultRegionNodeCount = 6
	// LinkDirectoryName holds a file for each ordered pair of regions, such as a-b.
	LinkDirectoryName = "links"
)

// RegionNames are in the order of the archive's locations. Nodes belong to them in turn.
var RegionNames = [config.ReplicatedLocationCount]string{"a", "b", "c"}

// RoundTrips are those of a-b, a-c and b-c. The zero value means no regions.
type RoundTrips [3]config.Duration

// DefaultRoundTrips are typical of the east, the centre and the west of the United States.
var DefaultRoundTrips = RoundTrips{
	config.Duration(25 * time.Millisecond), config.Duration(45 * time.Millisecond), config.Duration(65 * time.Millisecond),
}

// orderRegions returns config.Cluster.ZoneOrder, or nil unless all regions are distant from each other.
func (r RoundTrips) orderRegions(preferredZone string) []string {
	if time.Duration(slices.Min(r[:])) < roundtrip.NearLimit {
		return nil
	}
	// This is the mean latency of topology.Distances: a client's round trip, and that to the nearest other region.
	estimateLatency := func(region string) (latency time.Duration) {
		if region == preferredZone {
			return 0
		}
		var roundTrips []time.Duration
		for _, other := range RegionNames {
			if other != region {
				roundTrips = append(roundTrips, r.GetRoundTrip(region, other))
			}
		}
		return (roundTrips[0]+roundTrips[1])/3 + slices.Min(roundTrips)
	}
	return slices.SortedStableFunc(slices.Values(RegionNames[:]), func(a, b string) int { return cmp.Compare(estimateLatency(a), estimateLatency(b)) })
}

// GetRoundTrip takes two of RegionNames.
func (r RoundTrips) GetRoundTrip(from, to string) time.Duration {
	if from == to {
		return 0
	}
	return time.Duration(r[slices.Index(RegionNames[:], from)+slices.Index(RegionNames[:], to)-1])
}

func (r RoundTrips) String() string {
	return fmt.Sprintf("%s,%s,%s", time.Duration(r[0]), time.Duration(r[1]), time.Duration(r[2]))
}

// selectRegionCPUs gives two fifths of cpus to each of a and b, which lead in turn, and the rest to c. On shared CPUs,
// a region that catches up would stall the others. Fewer than five stay shared.
func selectRegionCPUs(cpus []int, region string) []int {
	index := slices.Index(RegionNames[:], region)
	if len(cpus) < 5 || index < 0 {
		return cpus
	}
	share := 2 * len(cpus) / 5
	bounds := []int{0, share, 2 * share, len(cpus)}
	return cpus[bounds[index]:bounds[index+1]]
}

// Regions controls the links between the regions of a cluster. Its methods take RegionNames, and are safe for concurrent use.
type Regions struct {
	RoundTrips RoundTrips

	linkDirectory string
	paths         map[[2]string]*regionPath
	// proxies is complete once the cluster has started.
	proxies map[proxyKey]*link
}

type proxyKey struct {
	sourceRegion, targetAddress string
	isBetweenNodes              bool
}

func newRegions(roundTrips RoundTrips, clusterDirectory string) (*Regions, error) {
	r := &Regions{
		RoundTrips: roundTrips, linkDirectory: filepath.Join(clusterDirectory, LinkDirectoryName),
		paths: map[[2]string]*regionPath{}, proxies: map[proxyKey]*link{},
	}
	for _, from := range RegionNames {
		for _, to := range RegionNames {
			r.paths[[2]string{from, to}] = newRegionPath()
		}
	}
	if err := os.MkdirAll(r.linkDirectory, 0o700); err != nil {
		return nil, err
	}
	return r, r.Heal()
}

// SetLink sets the condition of what one region sends to another: nodes, clients and calls to archive locations.
// If from equals to, it applies only to the calls of the region's nodes to its own location.
func (r *Regions) SetLink(from, to string, condition linkfile.Condition) error {
	r.paths[[2]string{from, to}].setCondition(condition)
	return config.WriteFileAtomically(filepath.Join(r.linkDirectory, from+"-"+to), []byte(condition.String()+"\n"))
}

// GetNormalCondition returns the condition of a link without a fault.
func (r *Regions) GetNormalCondition(from, to string) linkfile.Condition {
	return linkfile.Condition{Delay: r.RoundTrips.GetRoundTrip(from, to) / 2}
}

// Heal ends every fault of a link.
func (r *Regions) Heal() (err error) {
	for pair := range r.paths {
		err = errors.Join(err, r.SetLink(pair[0], pair[1], r.GetNormalCondition(pair[0], pair[1])))
	}
	return err
}

// CutOff silences both directions between region and the others. Its nodes, clients and location still reach each other.
func (r *Regions) CutOff(region string) error {
	return errors.Join(r.CutOutbound(region), r.CutInbound(region))
}

// CutOutbound silences what region sends to the others.
func (r *Regions) CutOutbound(region string) error {
	return forOtherRegions(region, func(other string) error { return r.SetLink(region, other, linkfile.Condition{IsSilent: true}) })
}

// CutInbound silences what the others send to region.
func (r *Regions) CutInbound(region string) error {
	return forOtherRegions(region, func(other string) error { return r.SetLink(other, region, linkfile.Condition{IsSilent: true}) })
}

// Impair adds extraDelay and lossPercent to each direction between region and the others.
func (r *Regions) Impair(region string, extraDelay time.Duration, lossPercent float64) error {
	return forOtherRegions(region, func(other string) error {
		condition := linkfile.Condition{Delay: r.GetNormalCondition(region, other).Delay + extraDelay, LossPercent: lossPercent}
		return errors.Join(r.SetLink(region, other, condition), r.SetLink(other, region, condition))
	})
}

func forOtherRegions(region string, action func(other string) error) (err error) {
	for _, other := range RegionNames {
		if other != region {
			err = errors.Join(err, action(other))
		}
	}
	return err
}

// CountNodeBytes returns how much nodes have sent to nodes of other regions.
func (r *Regions) CountNodeBytes() (byteCount uint64) {
	for _, path := range r.paths {
		byteCount += path.nodeBytes.Load()
	}
	return byteCount
}

// FollowLinkFiles applies the changes that other programs make to the link files, until ctx ends.
// report receives a line for each change, and for each new error.
func (r *Regions) FollowLinkFiles(ctx context.Context, report func(line string)) {
	for lastErrors := map[[2]string]string{}; delay.SleepFor(ctx, linkfile.PollInterval); {
		for pair, path := range r.paths {
			name := pair[0] + "-" + pair[1]
			condition, err := linkfile.Read(filepath.Join(r.linkDirectory, name))
			if err != nil && lastErrors[pair] != err.Error() {
				lastErrors[pair] = err.Error()
				report(err.Error())
			} else if err == nil && condition != path.getCondition() {
				delete(lastErrors, pair)
				path.setCondition(condition)
				report(fmt.Sprintf("The link %s is now %s", name, condition))
			}
		}
	}
}

// getProxyAddress starts the proxy unless it runs.
func (r *Regions) getProxyAddress(key proxyKey, targetRegion string) (string, error) {
	if r.proxies[key] == nil {
		route := &regionRoute{r.paths[[2]string{key.sourceRegion, targetRegion}], r.paths[[2]string{targetRegion, key.sourceRegion}], key.isBetweenNodes}
		started, err := startLink(key.targetAddress, route)
		if err != nil {
			return "", fmt.Errorf("start the proxy from region %s to %s: %w", key.sourceRegion, key.targetAddress, err)
		}
		r.proxies[key] = started
	}
	return r.proxies[key].listener.Addr().String(), nil
}

// configureNode routes the node's connections to other regions through proxies, which lead to its present dial addresses.
func (r *Regions) configureNode(node *config.Node) (err error) {
	own, _ := node.Cluster.GetPeer(node.ID)
	if !slices.Contains(RegionNames[:], own.Zone) {
		return nil
	}
	if node.DialAddresses == nil {
		node.DialAddresses = map[group.NodeID]string{}
	}
	for _, peer := range node.Cluster.Nodes {
		if peer.Zone == own.Zone || !slices.Contains(RegionNames[:], peer.Zone) {
			continue
		}
		targetAddress, isProxied := node.DialAddresses[peer.ID]
		if !isProxied {
			targetAddress = peer.GetAddress()
		}
		if node.DialAddresses[peer.ID], err = r.getProxyAddress(proxyKey{own.Zone, targetAddress, true}, peer.Zone); err != nil {
			return err
		}
	}
	getLinkFiles := func(region string) [2]string {
		return [2]string{filepath.Join(LinkDirectoryName, own.Zone+"-"+region), filepath.Join(LinkDirectoryName, region+"-"+own.Zone)}
	}
	node.Archive.Zone, node.Archive.LinkFiles = RegionNames[0], getLinkFiles(RegionNames[0])
	node.Archive.OtherLocations = slices.Clone(node.Archive.OtherLocations)
	for index := range node.Archive.OtherLocations {
		other := &node.Archive.OtherLocations[index]
		other.Zone, other.LinkFiles = RegionNames[index+1], getLinkFiles(RegionNames[index+1])
	}
	return nil
}

// startClientProxies gives the clients of each region a proxy to each of nodes in another.
func (r *Regions) startClientProxies(nodes []*Node) error {
	for _, region := range RegionNames {
		for _, node := range nodes {
			if node.Zone == region || !slices.Contains(RegionNames[:], node.Zone) {
				continue
			}
			if _, err := r.getProxyAddress(proxyKey{region, node.getAddress(), false}, node.Zone); err != nil {
				return err
			}
		}
	}
	return nil
}

func (n *Node) getAddress() string {
	parsed, _ := url.Parse(n.URL) // The node's config has validated it.
	return parsed.Host
}

func (r *Regions) close() error {
	err := r.Heal()
	for _, proxy := range r.proxies {
		Proxy{proxy}.Close()
	}
	return err
}

// ListRegionNodes returns the nodes whose zone is region.
func (c *Cluster) ListRegionNodes(region string) []*Node {
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(node *Node) bool { return node.Zone != region })
}

// GetRegionClusterFile returns the cluster file of a client in region. It requires Cluster.Regions.
func (c *Cluster) GetRegionClusterFile(region string) *client.ClusterFile {
	file := c.GetClusterFile()
	for index, node := range c.Nodes {
		if proxy := c.Regions.proxies[proxyKey{region, node.getAddress(), false}]; proxy != nil {
			file.Nodes[index].DialAddress = proxy.listener.Addr().String()
		}
	}
	return file
}

// GetRegionClusterFilePath returns the path at which WriteClusterFile stores GetRegionClusterFile.
func (c *Cluster) GetRegionClusterFilePath(region string) string {
	return c.getPath("cluster-" + region + ".json")
}

// SilenceRegion is the loss of a region as the others see it: its nodes are paused, and it is cut off with its location.
func (c *Cluster) SilenceRegion(region string) (err error) {
	for _, node := range c.ListRegionNodes(region) {
		err = errors.Join(err, node.Pause())
	}
	return errors.Join(err, c.Regions.CutOff(region))
}

// ResumeRegion ends SilenceRegion, and every other fault of a link.
func (c *Cluster) ResumeRegion(region string) error {
	err := c.Regions.Heal()
	for _, node := range c.ListRegionNodes(region) {
		err = errors.Join(err, node.Resume())
	}
	return err
}
