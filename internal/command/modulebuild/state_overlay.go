package modulebuild

// The build adds package statewalk to the dependencies of the author's Go module, and to each package outside the standard library and the SDK
// a file that registers the package's variables.

import (
	"embed"
	"fmt"
	"go/types"
	"io/fs"
	"path"
	"path/filepath"
	"slices"
	"strings"
)

const (
	// stateWalkPath is not below the author's Go module, where a path element "internal" would hide it from the dependencies.
	stateWalkPath = "quorate.invalid/statewalk"
	// stateWalkGoVersion is the language version of its sources. The SDK requires a later one.
	stateWalkGoVersion = "1.23"
	registrationSource = `package %s

import quorateStateWalk %q

func init() {
	quorateStateWalk.Register(%q, func(quorateWalker *quorateStateWalk.Walker) {
%s	})
}
`
)

//go:embed statewalk/*.go
var stateWalkFiles embed.FS

// readStateWalkSources returns the sources of package statewalk by their file names.
func readStateWalkSources() map[string]string {
	sources := map[string]string{}
	// An embedded file cannot fail to be read.
	paths, _ := fs.Glob(stateWalkFiles, "statewalk/*.go")
	for _, name := range paths {
		content, _ := stateWalkFiles.ReadFile(name)
		sources[path.Base(name)] = string(content)
	}
	return sources
}

// getRegistrationName returns a file name that sorts last in the package, so that its init functions run last.
func (p *goPackage) getRegistrationName() string {
	return strings.TrimSuffix(slices.Max(p.GoFiles), ".go") + "z_quorate.go"
}

// generateOverlay returns the added and changed files.
func (r *hazardReport) generateOverlay() (*overlay, error) {
	generated := &overlay{sources: map[string]string{}, aliases: map[string]string{}, compilerFlags: map[string]string{}}
	if slices.ContainsFunc(r.sourcePackages, func(current sourcePackage) bool { return len(current.GoFiles) == 0 }) || len(r.sourcePackages) == 0 {
		return generated, nil // The compiler reports the missing package.
	}
	for _, current := range r.sourcePackages {
		var visits strings.Builder
		for _, name := range current.checked.Types.Scope().Names() {
			if _, isVariable := current.checked.Types.Scope().Lookup(name).(*types.Var); isVariable {
				fmt.Fprintf(&visits, "quorateWalker.VisitVariable(%q, %q, &%s)\n", current.ImportPath, name, name)
			}
		}
		source := fmt.Sprintf(registrationSource, current.Name, stateWalkPath, current.ImportPath, &visits)
		if current.Name == "main" {
			source += "\nfunc init() { quorateStateWalk.EndCaptures() }\n"
		}
		generated.sources[filepath.Join(current.Dir, current.getRegistrationName())] = source
		if err := r.addCaptureSources(generated, current); err != nil {
			return nil, err
		}
	}
	sources := readStateWalkSources()
	sources["exempt.go"] = fmt.Sprintf("package statewalk\n\nfunc init() { ExemptPaths = %#v }\n", r.listExemptPaths())
	sources["go.mod"] = formatGoMod(stateWalkPath, stateWalkGoVersion)
	return generated, generated.rewriteGoMod(r.sourcePackages, sources)
}

// listExemptPaths returns the packages whose state the sandbox does not check.
func (r *hazardReport) listExemptPaths() []string {
	paths := slices.Concat(r.sdkPaths, r.resettablePaths)
	if slices.Contains(paths, r.sourcePackages[len(r.sourcePackages)-1].ImportPath) {
		paths = append(paths, "main") // Its path at run time.
	}
	return paths
}
