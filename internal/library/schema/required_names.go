package schema

// An earlier version preserves the fields that it lacks, but neither reads nor updates them. Where that would
// corrupt data, a version lists those names as required, and no version without them can become active again.

import (
	"fmt"
	"slices"
	"strings"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

// validateRequired is no part of Compile, which must accept whatever a build without this check has logged.
func validateRequired(manifest *wire.Manifest) error {
	set := newNameSet(manifest)
	for _, name := range manifest.Required {
		if !set.stored[name] {
			return fmt.Errorf("%.200q is listed in Module.Required, but the module does not declare it", name)
		}
	}
	return nil
}

// checkRequiredNames compares the target of a rollback with every version, since data outlives the version that wrote it.
func checkRequiredNames(deployed *wire.CatalogModule, target *wire.Manifest) error {
	if version, missing := findUnmetRequirement(deployed.Versions, target); version != nil {
		return fmt.Errorf("module %s cannot roll back to a version that lacks %s: version %.6x lists that in Module.Required, "+
			"because its data is unsafe without it; deploy a corrected version instead",
			deployed.Name, formatNames(missing), version.CodeHash)
	}
	return nil
}

// CheckFallback returns an error if a send or callback must not run under the inactive version fallback. versions may be of any module.
func CheckFallback(versions []*wire.ModuleVersion, fallback *wire.Manifest) error {
	if version, missing := findUnmetRequirement(versions, fallback); version != nil {
		return fmt.Errorf("the active version cannot run it, and its original version lacks %s, which version %.6x lists in Module.Required",
			formatNames(missing), version.CodeHash)
	}
	return nil
}

// FindMissingName returns the first of required, another version's Module.Required, that target neither declares nor drops, or "".
func FindMissingName(required []string, target *wire.Manifest) string {
	set := newNameSet(target)
	if index := slices.IndexFunc(required, func(name string) bool { return !set.stored[name] && !set.dropsName(name) }); index >= 0 {
		return required[index]
	}
	return ""
}

// DeclaresNames reports whether manifest has all of names. One that it drops does not count.
func DeclaresNames(manifest *wire.Manifest, names []string) bool {
	set := newNameSet(manifest)
	return !slices.ContainsFunc(names, func(name string) bool { return !set.stored[name] })
}

// dropsName reports whether the version drops name, or a name that contains it.
func (s nameSet) dropsName(name string) bool {
	for ; name != ""; name = getParentName(name) {
		if s.dropped[name] {
			return true
		}
	}
	return false
}

// getParentName returns the storedName that has name among its children, or "".
func getParentName(name string) string {
	kind, path, _ := strings.Cut(name, " ")
	switch end, dotIndex := strings.LastIndex(path, "/"), strings.LastIndex(path, "."); {
	case end < 0:
		return ""
	case dotIndex > end && (kind == "field" || kind == "payload"):
		return kind + " " + path[:dotIndex]
	case kind == "field" && strings.Contains(path[:end], "/"):
		return "table " + path[:end]
	case kind == "field":
		return "reference " + path[:end]
	case kind == "table" || kind == "timer":
		return "entity " + path[:end]
	default:
		return "effect " + path[:end]
	}
}

// findUnmetRequirement returns the first version of target's module that requires names that target lacks, or nil.
func findUnmetRequirement(versions []*wire.ModuleVersion, target *wire.Manifest) (requiring *wire.ModuleVersion, missing []string) {
	set := newNameSet(target)
	for _, version := range versions {
		if version.Manifest.GetModule() != target.Module {
			continue
		}
		required := slices.Sorted(slices.Values(version.Manifest.GetRequired()))
		if missing = set.findMissingNames(listStoredNames(version.Manifest), required); len(missing) > 0 {
			return version, missing
		}
	}
	return nil, nil
}

// findMissingNames returns those of names, at any depth, that are in sortedRequired, and that the version neither has nor drops.
func (s nameSet) findMissingNames(names []storedName, sortedRequired []string) (missing []string) {
	for _, name := range names {
		if s.dropped[name.text] {
			continue
		}
		if _, isRequired := slices.BinarySearch(sortedRequired, name.text); isRequired && !s.stored[name.text] {
			missing = append(missing, name.text)
		}
		missing = append(missing, s.findMissingNames(name.children, sortedRequired)...)
	}
	return missing
}
