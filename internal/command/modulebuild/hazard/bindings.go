package hazard

import (
	"go/ast"
	"go/token"
	"go/types"
	"slices"
	"strings"
)

// binding is an assignment to the memory at targetPath of a local variable.
type binding struct {
	target     ast.Expr
	targetPath accessPath
	// isElement is true if target contains an index expression.
	isElement bool
	// The assigned value is at valuePath of the one that index selects from values.
	values    []ast.Expr
	index     int
	valuePath accessPath
	// The binding may hold from start to end, if that is valid. Until dominanceEnd it has certainly replaced the earlier ones.
	start, end, dominanceEnd token.Pos
	// block contains the assignment. Until guardEnd, either block has run or guardOperand was empty.
	block        ast.Node
	guardOperand ast.Expr
	guardEnd     token.Pos
	// A break that follows the assignment skips the code from skipStart to skipEnd.
	skipStart, skipEnd token.Pos
	// call is set instead of values if its callee assigns through the operand at index.
	call *ast.CallExpr
}

// newBinding returns a binding without a value that may hold after node.
func newBinding(node ast.Node, ancestors []ast.Node) binding {
	added := binding{start: node.End(), end: findReturnEnd(ancestors)}
	added.skipStart, added.skipEnd = findSkippedRange(ancestors)
	return added
}

// getValue returns the expression that b assigns to a whole variable, or nil.
func (b *binding) getValue() ast.Expr {
	if b.targetPath != "" || b.valuePath != "" || b.index >= len(b.values) {
		return nil
	}
	return b.values[b.index]
}

// hasFieldReplacedBy reports whether later assigns to a field of b's target, in the same block.
func (b *binding) hasFieldReplacedBy(later binding) bool {
	return b.block != nil && b.block == later.block && strings.HasPrefix(types.ExprString(later.target), types.ExprString(b.target)+".") &&
		!containsJump(b.block)
}

func (b *binding) mayHoldAt(position token.Pos) bool {
	return b.start <= position && (!b.end.IsValid() || position < b.end) && (position < b.skipStart || position >= b.skipEnd)
}

// findReturnEnd returns the end of the innermost block among ancestors, within one function, that only a return statement leaves.
func findReturnEnd(ancestors []ast.Node) token.Pos {
	// The assignments of a closure outlast its return.
	if slices.ContainsFunc(ancestors[1:], func(node ast.Node) bool { _, isClosure := node.(*ast.FuncLit); return isClosure }) {
		return token.NoPos
	}
	for _, ancestor := range slices.Backward(ancestors) {
		if block, isBlock := ancestor.(*ast.BlockStmt); isBlock {
			if _, isReturn := block.List[len(block.List)-1].(*ast.ReturnStmt); isReturn && !containsJump(block) {
				return block.End()
			}
		}
	}
	return token.NoPos
}

// recordBindings takes each node of the table's code, in source order.
func (t *aliasTable) recordBindings(node ast.Node, ancestors []ast.Node) bool {
	if getLoopBody(node) != nil && !t.isDirect {
		t.loops = append(t.loops, node)
	}
	switch node := node.(type) {
	case *ast.AssignStmt:
		block := ancestors[len(ancestors)-1]
		added := newBinding(node, ancestors)
		added.values, added.dominanceEnd, added.block = node.Rhs, getBlockEnd(block), block
		added.guardOperand = t.owner.findGuardOperand(ancestors)
		if added.guardOperand != nil && !containsJump(block) {
			added.guardEnd = getBlockEnd(ancestors[len(ancestors)-3])
		}
		for index, target := range node.Lhs {
			added.index, added.target = index, target
			t.addBinding(target, added)
		}
	case *ast.CallExpr:
		if !t.isDirect {
			t.addCallBindings(node, ancestors)
		}
	case *ast.ReturnStmt:
		t.returnPositions = append(t.returnPositions, node.Pos())
	case *ast.IfStmt:
		t.addJoinBindings(node, ancestors[len(ancestors)-1])
	case *ast.SwitchStmt:
		t.addJoinBindings(node, ancestors[len(ancestors)-1])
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

// addJoinBindings ends the values that each branch of statement replaces, by a binding without a value before those of the branches.
func (t *aliasTable) addJoinBindings(statement ast.Stmt, parent ast.Node) {
	for _, target := range listReplacedTargets(statement) {
		t.addBinding(target, binding{start: statement.End(), dominanceEnd: getBlockEnd(parent)})
	}
}

// findEmptyRoots returns the roots at path that are empty at position unless assigned has run, as after "if p.x != nil { c.x = clone(p.x) }".
func (t *aliasTable) findEmptyRoots(assigned binding, path accessPath, position token.Pos) []root {
	uses := t.owner.Info.Uses
	if position >= assigned.guardEnd || uses[getName(assigned.guardOperand)] != uses[getName(assigned.target)] {
		return nil
	}
	return t.findRoots(assigned.guardOperand, path)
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
		added.isElement = true
		added.targetPath, added.dominanceEnd = getElementPath(t.owner.Info.TypeOf(target.X))+added.targetPath, token.NoPos
		t.addBinding(target.X, added)
	}
}
