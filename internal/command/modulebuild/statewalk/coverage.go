//go:build wasip1

package statewalk

// This file determines what the walk omits, and reports what it can neither check nor omit.

import (
	"reflect"
	"runtime"
	"slices"
	"strings"
)

const maxStackDumpBytes = 1 << 20

// ExemptPaths holds the packages that //quorate:allow-reset names, and those of the SDK. The generated code sets it.
var ExemptPaths []string

// statelessNames lists the standard packages and types whose structs change by themselves, without an effect on a later result.
var statelessNames = []string{
	"html/template", "internal/abi", "os", "reflect", "regexp", "runtime", "text/template", "strings.Replacer", "sync.Pool", "time.Location",
}

// holderPaths lists further such packages, whose interfaces hold values of the module, such as that of a context or the writer of a logger.
var holderPaths = []string{"context", "log", "log/slog"}

func isExemptPackage(packagePath string) bool { return slices.Contains(ExemptPaths, packagePath) }

// listCheckedFields returns the fields of structType that the walk follows.
func listCheckedFields(structType reflect.Type) []reflect.StructField {
	fields := slices.Collect(structType.Fields())
	switch {
	case isDeclaredIn(structType, ExemptPaths), isDeclaredIn(structType, statelessNames) && structType != reflect.TypeFor[reflect.Value]():
		return nil
	case isDeclaredIn(structType, holderPaths):
		return slices.DeleteFunc(fields, func(field reflect.StructField) bool { return field.Type.Kind() != reflect.Interface })
	}
	return fields
}

// isDeclaredIn reports whether names has structType or its package. An unexported field names the package that has declared
// the struct, also if another one has defined a type from it.
func isDeclaredIn(structType reflect.Type, names []string) bool {
	path := structType.PkgPath()
	if slices.Contains(names, path) || slices.Contains(names, path+"."+structType.Name()) {
		return true
	}
	for field := range structType.Fields() {
		if field.PkgPath != path && path != "" && slices.Contains(names, field.PkgPath) {
			return true
		}
	}
	return false
}

// reportUncheckable fails the listing, and with it the build, unless the variable being visited is exempt.
func (w *Walker) reportUncheckable(description string) {
	if w.name != "" {
		panic(w.name + " holds " + description)
	}
}

// reportGoroutines reports the goroutines that initialization has left running, because their stacks are state too.
func (w *Walker) reportGoroutines() {
	if runtime.NumGoroutine() == 1 {
		return
	}
	dump := make([]byte, maxStackDumpBytes)
	for line := range strings.Lines(string(dump[:runtime.Stack(dump, true)])) {
		if creator, found := strings.CutPrefix(line, "created by "); found {
			creator, _, _ = strings.Cut(strings.TrimSpace(creator), " ")
			// The linker escapes the dots in the last element of an import path.
			nameStart := strings.LastIndex(creator, "/") + 1
			packageName, _, _ := strings.Cut(creator[nameStart:], ".")
			if path := creator[:nameStart] + strings.ReplaceAll(packageName, "%2e", "."); !isExemptPackage(path) && path != "runtime" {
				w.name = creator
				w.reportUncheckable("a running goroutine")
			}
		}
	}
}
