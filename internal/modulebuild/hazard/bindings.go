package hazard

import (
	"go/ast"
	"go/token"
	"slices"
)

// binding is an assignment to the memory at targetPath of a local variable.
type binding struct {
	targetPath accessPath
	// The assigned value is at valuePath of the one that index selects from values.
	values    []ast.Expr
	index     int
	valuePath accessPath
	// The binding may hold from start to end, if that is valid. Until dominanceEnd it has certainly replaced the earlier ones.
	start, end, dominanceEnd token.Pos
}

func (b *binding) mayHoldAt(position token.Pos) bool {
	return b.start <= position && (!b.end.IsValid() || position < b.end)
}

// findReturnEnd returns the end of the innermost block among ancestors, within one function, that ends with a return statement.
func findReturnEnd(ancestors []ast.Node) token.Pos {
	// The assignments of a closure outlast its return.
	if slices.ContainsFunc(ancestors[1:], func(node ast.Node) bool { _, isClosure := node.(*ast.FuncLit); return isClosure }) {
		return token.NoPos
	}
	for _, ancestor := range slices.Backward(ancestors) {
		if block, isBlock := ancestor.(*ast.BlockStmt); isBlock {
			if _, isReturn := block.List[len(block.List)-1].(*ast.ReturnStmt); isReturn {
				return block.End()
			}
		}
	}
	return token.NoPos
}

// recordBindings takes each node of the table's code, in source order.
func (t *aliasTable) recordBindings(node ast.Node, ancestors []ast.Node) bool {
	switch node := node.(type) {
	case *ast.AssignStmt:
		added := binding{values: node.Rhs, start: node.End(), end: findReturnEnd(ancestors)}
		switch parent := ancestors[len(ancestors)-1]; parent.(type) {
		case *ast.BlockStmt, *ast.CaseClause:
			added.dominanceEnd = parent.End()
		}
		for index, target := range node.Lhs {
			added.index = index
			t.addBinding(target, added)
		}
	case *ast.ValueSpec:
		for index, name := range node.Names {
			t.addBinding(name, binding{values: node.Values, index: index, start: node.End()})
		}
	case *ast.RangeStmt:
		added := binding{values: []ast.Expr{node.X}, valuePath: getElementPath(t.owner.Info.TypeOf(node.X)), start: node.X.End()}
		t.addBinding(node.Key, added)
		t.addBinding(node.Value, added)
	}
	return true
}

func (t *aliasTable) addBinding(target ast.Expr, added binding) {
	switch target := ast.Unparen(target).(type) {
	case *ast.Ident:
		// The variable of a type switch has no object of its own.
		declaration := target.Pos()
		if object := t.owner.Info.ObjectOf(target); object != nil {
			declaration = object.Pos()
		}
		t.bindings[declaration] = append(t.bindings[declaration], added)
	case *ast.SelectorExpr:
		added.targetPath = t.owner.extendBySelector(target, added.targetPath)
		t.addBinding(target.X, added)
	case *ast.StarExpr:
		added.targetPath = dereference + added.targetPath
		t.addBinding(target.X, added)
	case *ast.IndexExpr:
		// The other elements keep their values.
		added.targetPath, added.dominanceEnd = getElementPath(t.owner.Info.TypeOf(target.X))+added.targetPath, token.NoPos
		t.addBinding(target.X, added)
	}
}
