package config

import "slices"

// LostScopes lists the key scopes in which history that a restore has lost may have paid.
type LostScopes struct {
	Uses []LostScope `json:"uses"`
}

// LostScope is one of LostScopes.
type LostScope struct {
	Scope uint64 `json:"scope,string"`
	// CutUnixNanos is the latest log time of the restore's cut. A loss that begins after it is another one.
	CutUnixNanos int64 `json:"cut_unix_nanos,string"`
	// RequestTimeout is that of the backup's config. Earlier releases recorded none in the archive.
	RequestTimeout Duration `json:"request_timeout,omitzero"`
}

// HasOtherScope reports whether a loss that began at sinceUnixNanos may have paid outside scope. l may be nil.
func (l *LostScopes) HasOtherScope(scope uint64, sinceUnixNanos int64) bool {
	return l != nil && slices.ContainsFunc(l.Uses, func(use LostScope) bool {
		return use.Scope != scope && sinceUnixNanos <= use.CutUnixNanos
	})
}

// GetRequestTimeout returns the longest RequestTimeout of a loss that began at sinceUnixNanos, or 0. l may be nil.
func (l *LostScopes) GetRequestTimeout(sinceUnixNanos int64) (timeout Duration) {
	if l == nil {
		return 0
	}
	for _, use := range l.Uses {
		if sinceUnixNanos <= use.CutUnixNanos {
			timeout = max(timeout, use.RequestTimeout)
		}
	}
	return timeout
}

// AddScope returns a copy of l, which may be nil, in which added replaces any use of the same scope without a longer RequestTimeout.
func (l *LostScopes) AddScope(added LostScope) *LostScopes {
	result := &LostScopes{}
	if l != nil {
		result.Uses = slices.DeleteFunc(slices.Clone(l.Uses), func(use LostScope) bool {
			return use.Scope == added.Scope && use.RequestTimeout <= added.RequestTimeout
		})
	}
	result.Uses = append(result.Uses, added)
	return result
}

// attachLostScopes gives a gateway that was added again after a restore the scopes that it had in the lost history.
func (c *Cluster) attachLostScopes() {
	for index := range c.Gateways {
		gateway := &c.Gateways[index]
		if lost := c.LostGateways[gateway.Name]; lost != nil {
			for _, use := range lost.Uses {
				gateway.LostScopes = gateway.LostScopes.AddScope(use)
			}
		}
	}
}
