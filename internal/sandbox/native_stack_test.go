package sandbox_test

import (
	"encoding/binary"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/execution"
	"github.com/nivara-health/quorate/internal/sandbox"
	"github.com/nivara-health/quorate/internal/wire"
)

func encodeUnsigned(value int) string { return string(binary.AppendUvarint(nil, uint64(value))) }

func encodeSized(content string) string { return encodeUnsigned(len(content)) + content }

func encodeSection(sectionID int, elements ...string) string {
	return encodeUnsigned(sectionID) + encodeSized(encodeUnsigned(len(elements))+strings.Join(elements, ""))
}

// buildRecursiveArtifact returns a module whose handler recurses without end, in
// a function that changes localCount locals inside loopCount nested loops.
func buildRecursiveArtifact(localCount, loopCount int) *wire.Artifact {
	const zero, callFinish, callRecursive = "\x41\x00", "\x10\x00", "\x10\x05"
	const i32Global, i64Global = "\x7f\x01\x41\x00\x0b", "\x7e\x01\x42\x00\x0b"
	manifest := string(wire.Marshal(&wire.Manifest{Module: "billing", Handlers: []*wire.Handler{{Name: "run"}}}))
	var increments, sum strings.Builder
	for index := range localCount {
		increments.WriteString("\x20" + encodeUnsigned(index) + "\x42\x01\x7c\x21" + encodeUnsigned(index))
		sum.WriteString("\x20" + encodeUnsigned(index) + "\x7c")
	}
	// Each loop repeats if a word of memory is not zero, which it never is.
	loops := strings.Repeat("\x03\x40", loopCount) + increments.String() + strings.Repeat(zero+"\x28\x02\x7c\x0d\x00\x0b", loopCount)
	bodies := []string{
		"", zero + zero + zero + zero + "\x41" + encodeUnsigned(len(manifest)) + callFinish,
		callRecursive + "\x1a", zero, loops + callRecursive + sum.String(),
	}
	for index, body := range bodies {
		bodies[index] = encodeSized("\x01" + encodeUnsigned(localCount) + "\x7e" + body + "\x0b")
	}
	wasm := "\x00asm\x01\x00\x00\x00" +
		encodeSection(1, "\x60\x00\x00", "\x60\x02\x7f\x7f\x00", "\x60\x01\x7f\x01\x7f", "\x60\x00\x01\x7e", "\x60\x05\x7f\x7f\x7f\x7f\x7f\x00") +
		encodeSection(2, encodeSized("quorate")+encodeSized("finish")+"\x00\x04") +
		encodeSection(3, "\x00", "\x00", "\x01", "\x02", "\x03") + encodeSection(4, "\x70\x00\x01") + encodeSection(5, "\x00\x02") +
		encodeSection(6, i32Global, i64Global, i64Global, i64Global, i64Global, i64Global, i64Global, i32Global) +
		encodeSection(7, encodeSized("_initialize")+"\x00\x01", encodeSized("quorate_warm")+"\x00\x01",
			encodeSized("quorate_describe")+"\x00\x02", encodeSized("quorate_invoke")+"\x00\x03") +
		encodeSection(10, bodies...) + encodeSection(11, "\x00"+zero+"\x0b"+encodeSized(manifest)) +
		"\x00" + encodeSized(encodeSized("name")+encodeSection(1, "\x04"+encodeSized("runtime.rand")))
	return &wire.Artifact{
		Wasm: []byte(wasm), Manifest: []byte(manifest), SandboxVersion: sandbox.Version,
		FuelLimit: sandbox.DefaultFuelLimit, MemoryLimitPages: sandbox.DefaultMemoryLimitPages,
	}
}

func TestDeploymentRefusesMoreLocalsThanTheGoToolchainEmits(t *testing.T) {
	require.NoError(t, sharedLoader.Verify(buildRecursiveArtifact(49, 1)))
	err := sharedLoader.Verify(buildRecursiveArtifact(300, 40))
	require.ErrorIs(t, err, sandbox.ErrInvalidModule)
	require.ErrorContains(t, err, "300 locals")
}

func TestNativeStackOverflowOfALoggedVersionIsARejection(t *testing.T) {
	artifact := buildRecursiveArtifact(300, 40)
	program, err := sharedLoader.Load(execution.ComputeCodeHash(artifact), func() (*wire.Artifact, error) { return artifact, nil })
	require.NoError(t, err)
	for range 2 {
		outcome, err := program.Invoke(&execution.Invocation{}, newMemoryHost())
		require.NoError(t, err)
		require.Equal(t, execution.RejectionMemoryExhausted, outcome.Rejection.GetCode())
		require.Equal(t, artifact.FuelLimit, outcome.ConsumedFuel)
	}
}
