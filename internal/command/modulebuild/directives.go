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
	// allowResetDirective, with an import path or "main", accepts that the package's state is reset after each command.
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

func listResettablePaths(main *hazard.Package) []string {
	paths := listDirectiveArguments(main, allowResetDirective)
	for index, path := range paths {
		if path == "main" {
			paths[index] = main.Types.Path()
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
