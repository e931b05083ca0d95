package hazard

// This file finds the package-level slices whose elements the result of append may share.

import (
	"go/ast"
	"go/types"
	"slices"
)

func (a *analysis) addSpareCapacities(owner *Package, declaration ast.Decl) {
	for node := range ast.Preorder(declaration) {
		switch node := node.(type) {
		case *ast.ValueSpec:
			for index, value := range node.Values {
				a.markSpareCapacity(owner, node.Names[index], value)
			}
		case *ast.AssignStmt:
			for index, value := range node.Rhs {
				a.markSpareCapacity(owner, node.Lhs[index], value)
			}
		}
	}
}

// markSpareCapacity marks the package-level variable that contains target, if value may have spare capacity.
func (a *analysis) markSpareCapacity(owner *Package, target, value ast.Expr) {
	if object := owner.Info.ObjectOf(getName(target)); object != nil && isPackageLevel(object) {
		a.hasSpareCapacity[object] = a.hasSpareCapacity[object] || owner.createsSpareCapacity(value)
	} else if selector, isSelector := target.(*ast.SelectorExpr); isSelector {
		a.markSpareCapacity(owner, selector.X, value)
	}
}

// createsSpareCapacity reports whether value may contain a slice with both elements and spare capacity. It follows no variable or function.
func (p *Package) createsSpareCapacity(value ast.Expr) bool {
	switch value := ast.Unparen(value).(type) {
	case *ast.CompositeLit:
		return slices.ContainsFunc(value.Elts, p.createsSpareCapacity)
	case *ast.KeyValueExpr:
		return p.createsSpareCapacity(value.Value)
	case *ast.UnaryExpr:
		return p.createsSpareCapacity(value.X)
	case *ast.SliceExpr:
		return value.High != nil && !value.Slice3 && p.isSlice(value)
	case *ast.CallExpr:
		if p.getBuiltinCall(value, "make") != nil && len(value.Args) == 3 {
			length := types.ExprString(value.Args[1])
			return length != "0" && length != types.ExprString(value.Args[2])
		}
		return p.getBuiltinCall(value, "append") != nil
	}
	return false
}

// findSpareCapacityRoots returns the marked variables among the roots of the first operand, if call is an append.
func (t *aliasTable) findSpareCapacityRoots(call *ast.CallExpr, path accessPath) []root {
	if t.owner.getBuiltinCall(call, "append") == nil || t.owner.limitsCapacity(call.Args[0]) {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(t.findSharedRoots(call.Args[0], path)), func(found root) bool { return !t.hasSpareCapacity[found.variable] })
}

// limitsCapacity reports whether value is one of the idioms that force append to copy.
func (p *Package) limitsCapacity(value ast.Expr) bool {
	switch value := ast.Unparen(value).(type) {
	case *ast.SliceExpr:
		return value.Slice3
	case *ast.CallExpr:
		callee := p.getCallee(value)
		return callee != nil && callee.FullName() == "slices.Clip"
	}
	return false
}
