package catalog

import "github.com/nivara-health/quorate/internal/library/schema"

// FindTableModule returns the module of which any version declares a table, or "". c may be nil.
func (c *Catalog) FindTableModule(entityType, table string) string {
	if c == nil {
		return ""
	}
	for _, version := range c.versions {
		if version.GetTables(entityType)[table] != nil {
			return version.Manifest.Module
		}
	}
	return ""
}

// ListVersions returns the accepted versions of the module name. c may be nil.
func (c *Catalog) ListVersions(name string) (versions []*schema.Module) {
	if c == nil {
		return nil
	}
	for _, module := range c.source.GetModules() {
		if module.Name == name {
			for _, accepted := range module.Versions {
				versions = append(versions, c.GetVersion(accepted.CodeHash))
			}
		}
	}
	return versions
}
