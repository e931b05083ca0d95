package hazard

// The body of a sync.Once runs again in each run, so the sandbox must not check the memory that it may write.
// A body without captured variables and dynamic calls reaches memory only through the variables that it, or a
// function that it names, mentions. Those are exempt, and so is each variable whose type lets it share memory with them.
// Any other body may write anything.

import (
	"go/ast"
	"go/types"
	"slices"
)

// callbackFreePaths lists the standard packages that keep no pointer or function of a caller in their own variables.
var callbackFreePaths = []string{
	"bytes", "cmp", "encoding/hex", "maps", "math", "math/big", "math/bits", "regexp", "slices", "strconv", "strings", "unicode", "unicode/utf8",
}

// lazyStateFinder collects the package-level variables that the bodies of one package's sync.Once calls mention.
type lazyStateFinder struct {
	functions map[*types.Func]*function
	variables []types.Object
	isVisited map[*function]bool
}

// indexFunctions returns the declared functions and methods of packages.
func indexFunctions(packages []*Package) map[*types.Func]*function {
	a := &analysis{functions: map[*types.Func]*function{}, methods: map[string][]*function{}}
	forEachDeclaration(packages, a.addFunction)
	return a.functions
}

// listLazyVariables returns the variables from which all writes of the package's sync.Once bodies start, unless isKnown is false.
// functions holds those of the author's packages.
func (p *Package) listLazyVariables(functions map[*types.Func]*function) (variables []types.Object, isKnown bool) {
	finder, unresolvedCount := &lazyStateFinder{functions: functions, isVisited: map[*function]bool{}}, p.countOnceUses()
	for _, file := range p.Files {
		for node := range ast.Preorder(file) {
			if call, isCall := node.(*ast.CallExpr); isCall && p.isOnceCall(call) && p.isUnboundFunction(call.Args) && finder.visitCode(p, call.Args[0]) {
				unresolvedCount--
			}
		}
	}
	return finder.variables, unresolvedCount == 0
}

// isUnboundFunction reports whether arguments is one function literal, or the name of a function without a receiver.
func (p *Package) isUnboundFunction(arguments []ast.Expr) bool {
	if len(arguments) != 1 {
		return false
	}
	_, isLiteral := arguments[0].(*ast.FuncLit)
	named, isNamed := p.Info.Uses[getName(arguments[0])].(*types.Func)
	return isLiteral || isNamed && named.Signature().Recv() == nil
}

func (p *Package) countOnceUses() (useCount int) {
	for _, object := range p.Info.Uses {
		if used, isFunction := object.(*types.Func); isFunction && getPackagePath(used) == "sync" && oncePattern.MatchString(used.FullName()) {
			useCount++
		}
	}
	return useCount
}

// visitCode reports whether all that code may run or refer to is known.
func (f *lazyStateFinder) visitCode(owner *Package, code ast.Node, parameters ...*types.Var) bool {
	for node := range ast.Preorder(code) {
		name, isName := node.(*ast.Ident)
		if !isName {
			continue
		}
		switch used := owner.Info.Uses[name].(type) {
		case *types.Var:
			isLocal := code.Pos() <= used.Pos() && used.Pos() < code.End() || slices.Contains(parameters, used)
			if isPackageLevel(used) && isPlainData(used.Type(), map[types.Type]bool{}) {
				f.variables = append(f.variables, used)
			} else if !isLocal && !used.IsField() {
				return false
			}
		case *types.Func:
			if !f.visitFunction(used) {
				return false
			}
		}
	}
	return true
}

func (f *lazyStateFinder) visitFunction(object *types.Func) bool {
	called := f.functions[object.Origin()]
	if called == nil {
		// The function may call the methods of an argument of an interface type.
		return slices.Contains(callbackFreePaths, getPackagePath(object)) &&
			!slices.ContainsFunc(listParameters(object.Origin()), func(parameter *types.Var) bool {
				_, isTypeParameter := parameter.Type().(*types.TypeParam)
				return !isTypeParameter && types.IsInterface(parameter.Type())
			})
	}
	if f.isVisited[called] {
		return true
	}
	f.isVisited[called] = true
	return f.visitCode(called.owner, called.body, slices.AppendSeq(slices.Clone(called.parameters), called.signature.Results().Variables())...)
}

// isPlainData reports whether a value of valueType holds no code, and refers only to memory that its type describes.
func isPlainData(valueType types.Type, isVisited map[types.Type]bool) bool {
	if valueType = types.Unalias(valueType); isVisited[valueType] {
		return true
	}
	isVisited[valueType] = true
	switch underlying := valueType.Underlying().(type) {
	case *types.Basic:
		return underlying.Kind() != types.UnsafePointer
	case *types.Chan:
		return false
	case *types.Map:
		return isPlainData(underlying.Key(), isVisited) && isPlainData(underlying.Elem(), isVisited)
	case interface{ Elem() types.Type }:
		return isPlainData(underlying.Elem(), isVisited)
	case *types.Struct:
		return !slices.ContainsFunc(slices.Collect(underlying.Fields()), func(field *types.Var) bool { return !isPlainData(field.Type(), isVisited) })
	}
	return false
}
