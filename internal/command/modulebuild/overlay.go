package modulebuild

// The generated and rewritten sources exist only in an overlay of the go command. That refuses to change a file of its module cache,
// so a downloaded Go module with such a source is replaced by a directory that also exists only in the overlay.

import (
	"encoding/json"
	"fmt"
	"go/version"
	"maps"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/mod/modfile"
)

const (
	dependencyDirectory = "quorate_dependencies"
	// oldestLanguageVersion has the generic functions that a rewritten source calls.
	oldestLanguageVersion = "go1.18"
)

var assemblySymbolPattern = regexp.MustCompile(`(?m)^\s*(TEXT|DATA|GLOBL)\s`)

// overlay holds the files that the go command sees in place of those on disk, by their paths.
type overlay struct {
	sources map[string]string
	// aliases gives the path on disk of an unchanged file that appears at another one.
	aliases map[string]string
	// compilerFlags is indexed by import path.
	compilerFlags map[string]string
}

// isDownloaded reports whether the package is in the module cache. A vendored one has no Module.Dir.
func (p *goPackage) isDownloaded() bool {
	return !p.Module.Main && p.Module.Dir != "" && (p.Module.Replace == nil || p.Module.Replace.Version != "")
}

// relocateDependencies moves each downloaded Go module, with its entries of o.sources, below the Go module of the last of packages.
func (o *overlay) relocateDependencies(packages []sourcePackage) error {
	mainModule := packages[len(packages)-1].Module
	downloaded := slices.DeleteFunc(slices.Clone(packages), func(current sourcePackage) bool { return !current.isDownloaded() })
	if len(downloaded) == 0 {
		return nil
	}
	content, err := os.ReadFile(mainModule.GoMod)
	if err != nil {
		return err
	}
	goMod, err := modfile.Parse(mainModule.GoMod, content, nil)
	if err != nil {
		return err
	}
	for _, current := range downloaded {
		// The suffix keeps a Go module out of the directory of another, whose path is a prefix of its own.
		replacement := "./" + path.Join(dependencyDirectory, current.Module.Path) + "_module"
		if err := goMod.AddReplace(current.Module.Path, current.Module.Version, replacement, ""); err != nil {
			return fmt.Errorf("replace %s: %w", current.Module.Path, err)
		}
		if err := o.omitAssemblyFiles(&current.goPackage); err != nil {
			return err
		}
		moduleDirectory := filepath.Join(mainModule.Dir, replacement)
		o.aliases[filepath.Join(moduleDirectory, "go.mod")] = current.Module.GoMod
		for _, name := range slices.Concat(current.GoFiles, current.EmbedFiles, []string{current.getRegistrationName()}) {
			oldPath := filepath.Join(current.Dir, name)
			newPath := moduleDirectory + oldPath[len(current.Module.Dir):]
			if source, isGenerated := o.sources[oldPath]; isGenerated {
				delete(o.sources, oldPath)
				o.sources[newPath] = source
			} else if name != current.getRegistrationName() {
				o.aliases[newPath] = oldPath
			}
		}
	}
	o.sources[mainModule.GoMod] = string(modfile.Format(goMod.Syntax))
	return nil
}

// allowGenerics raises the language version of a package from before Go had them.
func (o *overlay) allowGenerics(current *goPackage) {
	if version.Compare("go"+current.Module.GoVersion, oldestLanguageVersion) < 0 {
		o.compilerFlags[current.ImportPath] += " -lang=" + oldestLanguageVersion
	}
}

// omitAssemblyFiles is needed because the assembler runs in the package's directory, which must exist. A file without
// a symbol only permits functions without a body.
func (o *overlay) omitAssemblyFiles(current *goPackage) error {
	for _, name := range current.SFiles {
		content, err := os.ReadFile(filepath.Join(current.Dir, name))
		if err != nil {
			return err
		}
		if assemblySymbolPattern.Match(content) {
			return fmt.Errorf("package %s has the assembly file %s, which the build cannot take from the module cache; run go mod vendor", current.ImportPath, name)
		}
		o.compilerFlags[current.ImportPath] += " -complete=false"
	}
	return nil
}

// listBuildFlags returns the further arguments of "go build".
func (o *overlay) listBuildFlags() (flags []string) {
	for _, importPath := range slices.Sorted(maps.Keys(o.compilerFlags)) {
		flags = append(flags, "-gcflags="+importPath+"="+strings.TrimSpace(o.compilerFlags[importPath]))
	}
	return flags
}

// writeFiles writes the overlay to outputDirectory, and returns the value for the go command's -overlay.
func (o *overlay) writeFiles(outputDirectory string) (overlayPath string, err error) {
	for path, source := range o.sources {
		o.aliases[path] = filepath.Join(outputDirectory, strconv.Itoa(len(o.aliases))+".go")
		if err := os.WriteFile(o.aliases[path], []byte(source), 0o600); err != nil {
			return "", err
		}
	}
	encoded, err := json.Marshal(map[string]any{"Replace": o.aliases})
	if err != nil {
		return "", err
	}
	overlayPath = filepath.Join(outputDirectory, "overlay.json")
	return overlayPath, os.WriteFile(overlayPath, encoded, 0o600)
}
