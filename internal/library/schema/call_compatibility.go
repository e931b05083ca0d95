package schema

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

// CheckCalls returns an error if deploying or rolling back to candidate could make a call fail, as caller or as
// callee, or close a cycle of calls. pendingCodeHashes are the deployments in progress. Until one has completed, a
// partition may run either version of its module, so candidate must suit both.
func CheckCalls(catalog *wire.Catalog, pendingCodeHashes [][]byte, candidate *wire.Manifest) error {
	others := listRunningVersions(catalog, pendingCodeHashes, candidate.Module)
	for _, imported := range candidate.Imports {
		if !slices.ContainsFunc(catalog.GetModules(), func(module *wire.CatalogModule) bool {
			return module.Name == imported.Module && len(module.ActiveCodeHash) > 0
		}) {
			return fmt.Errorf("%s calls %s, but module %s is not deployed; deploy it first",
				candidate.Module, formatImport(imported), imported.Module)
		}
	}
	for _, other := range others {
		for _, pair := range [][2]*wire.Manifest{{candidate, other.Manifest}, {other.Manifest, candidate}} {
			if err := checkImports(pair[0], pair[1]); err != nil {
				return fmt.Errorf("incompatible with version %.6x of module %s: %w", other.CodeHash, other.Manifest.Module, err)
			}
		}
	}
	if cycle := findCallPath(others, candidate, candidate.Module, map[*wire.Manifest]bool{}); cycle != nil {
		return fmt.Errorf("modules would call each other in a cycle: %s; replace one call with a send",
			strings.Join(cycle, " -> "))
	}
	return nil
}

func listRunningVersions(
	catalog *wire.Catalog, pendingCodeHashes [][]byte, excludedModule string,
) (versions []*wire.ModuleVersion) {
	for _, module := range catalog.GetModules() {
		for _, version := range module.Versions {
			isVersion := func(codeHash []byte) bool { return bytes.Equal(codeHash, version.CodeHash) }
			isRunning := isVersion(module.ActiveCodeHash) || slices.ContainsFunc(pendingCodeHashes, isVersion)
			if isRunning && module.Name != excludedModule {
				versions = append(versions, version)
			}
		}
	}
	return versions
}

func checkImports(caller, callee *wire.Manifest) error {
	for _, imported := range caller.Imports {
		if imported.Module != callee.Module {
			continue
		}
		if err := checkImport(imported, callee); err != nil {
			return fmt.Errorf("%s calls %s: %w", caller.Module, formatImport(imported), err)
		}
	}
	return nil
}

// findCallPath returns the modules along a chain of imports from caller to module, or nil.
func findCallPath(
	versions []*wire.ModuleVersion, caller *wire.Manifest, module string, visited map[*wire.Manifest]bool,
) []string {
	visited[caller] = true
	for _, imported := range caller.Imports {
		if imported.Module == module {
			return []string{caller.Module, module}
		}
		for _, version := range versions {
			if callee := version.Manifest; callee.Module == imported.Module && !visited[callee] {
				if path := findCallPath(versions, callee, module, visited); path != nil {
					return slices.Insert(path, 0, caller.Module)
				}
			}
		}
	}
	return nil
}
