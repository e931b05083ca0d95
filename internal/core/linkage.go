package core

// A request runs under one version of each module that it can call: those that are active on its home when it
// begins. An attempt carries their code hashes, so an activation that has reached only some of its partitions
// changes neither its declared entities nor its callees.

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/library/schema"
	"github.com/nivara-health/quorate/internal/library/version"
)

const codeHashBytes = len(execution.CodeHash{})

// linkage is a module version with one version of each module that it can reach by calls. It is immutable.
// That of a version without imports is nil.
type linkage struct {
	// versions begins with the version whose handler receives the request.
	versions []*moduleVersion
	// callees is indexed like versions.
	callees schema.Linkage
	// calleeCodeHashes concatenates the code hashes of versions[1:].
	calleeCodeHashes []byte
	// importError is that of the first import that its callee does not serve. No caller is activated without its callees.
	importError error
}

// newLinkage takes each module's version from findVersion, which returns nil for a module that is not deployed.
func newLinkage(root *moduleVersion, findVersion func(module string) *moduleVersion) *linkage {
	if len(root.Manifest.Imports) == 0 {
		return nil
	}
	l := &linkage{versions: []*moduleVersion{root}}
	var modules []*schema.Module
	for index := 0; index < len(l.versions); index++ {
		modules = append(modules, l.versions[index].Module)
		for _, imported := range l.versions[index].Manifest.Imports {
			if version := findVersion(imported.Module); version != nil && l.findVersion(imported.Module) == nil {
				l.versions = append(l.versions, version)
				l.calleeCodeHashes = append(l.calleeCodeHashes, version.codeHash[:]...)
			}
		}
	}
	l.callees = schema.LinkModules(modules)
	for _, callee := range slices.Concat(l.callees...) {
		if callee.Module != nil {
			l.importError = cmp.Or(l.importError, callee.Err)
		}
	}
	return l
}

// checkImports returns an error, from protocol 3, if a call of linked would reject a valid command for good. Deployments
// rule that out, but a restore skips to the newest version of each module, one module at a time.
func (t *ModuleTable) checkImports(linked *linkage) error {
	if linked == nil || !version.ImportChecks.AppliesAt(t.metadata.Version) {
		return nil
	}
	return linked.importError
}

func (l *linkage) listVersions() []*moduleVersion {
	if l == nil {
		return nil
	}
	return l.versions
}

func (l *linkage) findVersion(module string) *moduleVersion {
	for _, version := range l.listVersions() {
		if version.Manifest.Module == module {
			return version
		}
	}
	return nil
}

func (l *linkage) getCallees() schema.Linkage {
	if l == nil {
		return nil
	}
	return l.callees
}

func (l *linkage) getCalleeCodeHashes() []byte {
	if l == nil {
		return nil
	}
	return l.calleeCodeHashes
}

// linkActiveVersions links root, which may be nil, with the active versions of the other modules.
func (t *ModuleTable) linkActiveVersions(root *moduleVersion) *linkage {
	if root == nil || len(root.Manifest.Imports) == 0 {
		return nil
	}
	linked := t.activeLinkages[root]
	if linked == nil {
		linked = newLinkage(root, t.getActiveVersion)
		t.activeLinkages[root] = linked
	}
	return linked
}

// joinActiveCodeHashes concatenates the active code hashes of module and of the modules that it can call.
func (t *ModuleTable) joinActiveCodeHashes(module string) []byte {
	calleeCodeHashes := t.linkActiveVersions(t.getActiveVersion(module)).getCalleeCodeHashes()
	return append(slices.Clip(t.active[module].GetCodeHash()), calleeCodeHashes...)
}

// HasActiveVersions reports whether attempt runs under the versions that a new one would.
func (t *ModuleTable) HasActiveVersions(attempt *corepb.Attempt) bool {
	return slices.Equal(slices.Concat(attempt.CodeHash, attempt.CalleeCodeHashes), t.joinActiveCodeHashes(attempt.Command.Module))
}

// listModuleAndCallers returns the active module and those that can call it, also indirectly, in order of name.
func (t *ModuleTable) listModuleAndCallers(module string) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(t.active)), func(name string) bool {
		return name != module && t.linkActiveVersions(t.getActiveVersion(name)).findVersion(module) == nil
	})
}

// linkPinnedVersions returns the versions of an attempt. The first result is nil unless all of them are staged.
func (t *ModuleTable) linkPinnedVersions(codeHash, calleeCodeHashes []byte) (*moduleVersion, *linkage) {
	root := t.getVersion(codeHash)
	if active := t.linkActiveVersions(root); root == nil || bytes.Equal(active.getCalleeCodeHashes(), calleeCodeHashes) {
		return root, active
	}
	var pinned linkage
	for calleeCodeHash := range slices.Chunk(calleeCodeHashes, codeHashBytes) {
		version := t.getVersion(calleeCodeHash)
		if version == nil {
			return nil, nil
		}
		pinned.versions = append(pinned.versions, version)
	}
	return root, newLinkage(root, pinned.findVersion)
}
