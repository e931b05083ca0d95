package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// buildMode is a set of build tags.
type buildMode string

const (
	modeShort    buildMode = ""
	modeRace     buildMode = "race"
	modeLong     buildMode = "long"
	modeLongRace buildMode = "long,race"
	modeBrowser  buildMode = "browser"
)

var testNamePattern = regexp.MustCompile(`^(Test|Fuzz|Example)(\P{Ll}|$)`)

// testFunction is a top-level function that go test runs. The directives are in its doc comment or,
// for all the tests of a file, before the package clause.
type testFunction struct {
	// directory is relative to the module's root.
	directory, name string
	// cpuCount is N of the directive "//ci:cpus N", or 0.
	cpuCount int
	// hasRaceDirective is set by "//ci:race", which also runs a long test with the race detector.
	hasRaceDirective bool
}

// discoverTests returns the tests that each mode compiles in the module at rootDirectory.
func discoverTests(ctx context.Context, rootDirectory string) (map[buildMode][]testFunction, error) {
	tests := map[buildMode][]testFunction{}
	for _, mode := range []buildMode{modeShort, modeRace, modeLong, modeLongRace, modeBrowser} {
		paths, err := listTestFiles(ctx, rootDirectory, mode)
		if err != nil {
			return nil, fmt.Errorf("list the test files with the tags %q: %w", mode, err)
		}
		for _, path := range paths {
			fileTests, err := parseTests(rootDirectory, path)
			if err != nil {
				return nil, fmt.Errorf("%s: %w", path, err)
			}
			tests[mode] = append(tests[mode], fileTests...)
		}
	}
	return tests, nil
}

// listTestFiles returns paths relative to rootDirectory.
func listTestFiles(ctx context.Context, rootDirectory string, mode buildMode) (paths []string, err error) {
	command := exec.CommandContext(ctx, "go", "list", "-find", "-tags", string(mode), "-json=Dir,Module,TestGoFiles,XTestGoFiles", "./...")
	command.Dir, command.Stderr = rootDirectory, os.Stderr
	output, err := command.Output()
	if err != nil {
		return nil, err
	}
	for decoder := json.NewDecoder(bytes.NewReader(output)); decoder.More(); {
		var listed struct {
			Dir                       string
			Module                    struct{ Dir string }
			TestGoFiles, XTestGoFiles []string
		}
		if err := decoder.Decode(&listed); err != nil {
			return nil, err
		}
		for _, name := range slices.Concat(listed.TestGoFiles, listed.XTestGoFiles) {
			paths = append(paths, filepath.Join(".", strings.TrimPrefix(listed.Dir, listed.Module.Dir), name))
		}
	}
	return paths, nil
}

func parseTests(rootDirectory, path string) (tests []testFunction, err error) {
	file, err := parser.ParseFile(token.NewFileSet(), filepath.Join(rootDirectory, path), nil, parser.ParseComments|parser.SkipObjectResolution)
	if err != nil {
		return nil, err
	}
	fileDefaults := testFunction{directory: filepath.Dir(path)}
	for _, comments := range file.Comments {
		if comments.End() > file.Package {
			break
		}
		if err := fileDefaults.applyDirectives(comments); err != nil {
			return nil, err
		}
	}
	for _, declaration := range file.Decls {
		function, isFunction := declaration.(*ast.FuncDecl)
		if !isFunction || function.Recv != nil || function.Name.Name == "TestMain" || !testNamePattern.MatchString(function.Name.Name) {
			continue
		}
		test := fileDefaults
		test.name = function.Name.Name
		if err := test.applyDirectives(function.Doc); err != nil {
			return nil, err
		}
		tests = append(tests, test)
	}
	return tests, nil
}

func (t *testFunction) applyDirectives(comments *ast.CommentGroup) error {
	if comments == nil {
		return nil
	}
	for _, comment := range comments.List {
		cpuCount, _ := strconv.Atoi(strings.TrimPrefix(comment.Text, "//ci:cpus "))
		switch {
		case cpuCount > 0:
			t.cpuCount = cpuCount
		case comment.Text == "//ci:race":
			t.hasRaceDirective = true
		case strings.HasPrefix(comment.Text, "//ci:"):
			return fmt.Errorf(`the directive is %q, expected "//ci:race", or "//ci:cpus N" with N above 0`, comment.Text)
		}
	}
	return nil
}
