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
	resettablePaths  []string
	ownPackages      []ownPackage
	coverage         *hazard.Coverage
	captures         map[*types.Package][]hazard.Capture
	positions        *token.FileSet
	instructionLimit uint64
}

// ownPackage is a package of the author's Go module.
type ownPackage struct {
	goPackage
	types *types.Package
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
	var packages, ownSources []*hazard.Package
	var ownPaths []string
	report := &hazardReport{positions: positions}
	for _, current := range listed {
		if current.Standard || current.isSDK() {
			imports.exportFiles[current.ImportPath] = current.Export
			continue
		}
		checked := current.checkTypes(positions, imports)
		imports.checked[current.ImportPath], packages = checked.Types, append(packages, checked)
		if current.Module.Main {
			report.ownPackages = append(report.ownPackages, ownPackage{current, checked.Types})
			ownPaths, ownSources = append(ownPaths, current.ImportPath), append(ownSources, checked)
		}
	}
	report.findings, report.captures = hazard.Find(positions, packages), hazard.FindCaptures(ownSources)
	if len(packages) > 0 {
		report.resettablePaths = listResettablePaths(packages[len(packages)-1])
		if report.instructionLimit, err = parseInstructionLimit(packages[len(packages)-1]); err != nil {
			return nil, err
		}
	}
	report.coverage = hazard.NewCoverage(packages, report.findings, ownPaths, report.resettablePaths)
	return report, imports.err
}

// checkPackageState refuses a package that relies on state between commands.
func (r *hazardReport) checkPackageState() error {
	refused := slices.DeleteFunc(slices.Clone(r.findings), func(finding hazard.Finding) bool {
		return finding.Kind != hazard.StateWrite || slices.Contains(r.resettablePaths, finding.PackagePath) ||
			r.coverage.IsLeftToSandbox(finding)
	})
	if len(refused) == 0 {
		return nil
	}
	return fmt.Errorf("%s\nThe cluster resets package state after each command, so a counter, generator or cache "+
		"starts again. Use ctx.NewID, ctx.GetRandom or a table. If no result depends on that state, "+
		"add this line to the main package:\n%s%s", formatFindings(refused), allowResetDirective, refused[0].PackagePath)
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
