package catalog

import (
	"slices"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

// GetActiveVersion returns the manifest and code hash of module's active version. c may be nil.
func (c *Catalog) GetActiveVersion(module string) (manifest *wire.Manifest, codeHash []byte, refusal *Error) {
	versions, refusal := c.getVersions(module)
	if refusal != nil {
		return nil, nil, refusal
	}
	index := slices.IndexFunc(c.source.Modules, func(deployed *wire.CatalogModule) bool { return deployed.Name == module })
	return versions[0].Manifest, c.source.Modules[index].ActiveCodeHash, nil
}
