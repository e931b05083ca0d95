package partition

import "github.com/nivara-health/quorate/internal/library/version"

// getProtocolVersion returns the version for a new entry: the cluster's, never the build's newest, which other replicas may lack.
func (p *Partition) getProtocolVersion() uint32 {
	if p.config.GetProtocolVersion == nil {
		return version.First
	}
	return p.config.GetProtocolVersion()
}
