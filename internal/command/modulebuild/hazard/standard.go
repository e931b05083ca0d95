package hazard

// The analysis does not read the standard library's sources. This file describes what its functions change.

import (
	"go/types"
	"regexp"
	"strings"
)

var (
	// statelessTypePattern matches the types whose methods have no effect on a later result.
	statelessTypePattern = regexp.MustCompile(`^\*?(error$|sync\.(Mutex|RWMutex|Locker|Pool|WaitGroup|Cond)|` +
		`strings\.Replacer|time\.Location|encoding/(base32|base64)\.Encoding|crypto/cipher\.(Block|AEAD)$|` +
		`(regexp|reflect|runtime|context|log|log/slog|os|io/fs|encoding/binary|index/suffixarray|` +
		`crypto|crypto/(rsa|ecdsa|ecdh|elliptic))\.)`)
	// readerPattern matches the names of the methods that leave their receiver unchanged.
	readerPattern = regexp.MustCompile(`^((Marshal|Append|Sum|Is|Execute|Escaped|Verify|Check).*|String|GoString|Format|` +
		`Error|Unwrap|GobEncode|Len|Less|Cap|Size|BlockSize|Available|Bytes|Load|Range|Get|Has|Values|Front|Back|Prev|` +
		`Equal|Clone|Name|Lookup|Hostname|Port|Query|JoinPath|ResolveReference|RequestURI|Redacted)$`)
	// qualifiedReaderPattern matches further such methods, whose names other types use for a write.
	qualifiedReaderPattern = regexp.MustCompile(`^\(\*?(net/url\.\w+\)\.(Encode|Parse)|container/\w+\.\w+\)\.(Next|Do))$`)
	// outputPattern matches "function parameter type" for each parameter through which a function writes.
	outputPattern = regexp.MustCompile(` (dst|buf) [^ ]+$| io\.\w*(Writer|Reader|Scanner)$| \*?math/rand(/v2)?\.(Source|Rand)$|` +
		`^sync/atomic\.(Add|Store|Swap|Compare|And|Or)\w+ addr |^container/heap\.\w+ h |^maps\.(Insert|DeleteFunc) m |` +
		`^slices\.(Sort|SortStable|Reverse|Delete|Compact|Insert|Replace)(Func)? [sx] |` +
		`^sort\.(Sort|Stable|Slice|SliceStable|Ints|Strings|Float64s) (x|data) |^errors\.As target |^fmt\.[SF]scan\w* a |` +
		`\.(Unmarshal|Decode|Read)\w* \w+ (any|interface\{\})$|\.(Read|ReadAt|PutUint\d+) \w* \[\]byte$|^unicode/utf8\.EncodeRune p |` +
		`^\(\*math/big\.\w+\)\.(\w+ z|QuoRem r|DivMod m|GCD [xy]|MantExp mant) `)
)

// isStandard reports whether object belongs to neither an analyzed package nor the SDK.
func (a *analysis) isStandard(object types.Object) bool {
	return !a.isAnalyzed[object.Pkg()] && !strings.Contains(getPackagePath(object), "/quorate/sdk")
}

// isMutatedByStandard takes a parameter or the receiver of callee. An unknown method counts as a write to its receiver.
func isMutatedByStandard(callee *types.Func, parameter *types.Var) bool {
	if parameter != callee.Signature().Recv() {
		return outputPattern.MatchString(callee.FullName() + " " + parameter.Name() + " " + parameter.Type().String())
	}
	if getPackagePath(callee) == "math/big" {
		// The package documents that a receiver which takes the result is named z.
		return parameter.Name() == "z"
	}
	if _, isSlice := parameter.Type().Underlying().(*types.Slice); isSlice {
		return callee.Name() == "Sort" || callee.Name() == "Swap"
	}
	return isReference(parameter.Type()) && !statelessTypePattern.MatchString(parameter.Type().String()) &&
		!readerPattern.MatchString(callee.Name()) && !qualifiedReaderPattern.MatchString(callee.FullName())
}

// isReference reports whether a copy of a value of valueType shares its memory.
func isReference(valueType types.Type) bool {
	switch valueType.Underlying().(type) {
	case *types.Pointer, *types.Map, *types.Chan, *types.Interface:
		return true
	}
	return false
}

// isStandardStream reports whether variable is one such as os.Stderr, whose state is outside the module's memory.
func isStandardStream(variable *types.Var) bool {
	path := getPackagePath(variable)
	return path == "os" || path == "io" || path == "crypto/rand"
}
