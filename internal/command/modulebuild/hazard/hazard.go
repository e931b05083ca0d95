// Package hazard finds code that behaves differently in the sandbox than under "go test": writes to
// package state after initialization, and reads of files, the environment, the clock or global randomness.
//
// It follows references between declarations, and reports only a write that names its variable. That gives an early error
// with a line number. It is not the guard: the sandbox rejects every run that changes package state (package statewalk).
package hazard

import (
	"cmp"
	"fmt"
	"go/ast"
	"go/token"
	"go/types"
	"maps"
	"slices"
)

// Package is a type-checked package outside the standard library and the SDK.
type Package struct {
	Types *types.Package
	Files []*ast.File
	Info  *types.Info
}

// Kind classifies a Finding.
type Kind int

const (
	// StateWrite is a change that the sandbox discards after each command.
	StateWrite Kind = iota
	// AmbientRead is an input that the sandbox lacks or replaces.
	AmbientRead
	// TimeZoneLookup needs the time zone database.
	TimeZoneLookup
)

// Finding is one reachable use.
type Finding struct {
	Kind     Kind
	Position token.Position
	// PackagePath names the package whose code writes or reads.
	PackagePath string
	// Name is the variable or the function.
	Name string
}

func (f Finding) String() string {
	if f.Kind == StateWrite {
		return fmt.Sprintf("%s: package %s changes the package-level state %s", f.Position, f.PackagePath, f.Name)
	}
	return fmt.Sprintf("%s: package %s uses %s", f.Position, f.PackagePath, f.Name)
}

// analysis holds the declarations of a program, and what is known about them.
type analysis struct {
	positions *token.FileSet
	functions map[*types.Func]*function
	// methods is indexed by name: a call through an interface may reach any of them.
	methods map[string][]*function
	visited map[visit]bool
	// closures holds the function literals that initialization assigns to each variable.
	closures   map[types.Object][]visit
	findings   map[Finding]bool
	isAnalyzed map[*types.Package]bool
	// isOnceValue marks the variables that hold a result of sync.OnceFunc, sync.OnceValue or sync.OnceValues.
	isOnceValue map[types.Object]bool
}

type function struct {
	body  *ast.BlockStmt
	owner *Package
	// receiver is nil unless the function is a method.
	receiver *types.Var
}

// Find returns the findings in packages, ordered by position.
func Find(positions *token.FileSet, packages []*Package) []Finding {
	a := &analysis{
		positions: positions, functions: map[*types.Func]*function{}, methods: map[string][]*function{},
		visited:  map[visit]bool{},
		closures: map[types.Object][]visit{}, findings: map[Finding]bool{},
		isAnalyzed: map[*types.Package]bool{}, isOnceValue: map[types.Object]bool{},
	}
	for _, owner := range packages {
		a.isAnalyzed[owner.Types] = true
	}
	forEachDeclaration(packages, a.addOnceValues)
	forEachDeclaration(packages, a.addFunction)
	a.findTimeZoneLookups(packages)
	forEachDeclaration(packages, func(owner *Package, declaration ast.Decl) {
		if declared, isFunction := declaration.(*ast.FuncDecl); !isFunction {
			a.visitCode(visit{owner: owner, code: declaration})
		} else if declared.Name.Name == "init" && declared.Recv == nil && declared.Body != nil {
			a.visitCode(visit{owner: owner, code: declared.Body})
		}
	})
	return slices.SortedFunc(maps.Keys(a.findings), func(a, b Finding) int {
		return cmp.Or(cmp.Compare(a.Position.Filename, b.Position.Filename),
			cmp.Compare(a.Position.Offset, b.Position.Offset), cmp.Compare(a.String(), b.String()))
	})
}

func (a *analysis) newFinding(kind Kind, position token.Pos, owner *Package, name string) Finding {
	return Finding{Kind: kind, Position: a.positions.Position(position), PackagePath: owner.Types.Path(), Name: name}
}

