package modulebuild

// The build adds package statewalk to the author's Go module, and to each of its packages a file that registers the
// package's variables. They exist only in an overlay of the go command, which cannot extend a downloaded dependency.

import (
	_ "embed"
	"encoding/json"
	"fmt"
	"go/types"
	"os"
	"path/filepath"
	"strconv"
	"strings"
)

const (
	stateWalkDirectory = "quorate_statewalk"
	registrationFile   = "zz_quorate_state.go"
	registrationSource = `package %s

import quorateStateWalk %q

func init() {
	quorateStateWalk.Register(func(quorateWalker *quorateStateWalk.Walker) {
%s	}, func(quorateWalker *quorateStateWalk.Walker) {
%s	})
}
`
	transparencySource = `package statewalk

func init() {
	IsTransparent = func(packagePath string) bool { return packagePath == %s }
}
`
)

//go:embed statewalk/walk.go
var stateWalkSource string

//go:embed statewalk/capture.go
var stateCaptureSource string

// generateStateSources returns the content of each added or changed file by its path.
func (r *hazardReport) generateStateSources() (map[string]string, error) {
	sources, checkedCount := map[string]string{}, 0
	for _, own := range r.ownPackages {
		var exempt, checked strings.Builder
		for _, name := range own.types.Scope().Names() {
			switch variable, isVariable := own.types.Scope().Lookup(name).(*types.Var); {
			case isVariable && r.coverage.IsChecked(variable):
				checkedCount++
				fmt.Fprintf(&checked, "quorateWalker.VisitVariable(%q, &%s)\n", own.ImportPath+"."+name, name)
			case isVariable:
				fmt.Fprintf(&exempt, "quorateWalker.VisitVariable(\"\", &%s)\n", name)
			}
		}
		sources[filepath.Join(own.Dir, registrationFile)] =
			fmt.Sprintf(registrationSource, own.Name, own.Module.Path+"/"+stateWalkDirectory, &exempt, &checked)
		if own.Name == "main" {
			sources[filepath.Join(own.Dir, registrationFile)] += "\nfunc init() { quorateStateWalk.EndCaptures() }\n"
		}
		if captures := r.captures[own.types]; len(captures) > 0 && r.coverage.ChecksCaptures(own.ImportPath) {
			checkedCount++
			if err := r.addCaptureSources(sources, own, captures); err != nil {
				return nil, err
			}
		}
	}
	if checkedCount == 0 {
		return nil, nil
	}
	paths := r.coverage.ListTransparentPaths()
	for index, path := range paths {
		paths[index] = strconv.Quote(path)
	}
	directory := filepath.Join(r.ownPackages[0].Module.Dir, stateWalkDirectory)
	sources[filepath.Join(directory, "walk.go")] = stateWalkSource
	sources[filepath.Join(directory, "transparency.go")] = fmt.Sprintf(transparencySource, strings.Join(paths, " || packagePath == "))
	sources[filepath.Join(directory, "capture.go")] = stateCaptureSource
	return sources, nil
}

// writeOverlay writes sources to outputDirectory, and returns the value for the go command's -overlay.
func writeOverlay(outputDirectory string, sources map[string]string) (overlayPath string, err error) {
	replacements := map[string]string{}
	for path, source := range sources {
		sourcePath := filepath.Join(outputDirectory, strconv.Itoa(len(replacements))+".go")
		if err := os.WriteFile(sourcePath, []byte(source), 0o600); err != nil {
			return "", err
		}
		replacements[path] = sourcePath
	}
	encoded, err := json.Marshal(map[string]any{"Replace": replacements})
	if err != nil {
		return "", err
	}
	overlayPath = filepath.Join(outputDirectory, "overlay.json")
	return overlayPath, os.WriteFile(overlayPath, encoded, 0o600)
}
