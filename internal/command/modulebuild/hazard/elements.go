package hazard

// The elements of a slice or map share one access path. This file resolves them where their source is certain.

import (
	"go/ast"
	"go/constant"
	"go/token"
	"go/types"
	"slices"
)

// getBuiltinCall returns expression if that calls the builtin function name with an argument, or nil.
func (p *Package) getBuiltinCall(expression ast.Expr, name string) *ast.CallExpr {
	if call, isCall := expression.(*ast.CallExpr); isCall && len(call.Args) > 0 && p.Info.Uses[getName(call.Fun)] == types.Universe.Lookup(name) {
		return call
	}
	return nil
}

// findSoleSource returns the value of the only assignment that gives elements to variable, or nil.
func (t *aliasTable) findSoleSource(variable *types.Var) ast.Expr {
	sources := slices.DeleteFunc(slices.Clone(t.bindings[variable.Pos()]), func(assigned binding) bool {
		literal, isLiteral := assigned.getValue().(*ast.CompositeLit)
		return assigned.call == nil && len(assigned.values) == 0 || isLiteral && len(literal.Elts) == 0 ||
			t.owner.getBuiltinCall(assigned.getValue(), "make") != nil
	})
	if len(sources) != 1 || variable.Kind() == types.ParamVar {
		return nil
	}
	return sources[0].getValue()
}

// findSoleSourceRoots is findCopiedRoots for value, provided that all elements of variable at position come from it.
func (t *aliasTable) findSoleSourceRoots(variable *types.Var, value ast.Expr, path accessPath, position token.Pos) []root {
	if call := t.owner.getBuiltinCall(value, "append"); call != nil && t.owner.Info.Uses[getName(call.Args[0])] != variable {
		return nil
	}
	if _, isCall := value.(*ast.CallExpr); !isCall || t.findSoleSource(variable) != value {
		return nil
	}
	if roots := t.findCopiedRoots(value, path); len(roots) > 0 && !t.mayMoveElements(variable, position) {
		return roots
	}
	return nil
}

// findCopiedRoots returns the roots at path that expression, which may be nil, shares by a shallow clone or by appending one operand.
func (t *aliasTable) findCopiedRoots(expression ast.Expr, path accessPath) []root {
	call, isCall := expression.(*ast.CallExpr)
	if !isCall || !path.removeDereference().isIndirect() {
		return nil
	}
	if callee := t.owner.getCallee(call); callee != nil && len(call.Args) == 1 && shallowClonePattern.MatchString(callee.FullName()) {
		return t.findRoots(call.Args[0], path)
	}
	if t.owner.getBuiltinCall(call, "append") == nil || len(call.Args) != 2 {
		return nil
	}
	if !call.Ellipsis.IsValid() {
		path = path.removeDereference()
	}
	return t.findRoots(call.Args[1], path)
}

// findIndexRoots returns the roots of the memory at path of element.
func (t *aliasTable) findIndexRoots(element *ast.IndexExpr, path accessPath) []root {
	extended := getElementPath(t.owner.Info.TypeOf(element.X)) + path
	roots := mergeRoots(t.findRoots(element.X, extended), t.findCopiedRoots(element.X, extended))
	if possible, isResolved := t.findConstantIndexRoots(element, path); isResolved {
		return slices.DeleteFunc(slices.Clone(roots), func(found root) bool { return !slices.Contains(possible, found) })
	}
	return roots
}

// findConstantIndexRoots resolves an element of a local literal, if its index is constant and no element can have moved.
func (t *aliasTable) findConstantIndexRoots(element *ast.IndexExpr, path accessPath) (roots []root, isResolved bool) {
	name, _ := element.X.(*ast.Ident)
	variable, key := t.owner.Info.Uses[name], t.owner.Info.Types[element.Index].Value
	if variable == nil || key == nil || !isReference(variable.Type()) || !containsPosition(t.code, variable.Pos()) || !path.isIndirect() {
		return nil, false
	}
	for _, assigned := range t.bindings[variable.Pos()] {
		if remainder, isCovered := (dereference + path).cutPrefix(assigned.targetPath); !isCovered || !remainder.isIndirect() {
			continue
		}
		values, isKnown := t.owner.listElementValues(assigned.getValue(), variable, key)
		if !isKnown {
			return nil, false
		}
		for _, value := range values {
			roots = mergeRoots(roots, t.findRoots(value, path))
		}
		isResolved = isResolved || t.owner.getBuiltinCall(assigned.getValue(), "append") == nil
	}
	return roots, isResolved && !t.mayMoveElements(variable, element.Pos())
}

// listElementValues returns the values that source, a literal or an append to variable, may store at key.
func (p *Package) listElementValues(source ast.Expr, variable types.Object, key constant.Value) (values []ast.Expr, isKnown bool) {
	if call := p.getBuiltinCall(source, "append"); call != nil {
		name, _ := call.Args[0].(*ast.Ident)
		return call.Args[1:], p.Info.Uses[name] == variable && !call.Ellipsis.IsValid()
	}
	literal, isLiteral := source.(*ast.CompositeLit)
	if !isLiteral {
		return nil, false
	}
	current := constant.MakeInt64(-1)
	for _, value := range literal.Elts {
		if pair, isPair := value.(*ast.KeyValueExpr); isPair {
			current, value = p.Info.Types[pair.Key].Value, pair.Value
		} else if current != nil {
			current = constant.BinaryOp(constant.ToInt(current), token.ADD, constant.MakeInt64(1))
		}
		if current == nil || current.Kind() != key.Kind() || constant.Compare(current, token.EQL, key) {
			values = append(values, value)
		}
	}
	return values, true
}

// mayMoveElements reports whether a use of variable that creates an alias of its elements may run before position.
func (t *aliasTable) mayMoveElements(variable types.Object, position token.Pos) bool {
	isAliasing := map[ast.Node]bool{}
	for node := range ast.Preorder(t.code) {
		switch node := node.(type) {
		case *ast.RangeStmt:
			if containsPosition(node.Body, position) && variable.Pos() < node.Pos() {
				position = node.End()
			}
		case *ast.ForStmt:
			if containsPosition(node, position) && variable.Pos() < node.Body.Pos() {
				position = node.End()
			}
		case *ast.FuncLit:
			if containsPosition(node, position) && variable.Pos() < node.Pos() {
				return true
			}
		case *ast.BranchStmt:
			if node.Tok == token.GOTO {
				return true
			}
		case *ast.UnaryExpr:
			isAliasing[ast.Unparen(node.X)] = true
		case *ast.IndexExpr:
			isAliasing[node.X] = isAliasing[node]
		case *ast.CallExpr:
			if t.owner.getBuiltinCall(node, "len") != nil {
				isAliasing[node.Args[0]] = false
			}
		case *ast.AssignStmt:
			isAliasing[node.Lhs[0]] = false
			if call := t.owner.getBuiltinCall(node.Rhs[0], "append"); call != nil {
				isAliasing[call.Args[0]] = types.ExprString(node.Lhs[0]) != variable.Name() || node.Tok == token.DEFINE
			}
		}
	}
	for node := range ast.Preorder(t.code) {
		if name, isName := node.(*ast.Ident); isName && name.Pos() < position && t.owner.Info.Uses[name] == variable {
			if createsAlias, isKnown := isAliasing[name]; createsAlias || !isKnown {
				return true
			}
		}
	}
	return false
}
