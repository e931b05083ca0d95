package hazard

// The variables of a closure and the receiver of a method value have no type at run time, so the sandbox's check cannot find them
// from a package-level variable. Each expression that creates such a function therefore registers them. This file finds those expressions.

import (
	"go/ast"
	"go/types"
	"slices"
)

// CaptureKind classifies a Capture.
type CaptureKind int

const (
	// ClosureCapture is a function literal with Variables.
	ClosureCapture CaptureKind = iota
	// ValueCapture is the operand of a method value, which keeps a copy of it.
	ValueCapture
	// AddressCapture is the operand of a method value, which keeps its address.
	AddressCapture
	// OnceCapture is a call of sync.OnceFunc, sync.OnceValue or sync.OnceValues.
	OnceCapture
)

// Capture is an expression whose value may keep state.
type Capture struct {
	Kind       CaptureKind
	Expression ast.Expr
	Variables  []*types.Var
	// Name is that of an operand's type, or of the function of package sync.
	Name string
}

// FindCaptures returns every capture of the package, an enclosing one first. Which of them initialization evaluates shows only when it runs.
func (p *Package) FindCaptures() (captures []Capture) {
	isCalled := map[ast.Expr]bool{}
	for _, file := range p.Files {
		for node := range ast.Preorder(file) {
			switch node := node.(type) {
			case *ast.CallExpr:
				isCalled[ast.Unparen(node.Fun)] = true
				if p.isOnceCall(node) {
					captures = append(captures, Capture{Kind: OnceCapture, Expression: node, Name: p.getCallee(node).Name()})
				}
			case *ast.SelectorExpr:
				if capture, isBound := p.describeReceiver(node); isBound && !isCalled[node] {
					captures = append(captures, capture)
				}
			case *ast.FuncLit:
				if variables := p.listCapturedVariables(node); len(variables) > 0 && !isCalled[node] {
					captures = append(captures, Capture{Kind: ClosureCapture, Expression: node, Variables: variables})
				}
			}
		}
	}
	return captures
}

func (p *Package) listCapturedVariables(literal *ast.FuncLit) (variables []*types.Var) {
	for node := range ast.Preorder(literal.Body) {
		name, _ := node.(*ast.Ident)
		used, isVariable := p.Info.Uses[name].(*types.Var)
		if isVariable && !used.IsField() && !isPackageLevel(used) && (used.Pos() < literal.Pos() || used.Pos() >= literal.End()) &&
			!slices.Contains(variables, used) {
			variables = append(variables, used)
		}
	}
	return variables
}

// describeReceiver reports whether selector binds a method to its operand.
func (p *Package) describeReceiver(selector *ast.SelectorExpr) (Capture, bool) {
	method, operand := p.getBoundMethod(selector), p.Info.Types[selector.X]
	if method == nil || operand.Type == nil {
		return Capture{}, false
	}
	capture, namedType := Capture{Kind: ValueCapture, Expression: selector.X}, types.Unalias(operand.Type)
	if pointer, isPointer := namedType.(*types.Pointer); isPointer {
		namedType = pointer.Elem()
	} else if isPointerType(method.Signature().Recv().Type()) && operand.Addressable() && !isPointerType(namedType.Underlying()) {
		capture.Kind = AddressCapture
	}
	capture.Name = types.TypeString(namedType, func(*types.Package) string { return "" })
	return capture, true
}

func isPointerType(valueType types.Type) bool {
	_, isPointer := types.Unalias(valueType).(*types.Pointer)
	return isPointer
}
