package partition

import (
	"github.com/nivara-health/quorate/internal/group"
	"github.com/nivara-health/quorate/internal/session"
	"github.com/nivara-health/quorate/internal/version"
)

// getProtocolVersion returns the version for a new entry: the cluster's, never the build's newest, which other
// replicas may lack.
func (p *Partition) getProtocolVersion() uint32 {
	if p.config.GetProtocolVersion == nil {
		return version.First
	}
	return p.config.GetProtocolVersion()
}

// getEntryTerm returns Entry.term for a new entry. The state's version counts too: this node may not have heard of an
// upgrade that an earlier leader has logged.
func (l *leader) getEntryTerm() uint32 {
	if max(l.getProtocolVersion(), l.machine.GetProtocolVersion()) < version.Second {
		return 0
	}
	firstTerm := l.machine.GetLineage().GetEpoch() << group.EpochShift
	return uint32((l.term - firstTerm) % session.TermCount)
}
