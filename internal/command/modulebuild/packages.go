package modulebuild

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"go/parser"
	"go/token"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
)

// forbiddenImports gives, for each standard package that cannot work in the sandbox, what it needs.
var forbiddenImports = map[string]string{
	"net": "a network", "net/http": "a network", "net/rpc": "a network", "net/smtp": "a network",
	"crypto/tls": "a network", "log/syslog": "a network",
	"os/exec": "other processes", "os/signal": "other processes", "plugin": "other processes",
}

// goPackage is an element of the output of "go list".
type goPackage struct {
	ImportPath, Name, Dir              string
	Standard                           bool
	GoFiles, EmbedFiles                []string
	SFiles                             []string
	Imports, TestImports, XTestImports []string
	// Export is the path of the compiler's output.
	Export string
	Module struct {
		Path, Version, Dir, GoMod, GoVersion string
		Main                                 bool
		Replace                              *struct{ Version string }
	}
}

// listFieldsFlag omits Export, which would compile the packages.
const listFieldsFlag = "-json=ImportPath,Name,Dir,Standard,GoFiles,EmbedFiles,SFiles,Imports,TestImports,XTestImports,Module"

func (p *goPackage) isSDK() bool { return strings.HasPrefix(p.ImportPath+"/", sdkModulePath+"/sdk/") }

// runGoList returns the package in directory last, after its dependencies.
func runGoList(ctx context.Context, directory string, flags ...string) (packages []goPackage, err error) {
	output, err := runGo(ctx, directory, slices.Concat([]string{"list", "-e", "-deps"}, flags, []string{"."})...)
	if err != nil {
		return nil, err
	}
	for decoder := json.NewDecoder(strings.NewReader(output)); decoder.More(); {
		var listed goPackage
		if err := decoder.Decode(&listed); err != nil {
			return nil, fmt.Errorf("decode the output of go list: %w", err)
		}
		packages = append(packages, listed)
	}
	return packages, nil
}

// listPackages returns the package in directory last, after its dependencies
// outside the standard library. It leaves errors in the sources to the compiler.
func listPackages(ctx context.Context, directory string) ([]goPackage, error) {
	packages, err := runGoList(ctx, directory, listFieldsFlag)
	if err != nil {
		return nil, err
	}
	packages = slices.DeleteFunc(packages, func(listed goPackage) bool { return listed.Standard })
	if len(packages) == 0 {
		return nil, fmt.Errorf("module directory %s contains no Go package", directory)
	}
	return packages, nil
}

// checkPackages requires a main package, and no forbidden import. This is a diagnostic: the sandbox enforces the isolation.
func checkPackages(ctx context.Context, directory string) error {
	packages, err := listPackages(ctx, directory)
	if err != nil {
		return err
	}
	if name := packages[len(packages)-1].Name; name != "main" && name != "" {
		return fmt.Errorf("module directory %s contains package %s, expected package main", directory, name)
	}
	var failures []error
	for _, listed := range packages {
		if slices.ContainsFunc(listed.Imports, func(path string) bool { return forbiddenImports[path] != "" }) {
			failures = append(failures, listed.findForbiddenImports()...)
		}
	}
	if len(failures) > 0 {
		return fmt.Errorf("%w\nEvery replica runs a handler and must get the same result. To call another system, emit an effect (sdk.NewEffect)", errors.Join(failures...))
	}
	return nil
}

func (p *goPackage) findForbiddenImports() (failures []error) {
	positions := token.NewFileSet()
	for _, name := range p.GoFiles {
		file, err := parser.ParseFile(positions, filepath.Join(p.Dir, name), nil, parser.ImportsOnly)
		if err != nil {
			return []error{err}
		}
		for _, imported := range file.Imports {
			if path, _ := strconv.Unquote(imported.Path.Value); forbiddenImports[path] != "" {
				failures = append(failures, fmt.Errorf("%s: package %s imports %q, but a module has no access to %s",
					positions.Position(imported.Pos()), p.ImportPath, path, forbiddenImports[path]))
			}
		}
	}
	return failures
}
