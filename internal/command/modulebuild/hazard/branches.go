package hazard

// This file determines which earlier values of a variable cannot remain after a conditional statement.

import (
	"go/ast"
	"go/token"
	"go/types"
	"slices"
)

// listReplacedTargets returns the targets that each branch of statement assigns, unless it returns.
func listReplacedTargets(statement ast.Stmt) (targets []ast.Expr) {
	isVisited := map[string]bool{}
	for node := range ast.Preorder(statement) {
		if assignment, isAssignment := node.(*ast.AssignStmt); isAssignment && assignment.Tok == token.ASSIGN {
			for _, target := range assignment.Lhs {
				targetText := types.ExprString(target)
				if !isVisited[targetText] && replacesTarget(statement, targetText) {
					targets = append(targets, target)
				}
				isVisited[targetText] = true
			}
		}
	}
	return targets
}

// replacesTarget reports whether statement, which may be nil, always assigns to targetText or returns.
func replacesTarget(statement ast.Stmt, targetText string) bool {
	switch statement := statement.(type) {
	case *ast.ReturnStmt:
		return true
	case *ast.AssignStmt:
		return statement.Tok == token.ASSIGN &&
			slices.ContainsFunc(statement.Lhs, func(target ast.Expr) bool { return types.ExprString(target) == targetText })
	case *ast.BlockStmt:
		index := slices.IndexFunc(statement.List, func(inner ast.Stmt) bool { return replacesTarget(inner, targetText) })
		return index >= 0 && !slices.ContainsFunc(statement.List[:index], containsJump)
	case *ast.IfStmt:
		return replacesTarget(statement.Else, targetText) && replacesTarget(statement.Body, targetText)
	case *ast.SwitchStmt:
		hasDefault := false
		for _, inner := range statement.Body.List {
			clause, isClause := inner.(*ast.CaseClause)
			if !isClause || !replacesTarget(&ast.BlockStmt{List: clause.Body}, targetText) {
				return false
			}
			hasDefault = hasDefault || clause.List == nil
		}
		return hasDefault
	}
	return false
}

// containsJump reports whether statement has a break, continue, goto or fallthrough.
func containsJump[Node ast.Node](statement Node) bool {
	for node := range ast.Preorder(statement) {
		if _, isJump := node.(*ast.BranchStmt); isJump {
			return true
		}
	}
	return false
}

// findGuardOperand returns x if ancestors end with the body of "if x != nil" or, for a slice, "if len(x) > 0".
// An empty map or channel can still be written.
func (p *Package) findGuardOperand(ancestors []ast.Node) ast.Expr {
	statement, isConditional := ancestors[max(len(ancestors)-2, 0)].(*ast.IfStmt)
	if !isConditional || statement.Body != ancestors[len(ancestors)-1] {
		return nil
	}
	comparison, isComparison := statement.Cond.(*ast.BinaryExpr)
	if !isComparison || comparison.Op != token.NEQ && comparison.Op != token.GTR {
		return nil
	}
	if types.ExprString(comparison.Y) == "nil" {
		return comparison.X
	}
	if call, isCall := comparison.X.(*ast.CallExpr); isCall && len(call.Args) == 1 &&
		types.ExprString(call.Fun) == "len" && types.ExprString(comparison.Y) == "0" && p.isSlice(call.Args[0]) {
		return call.Args[0]
	}
	return nil
}

// getBlockEnd returns the end of parent if that is a list of statements.
func getBlockEnd(parent ast.Node) token.Pos {
	switch parent.(type) {
	case *ast.BlockStmt, *ast.CaseClause:
		return parent.End()
	}
	return token.NoPos
}

// getLoopBody returns nil unless node is a loop.
func getLoopBody(node ast.Node) *ast.BlockStmt {
	switch node := node.(type) {
	case *ast.ForStmt:
		return node.Body
	case *ast.RangeStmt:
		return node.Body
	}
	return nil
}

func containsPosition(node ast.Node, position token.Pos) bool {
	return node.Pos() <= position && position < node.End()
}

// findSkippedRange returns the remainder of the innermost loop among ancestors if a block within it ends with its only jump, a break.
func findSkippedRange(ancestors []ast.Node) (start, end token.Pos) {
	for _, ancestor := range slices.Backward(ancestors) {
		switch ancestor := ancestor.(type) {
		case *ast.BlockStmt:
			if index := slices.IndexFunc(ancestor.List, containsJump); index >= 0 && !start.IsValid() {
				if jump, isJump := ancestor.List[index].(*ast.BranchStmt); isJump && jump.Tok == token.BREAK {
					start = jump.End()
				}
			}
		case *ast.ForStmt, *ast.RangeStmt, *ast.CaseClause, *ast.CommClause:
			if start.IsValid() {
				return start, ancestor.End()
			}
		}
	}
	return token.NoPos, token.NoPos
}
