package catalog

import "github.com/nivara-health/quorate/internal/schema"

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

// ListLaterVersions returns the versions of a module that were accepted after version, which GetVersion has returned.
// c may be nil.
func (c *Catalog) ListLaterVersions(version *schema.Module) (later []*schema.Module) {
	if c == nil {
		return nil
	}
	for _, module := range c.source.GetModules() {
		isLater := false
		for _, accepted := range module.Versions {
			if compiled := c.GetVersion(accepted.CodeHash); isLater {
				later = append(later, compiled)
			} else {
				isLater = compiled == version
			}
		}
	}
	return later
}
