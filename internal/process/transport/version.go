package transport

import (
	"fmt"

	"github.com/nivara-health/quorate/internal/library/version"
)

// getVersions returns the protocol versions in which this node can still work with a peer.
func (t *Transport) getVersions() version.Range {
	versions := version.Supported
	oldest := max(versions.Oldest, version.OldestPeer)
	if t.config.GetProtocolVersion != nil {
		oldest = max(oldest, t.config.GetProtocolVersion())
	}
	versions.Oldest = min(oldest, versions.Newest)
	return versions
}

func (t *Transport) checkDialerVersions(text string) error {
	offered, err := version.ParseRange(text)
	if own := t.getVersions(); err == nil && !own.Overlaps(offered) {
		return fmt.Errorf("the dialer needs a protocol version in %s, and node %s one in %s; upgrade the older binary, "+
			"and take one without protocol %d through the release with it first", offered, t.config.NodeID, own, version.OldestPeer)
	}
	return err
}
