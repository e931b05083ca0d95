package catalog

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
