package modulebuild

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDirectiveRaisesTheInstructionLimit(t *testing.T) {
	t.Parallel()
	directory := writeKeyedModule(t, "strconv", "", "sum := 0; for index := range 20_000_000 { sum ^= index }; return strconv.Itoa(sum)")
	_, _, err := BuildAndReplayTests(t.Context(), directory)
	require.ErrorContains(t, err, "instructions, which //quorate:instruction-limit sets")

	for _, argument := range []string{"many", "0", "2_000_000_001", "20000000\n" + instructionLimitDirective + "30000000"} {
		writeSource(t, directory, "limit.go", "package main\n\n"+instructionLimitDirective+argument+"\n")
		_, err = CompileWasm(t.Context(), directory)
		require.ErrorContains(t, err, "expected one integer from 10000000 to 2000000000")
	}

	writeSource(t, directory, "limit.go", "package main\n\n"+instructionLimitDirective+"1_000_000_000\n")
	_, _, err = BuildAndReplayTests(t.Context(), directory)
	require.NoError(t, err)
}
