package hazard

// The sandbox rejects a run that has changed the memory of a checked variable. That check is exact, so the build
// leaves to it each write that the analysis only suspects. This file determines what the check covers.

import (
	"go/ast"
	"go/types"
	"maps"
	"slices"
	"strings"
)

// transparentStandardPaths lists the standard packages whose structs change only when their user changes them.
var transparentStandardPaths = []string{
	"bytes", "container/list", "hash/crc32", "hash/fnv", "internal/chacha8rand",
	"math/big", "math/rand", "math/rand/v2", "net/url", "strings", "sync/atomic",
}

// Coverage is the state that the sandbox checks.
type Coverage struct {
	// isTransparent marks the packages whose variables and struct types are checked. Unnamed types have the path "".
	isTransparent map[string]bool
	isExempt      map[types.Object]bool
	// hasLazyVariables marks the packages with a variable that the body of a sync.Once may write.
	hasLazyVariables map[string]bool
	// mayHoldResettableState marks the direct and indirect imports of the resettable packages, which may pass them their state.
	mayHoldResettableState map[string]bool
}

// NewCoverage checks the packages of ownPaths, except for resettablePaths and for the variables that those write.
// It also exempts what the body of a sync.Once may write: in memory, lazy initialization is like any other write.
// If that is unknown, it exempts the body's package and its imports.
// Each of packages follows its imports.
func NewCoverage(packages []*Package, findings []Finding, ownPaths, resettablePaths []string) *Coverage {
	c := &Coverage{
		isTransparent: map[string]bool{"": true}, isExempt: map[types.Object]bool{},
		hasLazyVariables: map[string]bool{}, mayHoldResettableState: map[string]bool{},
	}
	for _, path := range transparentStandardPaths {
		c.isTransparent[path] = true
	}
	isOwn := func(current *Package) bool { return slices.Contains(ownPaths, current.Types.Path()) }
	functions := indexFunctions(slices.DeleteFunc(slices.Clone(packages), func(current *Package) bool { return !isOwn(current) }))
	usesUnsafe := slices.ContainsFunc(packages, func(current *Package) bool {
		return isOwn(current) && slices.ContainsFunc(current.Types.Imports(), func(imported *types.Package) bool { return imported.Path() == "unsafe" })
	})
	isLazy, lazyVariables := map[*types.Package]bool{}, map[*types.Package][]types.Object{}
	for _, current := range slices.Backward(packages) {
		variables, isKnown := current.listLazyVariables(functions)
		for _, variable := range lazyVariables[current.Types] {
			if !slices.Contains(variables, variable) {
				variables = append(variables, variable)
			}
		}
		for _, imported := range current.Types.Imports() {
			lazyVariables[imported] = append(lazyVariables[imported], variables...)
			if path := current.Types.Path(); c.mayHoldResettableState[path] || slices.Contains(resettablePaths, path) {
				c.mayHoldResettableState[imported.Path()] = true
			}
		}
		if path := current.Types.Path(); isLazy[current.Types] || !isKnown ||
			len(variables) > 0 && (usesUnsafe || !c.exemptLazyVariables(current, variables, ownPaths)) {
			for _, imported := range current.Types.Imports() {
				isLazy[imported] = true
			}
		} else if slices.Contains(ownPaths, path) && !slices.Contains(resettablePaths, path) {
			c.isTransparent[path], c.hasLazyVariables[path] = true, len(variables) > 0
			if current.Types.Name() == "main" {
				c.isTransparent["main"] = true // Its path in package reflect.
			}
		}
	}
	for _, finding := range findings {
		if finding.variable != nil && slices.Contains(resettablePaths, finding.PackagePath) {
			c.isExempt[finding.variable] = true
		}
	}
	return c
}

