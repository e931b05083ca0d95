package hazard

import (
	"go/ast"
	"go/token"
	"go/types"
	"maps"
	"slices"
)

// write changes a variable, or memory that is reached from it.
type write struct {
	root
	position token.Pos
	// writer is the package of the statement or, for a call, of the analyzed function that it runs.
	writer *Package
	// isDirect is set if the statement or the standard library writes an expression that names the variable.
	isDirect bool
}

// summarizeFunctions iterates to a fixed point, in a fixed order. Each pass but the last adds to a mutatedRoots.
func (a *analysis) summarizeFunctions() {
	functions := slices.AppendSeq(slices.Collect(maps.Values(a.functions)), maps.Values(a.literals))
	slices.SortFunc(functions, func(a, b *function) int { return int(a.body.Pos() - b.body.Pos()) })
	for hasChanged := true; hasChanged; {
		hasChanged = false
		for _, current := range functions {
			knownCount := len(current.mutatedRoots)
			for _, found := range a.findWrites(current.owner, current.body) {
				if current.getSharedParameterIndex(found.root) >= 0 {
					current.mutatedRoots = mergeRoots(current.mutatedRoots, []root{found.root})
				}
			}
			hasChanged = hasChanged || len(current.mutatedRoots) > knownCount
		}
	}
}

// getSharedParameterIndex returns -1 unless found is memory that the function shares with its caller through a parameter.
func (f *function) getSharedParameterIndex(found root) int {
	if !found.path.isIndirect() {
		return -1
	}
	return slices.Index(f.parameters, found.variable)
}

// writeFinder collects the writes in one piece of code, and in its closures.
type writeFinder struct {
	*aliasTable
	writes []write
}

func (a *analysis) findWrites(owner *Package, code ast.Node) []write {
	finder := &writeFinder{aliasTable: a.getAliasTable(owner, code)}
	ast.Inspect(code, func(node ast.Node) bool {
		switch node := node.(type) {
		case *ast.IncDecStmt:
			finder.addTargets("", node.X)
		case *ast.AssignStmt:
			finder.addTargets("", node.Lhs...)
		case *ast.RangeStmt:
			finder.addTargets("", node.Key, node.Value)
		case *ast.SendStmt:
			finder.addTargets(dereference, node.Chan)
		case *ast.UnaryExpr:
			if node.Op == token.ARROW {
				finder.addTargets(dereference, node.X)
			}
		case *ast.SelectorExpr:
			// A method value counts as a call.
			if method := owner.getBoundMethod(node); method != nil {
				finder.addOperands(method, []ast.Expr{node}, false)
			}
		case *ast.CallExpr:
			return finder.addCall(node)
		}
		return true
	})
	return finder.writes
}

// addCall reports whether the call's operands can contain further writes.
func (f *writeFinder) addCall(call *ast.CallExpr) bool {
	if builtin, isBuiltin := f.owner.Info.Uses[getName(call.Fun)].(*types.Builtin); isBuiltin && len(call.Args) > 0 &&
		slices.Contains([]string{"delete", "clear", "copy"}, builtin.Name()) {
		f.addTargets(dereference, call.Args[0])
	}
	if callee := f.owner.getCallee(call); callee != nil {
		f.addOperands(callee, f.owner.listOperands(call), call.Ellipsis.IsValid())
	} else {
		f.addRoots(f.findMutatedArgumentRoots(f.findFunctionValue(f.owner, call.Fun), call), call, f.owner)
	}
	f.addRoots(f.findCallbackRoots(call), call, f.owner)
	return !f.owner.isOnceCall(call)
}

// addOperands records the writes of callee through operands, which begin with its receiver.
func (f *writeFinder) addOperands(callee *types.Func, operands []ast.Expr, isSpread bool) {
	callee = callee.Origin()
	if parameters := listParameters(callee); f.isStandard(callee) && len(parameters) > 0 {
		for index, operand := range operands {
			if isMutatedByStandard(callee, parameters[min(index, len(parameters)-1)]) {
				f.addTargets(dereference, operand)
			}
		}
	}
	for _, called := range f.getImplementations(callee) {
		for _, mutated := range called.mutatedRoots {
			if len(operands) > 0 {
				f.addRoots(f.findOperandRoots(called, mutated, operands, isSpread), operands[0], called.owner)
			}
		}
	}
}

// addTargets records a write to the memory at path of each of targets. A target may be nil.
func (f *writeFinder) addTargets(path accessPath, targets ...ast.Expr) {
	for _, target := range targets {
		for _, found := range f.findRoots(target, path) {
			f.writes = append(f.writes, write{found, target.Pos(), f.owner, f.owner.isRootedAt(target, found.variable)})
		}
	}
}

func (f *writeFinder) addRoots(roots []root, location ast.Expr, writer *Package) {
	for _, found := range roots {
		f.writes = append(f.writes, write{found, location.Pos(), writer, false})
	}
}
