package hazard

// This file follows the pointers that a callee stores through a parameter, as a setter does.

import (
	"go/ast"
	"go/token"
	"slices"
)

// addCallBindings records that call may assign to the memory of its operands.
func (t *aliasTable) addCallBindings(call *ast.CallExpr, ancestors []ast.Node) {
	called, operands := t.findSingleCallee(call)
	if called == nil {
		return
	}
	// A conditional store may be of a sentinel, to which writers compare the pointer first.
	isUncertain := func(store binding) bool {
		return !store.targetPath.isIndirect() || store.isElement || store.block != called.body
	}
	for index := range min(len(operands), len(called.parameters)) {
		stores := t.getDirectTable(called.owner, called.body).bindings[called.parameters[index].Pos()]
		if len(stores) == 0 || slices.ContainsFunc(stores, isUncertain) {
			continue
		}
		added, target := newBinding(call, ancestors), operands[index]
		added.call, added.index = call, index
		if _, isStatement := ancestors[len(ancestors)-1].(*ast.ExprStmt); isStatement {
			added.dominanceEnd = getBlockEnd(ancestors[len(ancestors)-2])
		}
		if isPointer(called.parameters[index].Type()) {
			added.targetPath, added.valuePath = dereference, dereference
		}
		if address, isUnary := target.(*ast.UnaryExpr); isUnary && address.Op == token.AND {
			target, added.targetPath = address.X, ""
		}
		t.addBinding(target, added)
	}
}

// findStoredRoots returns the roots at path of an operand after assigned.call. isReplaced is true if the call always assigns that memory.
func (t *aliasTable) findStoredRoots(assigned binding, path accessPath) (roots []root, isReplaced bool) {
	called, operands := t.findSingleCallee(assigned.call)
	table, parameter := t.getDirectTable(called.owner, called.body), called.parameters[assigned.index]
	stored := table.findVariableRoots(parameter, path, called.body.Rbrace)
	for _, position := range table.returnPositions {
		stored = mergeRoots(stored, table.findVariableRoots(parameter, path, position))
	}
	changed := slices.DeleteFunc(slices.Clone(stored), func(found root) bool { return found == root{parameter, path} })
	return t.translateRoots(called, changed, operands, assigned.call), len(changed) == len(stored)
}
