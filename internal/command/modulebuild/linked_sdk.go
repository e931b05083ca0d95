package modulebuild

// Go prefers a vendor directory to the project's copy of the SDK, and compares only their versions, which are always v0.0.0.

import (
	"bytes"
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/nivara-health/quorate"
)

// CheckLinkedSDK reports whether the SDK that a build of directory links differs from the one in this binary.
// It fails if that SDK is a vendored copy that differs from the project's own.
func CheckLinkedSDK(ctx context.Context, directory string) (isOutdated bool, err error) {
	sdkDirectory, err := runGo(ctx, directory, "list", "-e", "-f", "{{.Dir}}", sdkModulePath+"/sdk")
	if err != nil || sdkDirectory == "" {
		return false, err
	}
	linkedRoot := filepath.Dir(sdkDirectory)
	if projectDirectory, isVendored := strings.CutSuffix(linkedRoot, filepath.Join("vendor", sdkModulePath)); isVendored {
		if err := checkVendoredSDK(projectDirectory); err != nil {
			return false, err
		}
	}
	return findDifferentSource(os.DirFS(linkedRoot), quorate.ModuleSources) != "", nil
}

// checkVendoredSDK does not run "go mod vendor" itself, which would overwrite the project's other vendored packages.
func checkVendoredSDK(projectDirectory string) error {
	vendorDirectory, own := filepath.Join(projectDirectory, "vendor"), os.DirFS(filepath.Join(projectDirectory, SDKDirectory))
	path := findDifferentSource(os.DirFS(filepath.Join(vendorDirectory, sdkModulePath)), own)
	if info, _ := fs.Stat(own, "sdk"); info == nil || path == "" {
		return nil
	}
	return fmt.Errorf("%s has another version of %s than %s; run 'go mod vendor' in the project", vendorDirectory, path, SDKDirectory)
}

// findDifferentSource returns the path of a source file of linked's SDK that expected lacks or has with other content, or "".
// linked may lack packages, as a vendor directory does. Line endings are no difference.
func findDifferentSource(linked, expected fs.FS) (differentPath string) {
	readSource := func(source fs.FS, path string) []byte {
		content, _ := fs.ReadFile(source, path)
		return bytes.ReplaceAll(content, []byte("\r\n"), []byte("\n"))
	}
	_ = fs.WalkDir(linked, "sdk", func(path string, _ fs.DirEntry, err error) error {
		isSource := strings.HasSuffix(path, ".go") && !strings.HasSuffix(path, "_test.go") && !strings.Contains(path, "/testdata/")
		if isSource && !bytes.Equal(readSource(linked, path), readSource(expected, path)) {
			differentPath = path
			return fs.SkipAll
		}
		return err
	})
	return differentPath
}
