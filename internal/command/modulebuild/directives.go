package modulebuild

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/nivara-health/quorate/internal/command/modulebuild/hazard"
	"github.com/nivara-health/quorate/internal/process/sandbox"
)

// Directives are comments in the main package.
const (
	// allowResetDirective, with an import path, a prefix that ends in "/..." or "main", accepts that the state of those packages is reset after each command.
	allowResetDirective = "//quorate:allow-reset "
	// instructionLimitDirective, with a number, replaces sandbox.DefaultInstructionLimit.
	instructionLimitDirective = "//quorate:instruction-limit "
)

func listDirectiveArguments(main *hazard.Package, directive string) (arguments []string) {
	for _, file := range main.Files {
		for _, group := range file.Comments {
			for _, comment := range group.List {
				if argument, found := strings.CutPrefix(comment.Text, directive); found {
					arguments = append(arguments, strings.TrimSpace(argument))
				}
			}
		}
	}
	return arguments
}

// listResettablePaths returns the packages that the directives of the last one, the main package, name.
func listResettablePaths(packages []*hazard.Package) (paths []string) {
	main := packages[len(packages)-1]
	for _, pattern := range listDirectiveArguments(main, allowResetDirective) {
		if pattern == "main" {
			pattern = main.Types.Path()
		}
		prefix, isPrefix := strings.CutSuffix(pattern, "/...")
		paths = append(paths, prefix)
		for _, current := range packages {
			if isPrefix && strings.HasPrefix(current.Types.Path(), prefix+"/") {
				paths = append(paths, current.Types.Path())
			}
		}
	}
	return paths
}

func parseInstructionLimit(main *hazard.Package) (uint64, error) {
	arguments := listDirectiveArguments(main, instructionLimitDirective)
	if len(arguments) == 0 {
		return sandbox.DefaultInstructionLimit, nil
	}
	limit, err := strconv.ParseUint(arguments[0], 0, 64)
	if err != nil || len(arguments) > 1 || limit < sandbox.MinInstructionLimit || limit > sandbox.DefaultFuelLimit {
		return 0, fmt.Errorf("%shas the values %q, expected one integer from %d to %d",
			instructionLimitDirective, arguments, sandbox.MinInstructionLimit, sandbox.DefaultFuelLimit)
	}
	return limit, nil
}
