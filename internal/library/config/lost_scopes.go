package config

import (
	"cmp"
	"maps"
	"slices"
)

// LostScopes lists the key scopes in which history that a restore has lost may have paid.
// Only the restores of earlier releases, and those onto a new archive, write it.
type LostScopes struct {
	Uses []LostScope `json:"uses"`
}

// LostScope is one of LostScopes.
type LostScope struct {
	Scope uint64 `json:"scope,string"`
	// CutUnixNanos is the latest log time of the restore's cut. A loss that begins after it is another one.
	CutUnixNanos int64 `json:"cut_unix_nanos,string"`
	// RequestTimeout is only parsed.
	RequestTimeout Duration `json:"request_timeout,omitzero"`
}

// HasOtherScope reports whether a loss that began at sinceUnixNanos may have paid outside scope. l may be nil.
func (l *LostScopes) HasOtherScope(scope uint64, sinceUnixNanos int64) bool {
	return l != nil && slices.ContainsFunc(l.Uses, func(use LostScope) bool {
		return use.Scope != scope && sinceUnixNanos <= use.CutUnixNanos
	})
}

// HasLostScopes reports whether c lists a scope for a loss that began at sinceUnixNanos.
func (c *Cluster) HasLostScopes(sinceUnixNanos int64) bool {
	all := slices.Collect(maps.Values(c.LostGateways))
	for index := range c.Gateways {
		all = append(all, c.Gateways[index].LostScopes)
	}
	return slices.ContainsFunc(all, func(scopes *LostScopes) bool { return scopes.HasOtherScope(0, sinceUnixNanos) })
}

// attachLostScopes gives a gateway that was added again after a restore the scopes that it had in the lost history.
func (c *Cluster) attachLostScopes() {
	for index := range c.Gateways {
		gateway := &c.Gateways[index]
		if lost := c.LostGateways[gateway.Name]; lost != nil {
			gateway.LostScopes = &LostScopes{Uses: slices.Concat(cmp.Or(gateway.LostScopes, &LostScopes{}).Uses, lost.Uses)}
		}
	}
}
