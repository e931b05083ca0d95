package modulebuild

// The generated and rewritten sources exist only in an overlay of the go command. That refuses to change a file of its module cache,
// so a downloaded Go module with such a source is replaced by a directory that also exists only in the overlay.

import (
	"encoding/json"
	"errors"
	"fmt"
	"go/version"
	"io/fs"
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

var (
	assemblySymbolPattern = regexp.MustCompile(`(?m)^\s*(TEXT|DATA|GLOBL)\s`)
	// vendoredVersionPattern matches the path and the language version of a Go module in vendor/modules.txt.
	vendoredVersionPattern = regexp.MustCompile(`(?m)^# (\S+) .*\n## .*\bgo (\S+)`)
)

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

// formatGoMod returns a go.mod without requirements. goVersion may be empty.
func formatGoMod(modulePath, goVersion string) string {
	if goVersion == "" {
		return fmt.Sprintf("module %s\n", modulePath)
	}
	return fmt.Sprintf("module %s\n\ngo %s\n", modulePath, goVersion)
}

// rewriteGoMod makes the Go module of the last of packages require one with stateWalkSources, and take its dependencies from the overlay.
func (o *overlay) rewriteGoMod(packages []sourcePackage, stateWalkSources map[string]string) error {
	const stateWalkVersion, stateWalkDirectory = "v0.0.0", "./" + dependencyDirectory + "/" + stateWalkPath
	mainModule := packages[len(packages)-1].Module
	content, err := os.ReadFile(mainModule.GoMod)
	if err != nil {
		return err
	}
	goMod, err := modfile.Parse(mainModule.GoMod, content, nil)
	if err != nil {
		return err
	}
	if err := errors.Join(o.replaceVendoredModules(goMod, mainModule.Dir), o.relocateDependencies(goMod, packages)); err != nil {
		return err
	}
	for name, source := range stateWalkSources {
		o.sources[filepath.Join(mainModule.Dir, stateWalkDirectory, name)] = source
	}
	goMod.AddNewRequire(stateWalkPath, stateWalkVersion, false)
	err = goMod.AddReplace(stateWalkPath, stateWalkVersion, stateWalkDirectory, "")
	o.sources[mainModule.GoMod] = string(modfile.Format(goMod.Syntax))
	return err
}

// replaceVendoredModules makes the copies in the vendor directory, if there is one, the replacements of all requirements.
// The go command would refuse the further requirement otherwise, and it reads no overlay of modules.txt.
func (o *overlay) replaceVendoredModules(goMod *modfile.File, mainDirectory string) error {
	vendorList, err := os.ReadFile(filepath.Join(mainDirectory, "vendor", "modules.txt"))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	goVersions := map[string]string{}
	for _, match := range vendoredVersionPattern.FindAllStringSubmatch(string(vendorList), -1) {
		goVersions[match[1]] = match[2]
	}
	for _, requirement := range goMod.Require {
		modulePath := requirement.Mod.Path
		o.sources[filepath.Join(mainDirectory, "vendor", modulePath, "go.mod")] = formatGoMod(modulePath, goVersions[modulePath])
		if err := goMod.AddReplace(modulePath, requirement.Mod.Version, "./vendor/"+modulePath, ""); err != nil {
			return fmt.Errorf("replace %s: %w", modulePath, err)
		}
	}
	return nil
}

// relocateDependencies moves each downloaded Go module, with its entries of o.sources, below goMod, which is that of the last of packages.
func (o *overlay) relocateDependencies(goMod *modfile.File, packages []sourcePackage) error {
	mainModule := packages[len(packages)-1].Module
	for _, current := range packages {
		if !current.isDownloaded() {
			continue
		}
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
func (o *overlay) listBuildFlags() []string {
	flags := []string{"-mod=readonly"} // See replaceVendoredModules.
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
