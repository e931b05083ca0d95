package schema

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

// maxReportedNameCount bounds the names in one error.
const maxReportedNameCount = 32

// storedName is a permanent name under which a cluster keeps data, in the syntax of Manifest.dropped.
type storedName struct {
	text string
	// children are the names that disappear with this one.
	children []storedName
}

func listStoredNames(manifest *wire.Manifest) (names []storedName) {
	for _, entityType := range manifest.GetEntityTypes() {
		if IsReferenceTable(entityType) {
			fields := listFieldNames("field "+entityType.Name+"/", entityType.Tables[0].Row)
			names = append(names, storedName{"reference " + entityType.Name, fields})
			continue
		}
		var children []storedName
		for _, table := range entityType.Tables {
			path := entityType.Name + "/" + table.Name
			children = append(children, storedName{"table " + path, listFieldNames("field "+path+"/", table.Row)})
		}
		for _, timer := range entityType.Timers {
			children = append(children, storedName{text: "timer " + entityType.Name + "/" + timer})
		}
		names = append(names, storedName{"entity " + entityType.Name, children})
	}
	for _, effect := range manifest.GetEffects() {
		children := listFieldNames("payload "+effect.Name+"/", effect.Payload)
		children = append(children, storedName{text: "gateway " + effect.Name + "/" + effect.Gateway})
		if effect.Callback != "" {
			children = append(children, storedName{text: "callback " + effect.Name + "/" + effect.Callback})
		}
		names = append(names, storedName{"effect " + effect.Name, children})
	}
	for _, job := range manifest.GetJobs() {
		names = append(names, storedName{text: "job " + job.Name})
	}
	return names
}

func listFieldNames(prefix string, fields []*wire.Field) (names []storedName) {
	for _, field := range fields {
		names = append(names, storedName{prefix + field.Name, listFieldNames(prefix+field.Name+".", field.Fields)})
	}
	return names
}

// nameSet holds the stored names of one version, at every depth, and the names that it declares dropped.
type nameSet struct{ stored, dropped map[string]bool }

func newNameSet(manifest *wire.Manifest) nameSet {
	set := nameSet{stored: map[string]bool{}, dropped: map[string]bool{}}
	set.addStored(listStoredNames(manifest))
	for _, name := range manifest.GetDropped() {
		set.dropped[name] = true
	}
	return set
}

func (s nameSet) addStored(names []storedName) {
	for _, name := range names {
		s.stored[name.text] = true
		s.addStored(name.children)
	}
}

// findOrphans returns the outermost of names that the version neither has nor declares dropped.
func (s nameSet) findOrphans(names []storedName) (orphans []string) {
	for _, name := range names {
		if s.stored[name.text] {
			orphans = append(orphans, s.findOrphans(name.children)...)
		} else if !s.dropped[name.text] {
			orphans = append(orphans, name.text)
		}
	}
	return orphans
}

// ListHiddenNames returns the stored names of active that target neither has nor declares dropped.
// After a rollback to target, their data is kept, but no handler reads it.
func ListHiddenNames(active, target *wire.Manifest) []string {
	hidden := newNameSet(target).findOrphans(listStoredNames(active))
	return slices.DeleteFunc(hidden, func(name string) bool {
		return strings.HasPrefix(name, "timer ") && isFromFirstRelease(target)
	})
}

// isFromFirstRelease recognizes a manifest that omits its timers by its tables, which then have no kind.
func isFromFirstRelease(manifest *wire.Manifest) bool {
	return slices.ContainsFunc(manifest.GetEntityTypes(), func(entityType *wire.EntityType) bool {
		return len(entityType.Tables) > 0 && entityType.Tables[0].Kind == wire.TableKind_TABLE_KIND_UNSPECIFIED
	})
}

func validateDropped(manifest *wire.Manifest) error {
	if len(manifest.Dropped) == 0 {
		return nil
	}
	set := newNameSet(manifest)
	for _, name := range manifest.Dropped {
		if set.stored[name] {
			return fmt.Errorf("%.200q is listed in Module.Dropped, but the module still declares it", name)
		}
	}
	return nil
}

// checkOrphans compares a new version with every earlier one: data outlives a rollback of the version that wrote it.
func checkOrphans(deployed *wire.CatalogModule, candidate *wire.Manifest) error {
	set := newNameSet(candidate)
	var orphans []string
	for _, version := range deployed.Versions {
		orphans = append(orphans, set.findOrphans(listStoredNames(version.Manifest))...)
	}
	if len(orphans) == 0 {
		return nil
	}
	return fmt.Errorf("module %s would orphan the data that earlier versions stored under %s; "+
		"restore these names or, to abandon their data, list them in Module.Dropped", deployed.Name, formatNames(orphans))
}

// checkRevertedRename allows a rollback that only hides names, which undoes an addition. One that also
// revives a name undoes a rename: it would answer from stale data while the current data is hidden.
// Every later version counts besides the active one: a rollback to one that has both names leaves the old name stale.
func checkRevertedRename(deployed *wire.CatalogModule, target *wire.Manifest) error {
	isLater := false
	var err error
	for _, version := range deployed.Versions {
		isActive, isTarget := bytes.Equal(version.CodeHash, deployed.ActiveCodeHash), proto.Equal(version.Manifest, target)
		switch {
		case isActive && isTarget:
			return nil
		case isTarget:
			isLater = true
		case err == nil && (isActive || isLater):
			err = checkRevivedNames(version.Manifest, target)
		}
	}
	return err
}

func checkRevivedNames(later, target *wire.Manifest) error {
	hidden := ListHiddenNames(later, target)
	revived := nameSet{stored: newNameSet(later).stored}.findOrphans(listStoredNames(target))
	if len(hidden) == 0 || len(revived) == 0 {
		return nil
	}
	return fmt.Errorf("rolling back module %s would hide the data under %s and read stale data under %s; "+
		"to accept that, deploy the earlier sources with the hidden names in Module.Dropped",
		target.Module, formatNames(hidden), formatNames(revived))
}

// checkRowAddresses refuses a change that keeps a name but moves its data. Manifests of the first release
// record neither a table's kind nor an effect's entity type.
func (m *Module) checkRowAddresses(earlier *wire.Manifest) error {
	effectOwners := map[string]string{}
	for _, entityType := range m.Manifest.EntityTypes {
		for _, effect := range entityType.Effects {
			effectOwners[effect] = entityType.Name
		}
	}
	for _, entityType := range earlier.GetEntityTypes() {
		for _, table := range entityType.Tables {
			if kind := m.GetTables(entityType.Name)[table.Name].GetKind(); kind != 0 && table.Kind != 0 && kind != table.Kind {
				return fmt.Errorf("table %s of entity type %s: changes between a record and a table, which hides its rows",
					table.Name, entityType.Name)
			}
		}
		for _, effect := range entityType.Effects {
			if owner := effectOwners[effect]; owner != "" && owner != entityType.Name {
				return fmt.Errorf("effect %s: entity type changes from %s to %s, which changes its idempotency keys",
					effect, entityType.Name, owner)
			}
		}
	}
	return nil
}

func formatNames(names []string) string {
	names = slices.Compact(slices.Sorted(slices.Values(names)))
	text := `"` + strings.Join(names[:min(len(names), maxReportedNameCount)], `", "`) + `"`
	if len(names) > maxReportedNameCount {
		text += fmt.Sprintf(" and %d more", len(names)-maxReportedNameCount)
	}
	return text
}
