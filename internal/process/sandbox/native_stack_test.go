package sandbox_test

import (
	"encoding/binary"
	"sort"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/process/sandbox"
)

func encodeUnsigned(value int) string { return string(binary.AppendUvarint(nil, uint64(value))) }

func encodeSized(content string) string { return encodeUnsigned(len(content)) + content }

func encodeSection(sectionID int, elements ...string) string {
	return encodeUnsigned(sectionID) + encodeSized(encodeUnsigned(len(elements))+strings.Join(elements, ""))
}

// buildRecursiveArtifact returns a module that recurses once for each byte of the request, or without end if it is empty.
// Handler 0 does so in a function that changes localCount locals inside loopCount nested loops, any other in a small one.
func buildRecursiveArtifact(localCount, loopCount int) *wire.Artifact {
	const zero, callFinish, callLarge, callSmall = "\x41\x00", "\x10\x00", "\x10\x05", "\x10\x06"
	const i32Global, i64Global = "\x7f\x01\x41\x00\x0b", "\x7e\x01\x42\x00\x0b"
	manifest := string(wire.Marshal(&wire.Manifest{Module: "billing", Handlers: []*wire.Handler{{Name: "run"}}}))
	var increments, sum strings.Builder
	for index := range localCount {
		increments.WriteString("\x20" + encodeUnsigned(index) + "\x42\x01\x7c\x21" + encodeUnsigned(index))
		sum.WriteString("\x20" + encodeUnsigned(index) + "\x7c")
	}
	// Each loop repeats if a word of memory is not zero, which it never is.
	loops := strings.Repeat("\x03\x40", loopCount) + increments.String() + strings.Repeat(zero+"\x28\x02\x7c\x0d\x00\x0b", loopCount)
	// The remaining depth is the word at address 120.
	const loadDepth, storeDepth = zero + "\x28\x02\x78", "\x36\x02\x78"
	encodeRecursion := func(call string) string {
		return zero + loadDepth + "\x41\x01\x6b" + storeDepth + loadDepth + "\x04\x7e" + call + "\x05\x42\x00\x0b"
	}
	bodies := []string{
		"", zero + zero + zero + zero + "\x41" + encodeUnsigned(len(manifest)) + callFinish,
		zero + "\x20\x01" + storeDepth + "\x20\x00\x04\x7e" + callSmall + "\x05" + callLarge + "\x0b\x1a",
		zero, loops + encodeRecursion(callLarge) + sum.String(), encodeRecursion(callSmall),
	}
	for index, body := range bodies {
		bodies[index] = encodeSized("\x01" + encodeUnsigned(localCount) + "\x7e" + body + "\x0b")
	}
	wasm := "\x00asm\x01\x00\x00\x00" +
		encodeSection(1, "\x60\x00\x00", "\x60\x02\x7f\x7f\x00", "\x60\x01\x7f\x01\x7f", "\x60\x00\x01\x7e", "\x60\x05\x7f\x7f\x7f\x7f\x7f\x00") +
		encodeSection(2, encodeSized("quorate")+encodeSized("finish")+"\x00\x04") +
		encodeSection(3, "\x00", "\x00", "\x01", "\x02", "\x03", "\x03") + encodeSection(4, "\x70\x00\x01") + encodeSection(5, "\x00\x02") +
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

func TestNativeStackLimitDoesNotDependOnEarlierInvocations(t *testing.T) {
	artifact := buildRecursiveArtifact(64, 200)
	require.NoError(t, sharedLoader.Verify(artifact))
	program, err := sharedLoader.Load(execution.ComputeCodeHash(artifact), func() (*wire.Artifact, error) { return artifact, nil })
	require.NoError(t, err)
	sandbox.LimitToOneInstance(program)
	isStackExhausted := func(handlerIndex, depth int) bool {
		outcome, err := program.Invoke(&execution.Invocation{HandlerIndex: handlerIndex, Request: make([]byte, depth)}, newMemoryHost())
		require.NoError(t, err)
		return outcome.Rejection.GetCode() == execution.RejectionMemoryExhausted
	}
	const maxDepth = 1800
	findDepthLimit := func(earlierDepth int) int {
		return sort.Search(maxDepth, func(index int) bool {
			require.True(t, isStackExhausted(0, 0))
			require.False(t, isStackExhausted(1, earlierDepth))
			return isStackExhausted(0, index+1)
		})
	}
	expectedLimit := findDepthLimit(1)
	require.Less(t, expectedLimit, maxDepth, "the native stack must end before the call depth limit")
	require.Equal(t, expectedLimit, findDepthLimit(maxDepth))
}
