package hazard

import (
	"go/ast"
	"go/token"
	"go/types"
	"regexp"
	"slices"
)

// mutatorPattern matches the standard functions that change their receiver or their first argument.
var mutatorPattern = regexp.MustCompile(`^(sync/atomic\.(Add|Store|Swap|Compare|And|Or)|` +
	`\(\*sync/atomic\..*\)\.(Add|Store|Swap|Compare|And|Or)|\(\*sync\.Map\)\.(Store|Swap|Compare|Delete|Clear|Load[AO])|` +
	`\(\*?math/rand(/v2)?\.\w+\)\.|\(\*container/list\.List\)\.(Push|Insert|Remove|Move)|container/heap\.|` +
	`\(\*(bytes\.Buffer|strings\.Builder)\)\.Write|maps\.(Copy|Insert|DeleteFunc))`)

// write changes variable, or memory that is reached from it.
type write struct {
	variable *types.Var
	position token.Pos
	// writer is the package of the statement or, for a call, of the analyzed function that it runs.
	writer *Package
	// isIndirect is true if the write reaches memory that a copy of variable shares.
	isIndirect bool
}

// findMutatedParameters iterates to a fixed point. Each pass but the last sets an element of an isMutated.
func (a *analysis) findMutatedParameters() {
	for hasChanged := true; hasChanged; {
		hasChanged = false
		for _, current := range a.functions {
			for _, found := range a.findWrites(current.owner, current.declaration.Body, true) {
				index := slices.Index(current.parameters, found.variable)
				if index >= 0 && found.isIndirect && !current.isMutated[index] {
					current.isMutated[index], hasChanged = true, true
				}
			}
		}
	}
}

// writeFinder collects the writes in one piece of code.
type writeFinder struct {
	*analysis
	owner *Package
	// aliases gives the variable from which a local pointer, map or slice was derived.
	aliases map[*types.Var]*types.Var
	writes  []write
}

func (a *analysis) findWrites(owner *Package, code ast.Node, includesClosures bool) []write {
	finder := writeFinder{analysis: a, owner: owner, aliases: map[*types.Var]*types.Var{}}
	ast.Inspect(code, func(node ast.Node) bool {
		switch node := node.(type) {
		case *ast.FuncLit:
			return includesClosures || node == code
		case *ast.IncDecStmt:
			finder.addWrite(node.X, owner, false)
		case *ast.AssignStmt:
			finder.addAssignment(node)
		case *ast.CallExpr:
			return finder.addCall(node)
		}
		return true
	})
	return finder.writes
}

func (f *writeFinder) addAssignment(assignment *ast.AssignStmt) {
	for index, target := range assignment.Lhs {
		if assignment.Tok != token.DEFINE {
			f.addWrite(target, f.owner, false)
			continue
		}
		local, isNew := f.owner.Info.Defs[getName(target)].(*types.Var)
		if isNew && index < len(assignment.Rhs) && isReference(local.Type()) {
			f.aliases[local], _ = f.findRoot(assignment.Rhs[index], true)
		}
	}
}

// addCall reports whether the call's operands can contain further writes.
func (f *writeFinder) addCall(call *ast.CallExpr) bool {
	if builtin, isBuiltin := f.owner.Info.Uses[getName(call.Fun)].(*types.Builtin); isBuiltin && len(call.Args) > 0 &&
		slices.Contains([]string{"delete", "clear", "copy"}, builtin.Name()) {
		f.addWrite(call.Args[0], f.owner, true)
	}
	callee, arguments := f.owner.getCallee(call), call.Args
	if callee == nil {
		return true
	}
	if selector, isSelector := ast.Unparen(call.Fun).(*ast.SelectorExpr); isSelector && callee.Signature().Recv() != nil {
		arguments = append([]ast.Expr{selector.X}, arguments...)
	}
	if len(arguments) > 0 && mutatorPattern.MatchString(callee.FullName()) {
		f.addWrite(arguments[0], f.owner, true)
	}
	for _, called := range f.getImplementations(callee) {
		for index, argument := range arguments[:min(len(arguments), len(called.isMutated))] {
			if called.isMutated[index] {
				f.addWrite(argument, called.owner, true)
			}
		}
	}
	return !oncePattern.MatchString(callee.FullName())
}

// addWrite records a write to target or, if isThrough, to what target refers to.
func (f *writeFinder) addWrite(target ast.Expr, writer *Package, isThrough bool) {
	isThrough = isThrough && isReference(f.owner.Info.TypeOf(target))
	if variable, isIndirect := f.findRoot(target, isThrough); variable != nil {
		f.writes = append(f.writes, write{variable, target.Pos(), writer, isIndirect})
	}
}

// findRoot returns the variable from which expression is reached, and whether the path follows a reference.
func (f *writeFinder) findRoot(expression ast.Expr, isIndirect bool) (*types.Var, bool) {
	var operand ast.Expr
	switch expression := ast.Unparen(expression).(type) {
	case *ast.Ident:
		variable, _ := f.owner.Info.Uses[expression].(*types.Var)
		if source := f.aliases[variable]; source != nil && isIndirect {
			return source, true
		}
		return variable, isIndirect
	case *ast.SelectorExpr:
		if object := f.owner.Info.Uses[expression.Sel]; object != nil && isPackageLevel(object) {
			return f.findRoot(expression.Sel, isIndirect)
		}
		operand = expression.X
	case *ast.IndexExpr:
		operand = expression.X
	case *ast.SliceExpr:
		operand = expression.X
	case *ast.StarExpr:
		operand = expression.X
	case *ast.TypeAssertExpr:
		operand = expression.X
	case *ast.UnaryExpr:
		return f.findRoot(expression.X, false)
	default:
		return nil, false
	}
	return f.findRoot(operand, isIndirect || isReference(f.owner.Info.TypeOf(operand)))
}

func isReference(valueType types.Type) bool {
	if valueType == nil {
		return false
	}
	switch valueType.Underlying().(type) {
	case *types.Pointer, *types.Map, *types.Slice, *types.Interface:
		return true
	}
	return false
}
