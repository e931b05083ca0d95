package hazard

import (
	"go/ast"
	"go/token"
	"go/types"
	"slices"
)

// write changes a variable, or memory that is reached from it.
type write struct {
	root
	position token.Pos
	// writer is the package of the statement or, for a call, of the analyzed function that it runs.
	writer *Package
}

// summarizeFunctions iterates to a fixed point. Each pass but the last sets an element of an isMutated, or adds to resultRoots.
func (a *analysis) summarizeFunctions() {
	for hasChanged := true; hasChanged; {
		hasChanged = false
		for _, current := range a.functions {
			finder := a.findWrites(current.owner, current.declaration.Body)
			for _, found := range finder.writes {
				if index := current.getSharedParameterIndex(found.root); index >= 0 && !current.isMutated[index] {
					current.isMutated[index], hasChanged = true, true
				}
			}
			ast.Inspect(current.declaration.Body, func(node ast.Node) bool {
				if statement, isReturn := node.(*ast.ReturnStmt); isReturn && finder.recordResults(current, statement) {
					hasChanged = true
				}
				_, isClosure := node.(*ast.FuncLit)
				return !isClosure
			})
		}
	}
}

// getSharedParameterIndex returns -1 unless found is memory that the function shares with its caller through a parameter.
func (f *function) getSharedParameterIndex(found root) int {
	if !found.isIndirect {
		return -1
	}
	return slices.Index(f.parameters, found.variable)
}

// writeFinder collects the writes in one piece of code, and in its closures.
type writeFinder struct {
	aliasTable
	writes []write
}

func (a *analysis) findWrites(owner *Package, code ast.Node) *writeFinder {
	finder := &writeFinder{aliasTable: aliasTable{a, owner, map[aliasKey][]root{}}}
	ast.Inspect(code, func(node ast.Node) bool {
		switch node := node.(type) {
		case *ast.IncDecStmt:
			finder.addWrites(owner, false, node.X)
		case *ast.AssignStmt:
			finder.addWrites(owner, false, node.Lhs...)
		case *ast.RangeStmt:
			finder.addWrites(owner, false, node.Key, node.Value)
		case *ast.SendStmt:
			finder.addWrites(owner, true, node.Chan)
		case *ast.UnaryExpr:
			if node.Op == token.ARROW {
				finder.addWrites(owner, true, node.X)
			}
		case *ast.SelectorExpr:
			// A method value counts as a call.
			if method := owner.getBoundMethod(node); method != nil {
				finder.addOperand(method, 0, node.X)
			}
		case *ast.CallExpr:
			return finder.addCall(node)
		}
		finder.recordAliases(node)
		return true
	})
	return finder
}

// addCall reports whether the call's operands can contain further writes.
func (f *writeFinder) addCall(call *ast.CallExpr) bool {
	if builtin, isBuiltin := f.owner.Info.Uses[getName(call.Fun)].(*types.Builtin); isBuiltin && len(call.Args) > 0 &&
		slices.Contains([]string{"delete", "clear", "copy"}, builtin.Name()) {
		f.addWrites(f.owner, true, call.Args[0])
	}
	if callee := f.owner.getCallee(call); callee != nil {
		for index, operand := range f.owner.listOperands(call) {
			f.addOperand(callee, index, operand)
		}
	}
	return !f.owner.isOnceCall(call)
}

// addOperand records the writes of callee through the operand at index, which counts a receiver.
func (f *writeFinder) addOperand(callee *types.Func, index int, operand ast.Expr) {
	callee = callee.Origin()
	parameters := listParameters(callee)
	if len(parameters) == 0 {
		return
	}
	index = min(index, len(parameters)-1)
	// A method with a pointer receiver takes the address of an operand that is a value.
	_, isPointer := parameters[index].Type().(*types.Pointer)
	isThrough := !isPointer || isReference(f.owner.Info.TypeOf(operand))
	if f.isStandard(callee) && isMutatedByStandard(callee, parameters[index]) {
		f.addWrites(f.owner, isThrough, operand)
	}
	for _, called := range f.getImplementations(callee) {
		if index < len(called.isMutated) && called.isMutated[index] {
			f.addWrites(called.owner, isThrough, operand)
		}
	}
}

// addWrites records a write to each of targets or, if isThrough, to what it refers to. A target may be nil.
func (f *writeFinder) addWrites(writer *Package, isThrough bool, targets ...ast.Expr) {
	for _, target := range targets {
		for _, found := range f.findRoots(target, isThrough) {
			f.writes = append(f.writes, write{found, target.Pos(), writer})
		}
	}
}
