package markerfile

import (
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/library/config"
)

const pathVariable, endVariable = "QUORATE_TEST_MARKER_PATH", "QUORATE_TEST_MARKER_END"

// TestMain also acts as a node's process, which stores a record and ends as endVariable says.
func TestMain(m *testing.M) {
	path := os.Getenv(pathVariable)
	if path == "" {
		os.Exit(m.Run())
	}
	file, err := Open(path, "boot", 1)
	if err != nil {
		panic(err)
	}
	file.Marker.StoreGroup(0, []byte("record"))
	if os.Getenv(endVariable) == "kill" {
		_ = syscall.Kill(os.Getpid(), syscall.SIGKILL)
	}
	go panic("test")
	time.Sleep(time.Minute)
}

func createPath(t *testing.T) string {
	directory, err := os.MkdirTemp("/dev/shm", "quorate-test-")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
	return GetPath(directory, "cluster", 1)
}

func loadRecord(t *testing.T, path, bootID string) string {
	file, err := Open(path, bootID, 1)
	require.NoError(t, err)
	defer func() { require.NoError(t, file.Close()) }()
	return string(file.Marker.LoadGroup(0))
}

func TestMarkerSurvivesAKillButNoPanicOrReboot(t *testing.T) {
	for end, expected := range map[string]string{"kill": "record", "panic": ""} {
		path := createPath(t)
		command := exec.Command(os.Args[0])
		command.Env = append(os.Environ(), pathVariable+"="+path, endVariable+"="+end)
		require.Error(t, command.Run())
		require.FileExists(t, path)
		require.Equal(t, expected, loadRecord(t, path, "boot"), end)
		require.Empty(t, loadRecord(t, path, "next boot"))
	}
}

func TestSecondProcessOfOneNodeInvalidatesTheMarker(t *testing.T) {
	path := createPath(t)
	first, err := Open(path, "boot", 1)
	require.NoError(t, err)
	_, err = Open(path, "boot", 1)
	require.ErrorIs(t, err, ErrLocked)
	first.Marker.StoreGroup(0, []byte("record"))
	require.NoError(t, first.Close())
	require.Empty(t, loadRecord(t, path, "boot"))
}

func TestOpenDeletesOnlyOldMarkers(t *testing.T) {
	path := createPath(t)
	directory, oldTime := filepath.Dir(path), time.Now().Add(-2*maxFileAge)
	oldMarker, recentMarker := GetPath(directory, "deleted", 1), GetPath(directory, "cluster", 2)
	otherFile := filepath.Join(directory, "other")
	for _, name := range []string{oldMarker, recentMarker, otherFile} {
		require.NoError(t, os.WriteFile(name, nil, 0o600))
		if name != recentMarker {
			require.NoError(t, os.Chtimes(name, oldTime, oldTime))
		}
	}
	loadRecord(t, path, "boot")
	require.NoFileExists(t, oldMarker)
	require.FileExists(t, recentMarker)
	require.FileExists(t, otherFile)
}

func TestOpenRefusesAnUnsuitableDirectory(t *testing.T) {
	path := createPath(t)
	require.NoError(t, os.Chmod(filepath.Dir(path), 0o777))
	_, err := Open(path, "boot", 1)
	require.ErrorContains(t, err, "only user")

	if directory := t.TempDir(); checkMemoryFileSystem(directory) != nil {
		_, err = Open(GetPath(filepath.Join(directory, "markers"), "cluster", 1), "boot", 1)
		require.ErrorContains(t, err, "expected tmpfs")
	}
}

func TestGrownFileKeepsItsRecords(t *testing.T) {
	path := createPath(t)
	for _, expected := range []string{"", "record"} {
		file, err := Open(path, "boot", 3)
		require.NoError(t, err)
		require.Equal(t, expected, string(file.Marker.LoadGroup(config.MaxTotalPartitionCount-1)))
		file.Marker.Grow(config.MaxTotalPartitionCount)
		file.Marker.StoreGroup(config.MaxTotalPartitionCount-1, []byte("record"))
		require.NoError(t, file.Close())
	}
}

func TestSharedRuntimeDirectoryIsUsedOnlyWithTheStickyBit(t *testing.T) {
	for mode, isUsable := range map[os.FileMode]bool{
		0o700: true, 0o777 | os.ModeSticky: true, 0o777 | os.ModeSticky | os.ModeSetgid: true, 0o777: false, 0o770: false,
	} {
		directory := filepath.Dir(createPath(t))
		require.NoError(t, os.Chmod(directory, mode))
		t.Setenv("RUNTIME_DIRECTORY", directory)
		path := GetPath(GetDirectory(), "cluster", 1)
		file, err := Open(path, "boot", 1)
		if !isUsable {
			require.ErrorContains(t, err, "only user", mode)
			continue
		}
		require.NoError(t, err, mode)
		file.Marker.StoreGroup(0, []byte("record"))
		require.NoError(t, file.Close())
		require.Equal(t, "record", loadRecord(t, GetPath(GetDirectory(), "cluster", 1), "boot"), mode)
		require.Equal(t, mode == 0o700, filepath.Dir(path) == directory, mode)
	}
}
