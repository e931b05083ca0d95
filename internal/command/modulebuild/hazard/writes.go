package hazard

// A write is direct if the written expression names its variable. The sandbox finds all others when they run.

import (
	"go/ast"
	"go/token"
	"go/types"
	"slices"
)

// write changes variable, or memory that is selected from it.
type write struct {
	variable *types.Var
	position token.Pos
}

// findDirectWrites returns the writes in code and in its closures.
func (a *analysis) findDirectWrites(owner *Package, code ast.Node) (writes []write) {
	addTargets := func(targets ...ast.Expr) {
		for _, target := range targets {
			if variable := owner.findRootVariable(target); variable != nil && !isStandardStream(variable) {
				writes = append(writes, write{variable, target.Pos()})
			}
		}
	}
	for node := range ast.Preorder(code) {
		switch node := node.(type) {
		case *ast.IncDecStmt:
			addTargets(node.X)
		case *ast.AssignStmt:
			addTargets(node.Lhs...)
		case *ast.RangeStmt:
			addTargets(node.Key, node.Value)
		case *ast.CallExpr:
			addTargets(a.listWrittenOperands(owner, node)...)
		}
	}
	return writes
}

// listWrittenOperands returns the operands that a built-in or standard function changes, or the callee if sync.Once guards it.
func (a *analysis) listWrittenOperands(owner *Package, call *ast.CallExpr) (written []ast.Expr) {
	switch callee := owner.Info.Uses[getName(call.Fun)].(type) {
	case *types.Builtin:
		if len(call.Args) > 0 && slices.Contains([]string{"delete", "clear", "copy"}, callee.Name()) {
			return call.Args[:1]
		}
	case *types.Var:
		if a.isOnceValue[callee] {
			return []ast.Expr{call.Fun}
		}
	case *types.Func:
		if parameters := listParameters(callee.Origin()); a.isStandard(callee) && len(parameters) > 0 {
			for index, operand := range owner.listOperands(call) {
				if isMutatedByStandard(callee.Origin(), parameters[min(index, len(parameters)-1)]) {
					written = append(written, operand)
				}
			}
		}
	}
	return written
}

// findRootVariable returns the variable from which expression selects without a call, or nil. expression may be nil.
func (p *Package) findRootVariable(expression ast.Expr) *types.Var {
	switch expression := ast.Unparen(expression).(type) {
	case *ast.Ident:
		variable, _ := p.Info.Uses[expression].(*types.Var)
		return variable
	case *ast.SelectorExpr:
		if variable, isVariable := p.Info.Uses[expression.Sel].(*types.Var); isVariable && !variable.IsField() {
			return variable
		}
		return p.findRootVariable(expression.X)
	case *ast.IndexExpr:
		return p.findRootVariable(expression.X)
	case *ast.SliceExpr:
		return p.findRootVariable(expression.X)
	case *ast.StarExpr:
		return p.findRootVariable(expression.X)
	case *ast.UnaryExpr:
		return p.findRootVariable(expression.X)
	}
	return nil
}
