package hazard

// The variables of a closure and the receiver of a method value have no type at run time, so the sandbox's check cannot find them
// from a package-level variable. Each expression that creates such a function therefore registers them. This file finds those expressions.
// The standard library is not rewritten, so a call that receives one of its closures registers the operands instead.

import (
	"go/ast"
	"go/types"
	"regexp"
	"slices"
)

var (
	// singleUsePattern matches the standard functions whose iterator keeps its offset.
	singleUsePattern = regexp.MustCompile(`^(strings|bytes)\.(Lines|SplitSeq|SplitAfterSeq)$`)
	// iteratorConsumerPattern matches those that have finished with an iterator when they return.
	iteratorConsumerPattern = regexp.MustCompile(`^(slices\.(Collect|AppendSeq|Sorted\w*)|maps\.(Collect|Insert))$`)
)

// CaptureKind classifies a Capture.
type CaptureKind int

const (
	// ClosureCapture is a function literal with Variables.
	ClosureCapture CaptureKind = iota
	// ValueCapture is the operand of a method value or of a standard function that returns a closure, which keeps a copy of it.
	ValueCapture
	// AddressCapture is the operand of a method value, which keeps its address.
	AddressCapture
	// OnceCapture is a call of sync.OnceFunc, sync.OnceValue or sync.OnceValues.
	OnceCapture
	// SingleUseCapture is a call that matches singleUsePattern.
	SingleUseCapture
)

// Capture is an expression whose value may keep state.
type Capture struct {
	Kind       CaptureKind
	Expression ast.Expr
	Variables  []*types.Var
	// Name is that of an operand's type, or of the standard function.
	Name string
}

// FindCaptures returns every capture of the package, an enclosing one first. Which of them initialization evaluates shows only when it runs.
func (p *Package) FindCaptures(standardPaths []string) (captures []Capture) {
	// isCalled marks the expressions whose function is used at once, and not kept.
	isCalled := map[ast.Expr]bool{}
	for _, file := range p.Files {
		for node := range ast.Preorder(file) {
			switch node := node.(type) {
			case *ast.RangeStmt:
				isCalled[ast.Unparen(node.X)] = true
			case *ast.CallExpr:
				isCalled[ast.Unparen(node.Fun)] = true
				if callee := p.getCallee(node); callee != nil && slices.Contains(standardPaths, getPackagePath(callee)) {
					captures = append(captures, p.describeStandardCall(node, isCalled)...)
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

// describeStandardCall returns the captures of call, and adds to isCalled the iterators that it only consumes.
func (p *Package) describeStandardCall(call *ast.CallExpr, isCalled map[ast.Expr]bool) (captures []Capture) {
	callee := p.getCallee(call)
	switch name := formatName(callee); {
	case p.isOnceCall(call):
		return []Capture{{Kind: OnceCapture, Expression: call, Name: callee.Name()}}
	case iteratorConsumerPattern.MatchString(name):
		for _, argument := range call.Args {
			if _, isCall := ast.Unparen(argument).(*ast.CallExpr); isCall {
				isCalled[ast.Unparen(argument)] = true
			}
		}
	case isCalled[call]:
	case singleUsePattern.MatchString(name):
		return []Capture{{Kind: SingleUseCapture, Expression: call, Name: name}}
	case callee.Signature().Results().Len() == 1 && isFunctionType(callee.Signature().Results().At(0).Type()):
		for _, argument := range call.Args {
			// A function has registered its own captures, and a tuple cannot be wrapped.
			switch argumentType := p.Info.TypeOf(argument); types.Unalias(argumentType).(type) {
			case nil, *types.Basic, *types.Signature, *types.Tuple:
			default:
				captures = append(captures, Capture{Kind: ValueCapture, Expression: argument, Name: name})
			}
		}
	}
	return captures
}

func isFunctionType(valueType types.Type) bool {
	_, isFunction := valueType.Underlying().(*types.Signature)
	return isFunction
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
