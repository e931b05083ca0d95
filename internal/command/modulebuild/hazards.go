package modulebuild

import (
	"context"
	"errors"
	"fmt"
	"go/ast"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/nivara-health/quorate/internal/command/modulebuild/hazard"
)

const maxFindingCount = 20

// hazardReport is the static analysis of a module.
type hazardReport struct {
	findings []hazard.Finding
	// resettablePaths holds the packages that the main package exempts.
	resettablePaths []string
	// sourcePackages are those outside the standard library and the SDK. The main package is the last.
	sourcePackages   []sourcePackage
	sdkPaths         []string
	standardPaths    []string
	positions        *token.FileSet
	instructionLimit uint64
}

// sourcePackage is a package of the author or of a dependency.
type sourcePackage struct {
	goPackage
	checked *hazard.Package
}

// analyzeHazards leaves errors in the sources to the compiler.
func analyzeHazards(ctx context.Context, directory string) (*hazardReport, error) {
	listed, err := runGoList(ctx, directory, append([]string{"-export", listFieldsFlag + ",Export"}, buildFlags...)...)
	if err != nil {
		return nil, err
	}
	positions := token.NewFileSet()
	imports := &packageImporter{checked: map[string]*types.Package{}, exportFiles: map[string]string{}}
	imports.compiled = importer.ForCompiler(positions, "gc", imports.openExportFile)
	var packages []*hazard.Package
	report := &hazardReport{positions: positions}
	for _, current := range listed {
		if current.isSDK() {
			report.sdkPaths = append(report.sdkPaths, current.ImportPath)
		}
		if current.Standard {
			report.standardPaths = append(report.standardPaths, current.ImportPath)
		}
		if current.Standard || current.isSDK() {
			imports.exportFiles[current.ImportPath] = current.Export
			continue
		}
		checked := current.checkTypes(positions, imports)
		imports.checked[current.ImportPath], packages = checked.Types, append(packages, checked)
		report.sourcePackages = append(report.sourcePackages, sourcePackage{current, checked})
	}
	report.findings = hazard.Find(positions, packages)
	if len(packages) > 0 {
		report.resettablePaths = listResettablePaths(packages)
		if report.instructionLimit, err = parseInstructionLimit(packages[len(packages)-1]); err != nil {
			return nil, err
		}
	}
	return report, imports.err
}

// checkPackageState refuses a package that relies on state between commands.
func (r *hazardReport) checkPackageState() error {
	refused := slices.DeleteFunc(slices.Clone(r.findings), func(finding hazard.Finding) bool {
		return finding.Kind != hazard.StateWrite || slices.Contains(r.resettablePaths, finding.PackagePath)
	})
	if len(refused) == 0 {
		return nil
	}
	var directives []string
	for _, finding := range refused {
		directives = append(directives, allowResetDirective+r.formatExemption(finding.PackagePath))
	}
	slices.Sort(directives)
	return fmt.Errorf("%s\nThe cluster resets package state after each command, so a counter, generator or cache "+
		"starts again. Use ctx.NewID, ctx.GetRandom or a table, or set the variable during initialization. If no result depends on that state, "+
		"add this to the main package:\n%s", formatFindings(refused), strings.Join(slices.Compact(directives), "\n"))
}

// formatExemption returns the argument of allowResetDirective for a package of the author, or for the whole Go module of a dependency.
func (r *hazardReport) formatExemption(packagePath string) string {
	index := slices.IndexFunc(r.sourcePackages, func(current sourcePackage) bool { return current.ImportPath == packagePath })
	if module := r.sourcePackages[index].Module; !module.Main {
		return module.Path + "/..."
	}
	return packagePath
}

// getBuildTags links the time zone database, which the sandbox has no files for, into a module that uses it.
func (r *hazardReport) getBuildTags() string {
	if slices.ContainsFunc(r.findings, func(finding hazard.Finding) bool { return finding.Kind == hazard.TimeZoneLookup }) {
		return "timetzdata"
	}
	return ""
}

func formatFindings(findings []hazard.Finding) string {
	var lines []string
	for _, finding := range findings[:min(len(findings), maxFindingCount)] {
		lines = append(lines, finding.String())
	}
	if len(findings) > maxFindingCount {
		lines = append(lines, fmt.Sprintf("and %d more", len(findings)-maxFindingCount))
	}
	return strings.Join(lines, "\n")
}

func (p *goPackage) checkTypes(positions *token.FileSet, imports types.Importer) *hazard.Package {
	checked := &hazard.Package{Info: &types.Info{
		Types: map[ast.Expr]types.TypeAndValue{}, Defs: map[*ast.Ident]types.Object{}, Uses: map[*ast.Ident]types.Object{},
	}}
	for _, name := range p.GoFiles {
		if file, err := parser.ParseFile(positions, filepath.Join(p.Dir, name), nil, parser.ParseComments); err == nil {
			checked.Files = append(checked.Files, file)
		}
	}
	config := types.Config{Importer: imports, Sizes: types.SizesFor("gc", "wasm"), Error: func(error) {}}
	checked.Types, _ = config.Check(p.ImportPath, positions, checked.Files, checked.Info)
	return checked
}

// packageImporter takes the analyzed packages from their sources, and the others from the compiler's output.
type packageImporter struct {
	checked     map[string]*types.Package
	exportFiles map[string]string
	compiled    types.Importer
	// err is the first failure to read the compiler's output, without which findings would be missed.
	err error
}

func (i *packageImporter) Import(path string) (*types.Package, error) {
	if checked := i.checked[path]; checked != nil {
		return checked, nil
	}
	imported, err := i.compiled.Import(path)
	if err != nil && i.exportFiles[path] != "" && i.err == nil {
		i.err = fmt.Errorf("read the types of package %s; the Go toolchain may be newer than this binary: %w", path, err)
	}
	return imported, err
}

func (i *packageImporter) openExportFile(path string) (io.ReadCloser, error) {
	if i.exportFiles[path] == "" {
		return nil, errors.New("the package does not compile")
	}
	return os.Open(i.exportFiles[path])
}
