package modules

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

// CodeHashBytes is the size of each element of a concatenation of code hashes.
const CodeHashBytes = len(execution.CodeHash{})

// Linkage is a module version with one version of each module that it can reach by calls. It is immutable.
// That of a version without imports is nil.
type Linkage struct {
	// Versions begins with the version whose handler receives the request.
	Versions []*Version
	// Callees is indexed like versions.
	Callees schema.Linkage
	// calleeCodeHashes concatenates the code hashes of versions[1:].
	calleeCodeHashes []byte
	// importError is that of the first import that its callee does not serve. No caller is activated without its callees.
	importError error
}

// NewLinkage takes each module's version from FindVersion, which returns nil for a module that is not deployed.
func NewLinkage(root *Version, findVersion func(module string) *Version) *Linkage {
	if len(root.Manifest.Imports) == 0 {
		return nil
	}
	l := &Linkage{Versions: []*Version{root}}
	var modules []*schema.Module
	for index := 0; index < len(l.Versions); index++ {
		modules = append(modules, l.Versions[index].Module)
		for _, imported := range l.Versions[index].Manifest.Imports {
			if version := findVersion(imported.Module); version != nil && l.FindVersion(imported.Module) == nil {
				l.Versions = append(l.Versions, version)
				l.calleeCodeHashes = append(l.calleeCodeHashes, version.CodeHash[:]...)
			}
		}
	}
	l.Callees = schema.LinkModules(modules)
	for _, callee := range slices.Concat(l.Callees...) {
		if callee.Module != nil {
			l.importError = cmp.Or(l.importError, callee.Err)
		}
	}
	return l
}

// CheckImports returns an error, from protocol 3, if a call of linked would reject a valid command for good. Deployments
// rule that out, but a restore skips to the newest version of each module, one module at a time.
func (t *Table) CheckImports(linked *Linkage) error {
	if linked == nil || !version.ImportChecks.AppliesAt(t.metadata.Version) {
		return nil
	}
	return linked.importError
}

// ListVersions returns the root version and then its callees.
func (l *Linkage) ListVersions() []*Version {
	if l == nil {
		return nil
	}
	return l.Versions
}

// FindVersion returns nil unless l has a version of module.
func (l *Linkage) FindVersion(module string) *Version {
	for _, version := range l.ListVersions() {
		if version.Manifest.Module == module {
			return version
		}
	}
	return nil
}

// GetCallees is indexed like ListVersions.
func (l *Linkage) GetCallees() schema.Linkage {
	if l == nil {
		return nil
	}
	return l.Callees
}

// GetCalleeCodeHashes concatenates the code hashes of the callees.
func (l *Linkage) GetCalleeCodeHashes() []byte {
	if l == nil {
		return nil
	}
	return l.calleeCodeHashes
}

// LinkActiveVersions links root, which may be nil, with the active versions of the other modules.
func (t *Table) LinkActiveVersions(root *Version) *Linkage {
	if root == nil || len(root.Manifest.Imports) == 0 {
		return nil
	}
	linked := t.activeLinkages[root]
	if linked == nil {
		linked = NewLinkage(root, t.GetActiveVersion)
		t.activeLinkages[root] = linked
	}
	return linked
}

// JoinActiveCodeHashes concatenates the active code hashes of module and of the modules that it can call.
func (t *Table) JoinActiveCodeHashes(module string) []byte {
	calleeCodeHashes := t.LinkActiveVersions(t.GetActiveVersion(module)).GetCalleeCodeHashes()
	return append(slices.Clip(t.active[module].GetCodeHash()), calleeCodeHashes...)
}

// HasActiveVersions reports whether attempt runs under the versions that a new one would.
func (t *Table) HasActiveVersions(attempt *corepb.Attempt) bool {
	return slices.Equal(slices.Concat(attempt.CodeHash, attempt.CalleeCodeHashes), t.JoinActiveCodeHashes(attempt.Command.Module))
}

// ListModuleAndCallers returns the active module and those that can call it, also indirectly, in order of name.
func (t *Table) ListModuleAndCallers(module string) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(t.active)), func(name string) bool {
		return name != module && t.LinkActiveVersions(t.GetActiveVersion(name)).FindVersion(module) == nil
	})
}

// LinkPinnedVersions returns the versions of an attempt. The first result is nil unless all of them are staged.
func (t *Table) LinkPinnedVersions(codeHash, calleeCodeHashes []byte) (*Version, *Linkage) {
	root := t.GetVersion(codeHash)
	if active := t.LinkActiveVersions(root); root == nil || bytes.Equal(active.GetCalleeCodeHashes(), calleeCodeHashes) {
		return root, active
	}
	var pinned Linkage
	for calleeCodeHash := range slices.Chunk(calleeCodeHashes, CodeHashBytes) {
		version := t.GetVersion(calleeCodeHash)
		if version == nil {
			return nil, nil
		}
		pinned.Versions = append(pinned.Versions, version)
	}
	return root, NewLinkage(root, pinned.FindVersion)
}