// findTimeZoneLookups includes code that seems unreachable: a needless database costs only size.
func (a *analysis) findTimeZoneLookups(packages []*Package) {
	for _, owner := range packages {
		for name, object := range owner.Info.Uses {
			if object.Name() == "LoadLocation" && getPackagePath(object) == "time" {
				a.findings[a.newFinding(TimeZoneLookup, name.Pos(), owner, formatName(object))] = true
			}
		}
	}
}

func forEachDeclaration(packages []*Package, handle func(*Package, ast.Decl)) {
	for _, owner := range packages {
		for _, file := range owner.Files {
			for _, declaration := range file.Decls {
				handle(owner, declaration)
			}
		}
	}
}

func (a *analysis) addFunction(owner *Package, declaration ast.Decl) {
	declared, isFunction := declaration.(*ast.FuncDecl)
	if !isFunction || declared.Body == nil {
		return
	}
	object, found := owner.Info.Defs[declared.Name].(*types.Func)
	if !found {
		return
	}
	added := &function{body: declared.Body, owner: owner, receiver: object.Signature().Recv()}
	if object.Signature().Recv() != nil {
		a.methods[object.Name()] = append(a.methods[object.Name()], added)
	}
	a.functions[object] = added
}

func (a *analysis) addOnceValues(owner *Package, declaration ast.Decl) {
	for node := range ast.Preorder(declaration) {
		if specification, isValue := node.(*ast.ValueSpec); isValue && len(specification.Values) == 1 && owner.isOnceCall(specification.Values[0]) {
			a.isOnceValue[owner.Info.Defs[specification.Names[0]]] = true
		}
	}
}

// listParameters begins with the receiver, if there is one.
func listParameters(object *types.Func) (parameters []*types.Var) {
	if receiver := object.Signature().Recv(); receiver != nil {
		parameters = append(parameters, receiver)
	}
	return slices.AppendSeq(parameters, object.Signature().Params().Variables())
}

// getImplementations returns the analyzed functions that a use of object may run.
func (a *analysis) getImplementations(object *types.Func) []*function {
	if object == nil {
		return nil
	}
	if found := a.functions[object.Origin()]; found != nil {
		return []*function{found}
	}
	if receiver := object.Signature().Recv(); receiver != nil && types.IsInterface(receiver.Type()) {
		return a.methods[object.Name()]
	}
	return nil
}

// getName returns the identifier by which expression names a function, or nil.
func getName(expression ast.Expr) *ast.Ident {
	switch expression := ast.Unparen(expression).(type) {
	case *ast.Ident:
		return expression
	case *ast.SelectorExpr:
		return expression.Sel
	case *ast.IndexExpr:
		return getName(expression.X)
	case *ast.IndexListExpr:
		return getName(expression.X)
	}
	return nil
}

func (p *Package) getCallee(call *ast.CallExpr) *types.Func {
	callee, _ := p.Info.Uses[getName(call.Fun)].(*types.Func)
	return callee
}

func (p *Package) isOnceCall(expression ast.Expr) bool {
	call, isCall := expression.(*ast.CallExpr)
	return isCall && p.getCallee(call) != nil && oncePattern.MatchString(p.getCallee(call).FullName())
}

// getBoundMethod returns the method that selector selects from a value, or nil.
func (p *Package) getBoundMethod(selector *ast.SelectorExpr) *types.Func {
	if method, isFunction := p.Info.Uses[selector.Sel].(*types.Func); isFunction && method.Signature().Recv() != nil && !p.Info.Types[selector.X].IsType() {
		return method
	}
	return nil
}

// listOperands begins with the selector of a bound method, which stands for its receiver.
func (p *Package) listOperands(call *ast.CallExpr) []ast.Expr {
	if selector, isSelector := ast.Unparen(call.Fun).(*ast.SelectorExpr); isSelector && p.getBoundMethod(selector) != nil {
		return append([]ast.Expr{selector}, call.Args...)
	}
	return call.Args
}

func getPackagePath(object types.Object) string {
	if object.Pkg() == nil {
		return ""
	}
	return object.Pkg().Path()
}
