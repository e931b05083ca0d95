package catalog

import "github.com/nivara-health/quorate/internal/contract/wire"

// GetCredentials returns the cluster's tokens, which only a node's catalog has. c may be nil.
func (c *Catalog) GetCredentials() []*wire.Credential {
	if c == nil {
		return nil
	}
	return c.source.GetCredentials()
}
