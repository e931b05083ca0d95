package modulebuild

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/mod/module"
	"golang.org/x/mod/zip"
)

const counterLibraryPath = "example.com/library"

// publishCounterLibrary makes the go command download a Go module from before generics, with an assembly file and an embedded one.
func publishCounterLibrary(t *testing.T) {
	const goMod = "module " + counterLibraryPath + "\n\ngo 1.16\n"
	sourceDirectory, proxyDirectory, cacheDirectory := t.TempDir(), t.TempDir(), t.TempDir()
	writeSource(t, sourceDirectory, "go.mod", goMod)
	writeSource(t, sourceDirectory, "counter/empty.s", "")
	writeSource(t, sourceDirectory, "counter/data/prefix.txt", "k")
	writeSource(t, sourceDirectory, "counter/counter.go", `package counter
		import _ "embed"
		//go:embed data/prefix.txt
		var Prefix string
		var last = new(int)
		var Captured = newCounter(new(int))
		func newCounter(value *int) func() { return func() { increment(value) } }
		func increment(value *int) { *value++ }
		func Advance() { increment(last) }`)
	var archive bytes.Buffer
	require.NoError(t, zip.CreateFromDir(&archive, module.Version{Path: counterLibraryPath, Version: "v1.0.0"}, sourceDirectory))
	for name, content := range map[string]string{"v1.0.0.zip": archive.String(), "v1.0.0.mod": goMod, "v1.0.0.info": `{"Version":"v1.0.0"}`} {
		writeSource(t, proxyDirectory, counterLibraryPath+"/@v/"+name, content)
	}
	t.Setenv("GOPROXY", "file://"+proxyDirectory)
	t.Setenv("GOSUMDB", "off")
	t.Setenv("GOMODCACHE", cacheDirectory)
}

func TestSandboxChecksTheStateOfADownloadedDependency(t *testing.T) {
	publishCounterLibrary(t)
	writeModule := func(declarations, statement string) string {
		directory := writeKeyedModule(t, counterLibraryPath+"/counter", declarations, statement+"; return counter.Prefix")
		_, err := runGo(t.Context(), directory, "get", "-modcacherw", counterLibraryPath+"/counter@v1.0.0")
		require.NoError(t, err)
		return directory
	}
	for statement, variable := range map[string]string{"counter.Advance()": "last", "counter.Captured()": "value"} {
		_, _, err := BuildAndReplayTests(t.Context(), writeModule("", statement))
		require.ErrorContains(t, err, "handler changed the package-level state "+counterLibraryPath+"/counter."+variable)
	}

	var artifacts [][]byte
	for range 2 {
		directory := writeModule(allowResetDirective+counterLibraryPath+"/...", "counter.Advance(); counter.Captured()")
		goMod, err := os.ReadFile(filepath.Join(directory, "go.mod"))
		require.NoError(t, err)
		artifact, replayedCount, err := BuildAndReplayTests(t.Context(), directory)
		require.NoError(t, err)
		require.Equal(t, 3, replayedCount)
		unchanged, err := os.ReadFile(filepath.Join(directory, "go.mod"))
		require.NoError(t, err)
		require.Equal(t, string(goMod), string(unchanged))
		artifacts = append(artifacts, artifact.Wasm)
	}
	require.True(t, bytes.Equal(artifacts[0], artifacts[1]), "the code hash depends on the directory")
}

func TestDependencyIsCheckedInAGoModuleWithAnInternalPath(t *testing.T) {
	publishCounterLibrary(t)
	directory := writeKeyedModule(t, counterLibraryPath+"/counter", "", "counter.Advance(); return counter.Prefix")
	for _, arguments := range [][]string{
		{"mod", "edit", "-module", "example.com/payer/internal/claims"}, {"get", "-modcacherw", counterLibraryPath + "/counter@v1.0.0"},
	} {
		_, err := runGo(t.Context(), directory, arguments...)
		require.NoError(t, err)
	}
	const expectedError = "handler changed the package-level state " + counterLibraryPath + "/counter.last"
	_, _, err := BuildAndReplayTests(t.Context(), directory)
	require.ErrorContains(t, err, expectedError)

	_, err = runGo(t.Context(), directory, "mod", "vendor")
	require.NoError(t, err)
	_, _, err = BuildAndReplayTests(t.Context(), directory)
	require.ErrorContains(t, err, expectedError)
}
