package hazard

// This file resolves calls through a variable or field that the program assigns once, and through a callback parameter.

import (
	"go/ast"
	"go/types"
	"slices"
)

type ownedExpression struct {
	owner      *Package
	expression ast.Expr
}

// addFunctionValues records the function literals in declaration, and its assignments of functions.
func (a *analysis) addFunctionValues(owner *Package, declaration ast.Decl) {
	addValue := func(target, value ast.Expr) {
		if variable, isVariable := owner.Info.ObjectOf(getName(target)).(*types.Var); isVariable {
			if _, isFunction := variable.Type().Underlying().(*types.Signature); isFunction {
				a.functionValues[variable] = append(a.functionValues[variable], ownedExpression{owner, value})
			}
		}
	}
	for node := range ast.Preorder(declaration) {
		switch node := node.(type) {
		case *ast.FuncLit:
			if signature, isValid := owner.Info.TypeOf(node).(*types.Signature); isValid {
				a.literals[node] = &function{body: node.Body, owner: owner, parameters: slices.Collect(signature.Params().Variables()), signature: signature}
			}
		case *ast.AssignStmt:
			for index, target := range node.Lhs {
				addValue(target, node.Rhs[min(index, len(node.Rhs)-1)])
			}
		case *ast.ValueSpec:
			for index := range min(len(node.Names), len(node.Values)) {
				addValue(node.Names[index], node.Values[index])
			}
		case *ast.KeyValueExpr:
			addValue(node.Key, node.Value)
		case *ast.CallExpr:
			if variable, isVariable := owner.Info.Uses[getName(node.Fun)].(*types.Var); isVariable {
				a.indirectCalls[variable] = append(a.indirectCalls[variable], node)
			}
		}
	}
}

// findFunctionValue returns the one analyzed function that expression denotes, or nil.
func (a *analysis) findFunctionValue(owner *Package, expression ast.Expr) *function {
	if values := a.functionValues[owner.Info.Uses[getName(expression)]]; len(values) == 1 {
		owner, expression = values[0].owner, values[0].expression
	}
	if named, isFunction := owner.Info.Uses[getName(expression)].(*types.Func); isFunction {
		return a.functions[named.Origin()]
	}
	literal, _ := ast.Unparen(expression).(*ast.FuncLit)
	return a.literals[literal]
}

// listValueOperands is listOperands for a call of called as a value. The receiver of a bound method is nil.
func (p *Package) listValueOperands(called *function, call *ast.CallExpr) []ast.Expr {
	if valueType := p.Info.TypeOf(call.Fun); valueType != nil {
		if signature, isFunction := valueType.Underlying().(*types.Signature); isFunction && signature.Params().Len() < len(called.parameters) {
			return append([]ast.Expr{nil}, call.Args...)
		}
	}
	return call.Args
}

// findMutatedArgumentRoots returns the roots that call changes if its function value is called, which may be nil.
func (t *aliasTable) findMutatedArgumentRoots(called *function, call *ast.CallExpr) (roots []root) {
	if called == nil {
		return nil
	}
	return t.translateRoots(called, called.mutatedRoots, t.owner.listValueOperands(called, call), call)
}

// findCallbackRoots returns the roots that the callbacks of call change when its callee calls them.
func (t *aliasTable) findCallbackRoots(call *ast.CallExpr) (roots []root) {
	called, operands := t.findSingleCallee(call)
	if called == nil {
		return nil
	}
	for index := range min(len(operands), len(called.parameters)) {
		for _, inner := range t.indirectCalls[called.parameters[index]] {
			mutated := t.getAliasTable(called.owner, called.body).findMutatedArgumentRoots(t.findFunctionValue(t.owner, operands[index]), inner)
			roots = mergeRoots(roots, t.translateRoots(called, mutated, operands, call))
		}
	}
	return roots
}

// findSingleCallee returns the one analyzed function that call runs, or nil.
func (t *aliasTable) findSingleCallee(call *ast.CallExpr) (called *function, operands []ast.Expr) {
	if called = t.findFunctionValue(t.owner, call.Fun); called != nil && t.owner.getCallee(call) == nil {
		return called, t.owner.listValueOperands(called, call)
	}
	return called, t.owner.listOperands(call)
}