// exemptLazyVariables exempts variables, and those of current that may share memory with them. It returns false
// if a struct type of current may, since the check would then reach that memory from the variables of an importer.
func (c *Coverage) exemptLazyVariables(current *Package, variables []types.Object, ownPaths []string) bool {
	// A regexp.Regexp refers to no memory of its user that it would change.
	written := newMemoryShape(func(path string) bool { return path != "regexp" })
	for _, variable := range variables {
		c.isExempt[variable] = true
		written.addType(variable.Type())
	}
	mayOverlap := func(valueType types.Type) bool {
		return written.mayOverlap(newMemoryShape(func(path string) bool {
			return slices.Contains(ownPaths, path) || slices.Contains(transparentStandardPaths, path)
		}).addType(valueType))
	}
	for _, name := range current.Types.Scope().Names() {
		if variable, isVariable := current.Types.Scope().Lookup(name).(*types.Var); isVariable && mayOverlap(variable.Type()) {
			c.isExempt[variable] = true
		}
	}
	for expression, typed := range current.Info.Types {
		if _, isStruct := expression.(*ast.StructType); isStruct && current.Types.Name() != "main" && mayOverlap(typed.Type) {
			return false
		}
	}
	return true
}

// ListTransparentPaths returns the packages whose struct types the check enters.
func (c *Coverage) ListTransparentPaths() []string { return slices.Sorted(maps.Keys(c.isTransparent)) }

// IsChecked reports whether the check begins at variable.
func (c *Coverage) IsChecked(variable *types.Var) bool {
	path := getPackagePath(variable)
	return isPackageLevel(variable) && c.isTransparent[path] && !slices.Contains(transparentStandardPaths, path) && !c.isExempt[variable]
}

// ChecksCaptures reports whether the check begins at the captures of the author's package with path.
// One may share memory with a lazy variable, or with the state of a resettable package.
func (c *Coverage) ChecksCaptures(path string) bool {
	return c.isTransparent[path] && !c.hasLazyVariables[path] && !c.mayHoldResettableState[path]
}

// IsLeftToSandbox reports whether finding is an indirect write that the check detects if it happens.
func (c *Coverage) IsLeftToSandbox(finding Finding) bool {
	return !finding.isDirect && finding.variable != nil && c.IsChecked(finding.variable) &&
		c.coversType(finding.variable.Type(), map[types.Type]bool{})
}

// coversType reports whether the check is certain to reach all memory that a value of valueType refers to.
func (c *Coverage) coversType(valueType types.Type, isVisited map[types.Type]bool) bool {
	valueType = types.Unalias(valueType)
	if isVisited[valueType] {
		return true
	}
	isVisited[valueType] = true
	switch underlying := valueType.Underlying().(type) {
	case *types.Basic:
		return underlying.Kind() != types.UnsafePointer
	case *types.Chan:
		return false
	case *types.Map:
		return c.coversType(underlying.Key(), isVisited) && c.coversType(underlying.Elem(), isVisited)
	case interface{ Elem() types.Type }:
		return c.coversType(underlying.Elem(), isVisited)
	case *types.Struct:
		if named, isNamed := valueType.(*types.Named); isNamed && !c.isTransparent[getPackagePath(named.Obj())] {
			// Every row embeds this type, and only the SDK sets it.
			return strings.Contains(named.String(), "/quorate/sdk") && named.Obj().Name() == "UnknownFields"
		}
		return !slices.ContainsFunc(slices.Collect(underlying.Fields()), func(field *types.Var) bool {
			return !field.Exported() && !c.isTransparent[getPackagePath(field)] || !c.coversType(field.Type(), isVisited)
		})
	}
	return false
}

// isRootedAt reports whether expression selects from variable, without a call or another variable between them.
func (p *Package) isRootedAt(expression ast.Expr, variable *types.Var) bool {
	switch expression := ast.Unparen(expression).(type) {
	case *ast.Ident:
		return p.Info.Uses[expression] == variable
	case *ast.SelectorExpr:
		return p.Info.Uses[expression.Sel] == variable || p.isRootedAt(expression.X, variable)
	case *ast.IndexExpr:
		return p.isRootedAt(expression.X, variable)
	case *ast.SliceExpr:
		return p.isRootedAt(expression.X, variable)
	case *ast.StarExpr:
		return p.isRootedAt(expression.X, variable)
	case *ast.UnaryExpr:
		return p.isRootedAt(expression.X, variable)
	}
	return false
}
