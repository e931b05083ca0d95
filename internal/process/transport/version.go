package transport

import (
	"fmt"

	"github.com/nivara-health/quorate/internal/library/version"
)

func (t *Transport) getRecordedProtocolVersion() uint32 {
	if t.config.GetRecordedProtocolVersion == nil {
		return version.OldestServed
	}
	return t.config.GetRecordedProtocolVersion()
}

// getVersions returns the protocol versions in which this node can still work with a peer.
func (t *Transport) getVersions() version.Range {
	versions := version.Served
	versions.Oldest = min(max(versions.Oldest, t.getRecordedProtocolVersion()), versions.Newest)
	return versions
}

// checkDialerVersions takes the dialer's getVersions, which begin with the version that it runs.
func (t *Transport) checkDialerVersions(text string) error {
	offered, err := version.ParseRange(text)
	switch own := t.getVersions(); {
	case err != nil:
		return err
	// Once the cluster has the version, such a dialer only lacks the catalog.
	case !version.Serving.AppliesAt(offered.Oldest) && !version.Serving.AppliesAt(t.getRecordedProtocolVersion()):
		err = fmt.Errorf("a peer runs a protocol version below %d, which the binary of node %s does not serve; either stop all nodes and start them with "+
			"that binary, or start it with its previous one, upgrade to the fifth release, and run 'quorate cluster finalize-upgrade'",
			version.OldestServed, t.config.NodeID)
		t.logEarlierPeer.Do(func() { t.config.Logger.Error("this node cannot join its peers", "error", err) })
		return err
	case !own.Overlaps(offered):
		return fmt.Errorf("the dialer needs a protocol version in %s, and node %s one in %s; upgrade the older binary", offered, t.config.NodeID, own)
	}
	return nil
}
