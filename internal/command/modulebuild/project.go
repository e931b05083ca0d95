package modulebuild

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"strings"

	"golang.org/x/mod/modfile"

	"github.com/nivara-health/quorate"
)

const (
	// SDKDirectory is where a project keeps its copy of the SDK. Unlike a vendor
	// directory, a replacement survives "go mod tidy" although the SDK is not published.
	SDKDirectory = "third_party/quorate"

	sdkModulePath = "github.com/nivara-health/quorate"
	// templateName is the directory of the template under examples, and the text that a project's name replaces.
	templateName = "starter"
)

// projectNamePattern leaves 16 of a name's 64 bytes for the names that the template derives from it.
var projectNamePattern = regexp.MustCompile(`^[a-z][a-z0-9_]{0,47}$`)

// GetDefaultName derives a module's name from the last element of directory.
func GetDefaultName(directory string) string {
	if absolute, err := filepath.Abs(directory); err == nil {
		directory = absolute
	}
	return strings.NewReplacer("-", "_", ".", "_", " ", "_").Replace(strings.ToLower(filepath.Base(directory)))
}

// CreateProject writes a Go module with handlers, tests and a copy of the SDK
// to directory, which may contain only hidden entries such as .git.
func CreateProject(directory, name string) error {
	if !projectNamePattern.MatchString(name) {
		return fmt.Errorf("module name %q does not match %s; set one with --name", name, projectNamePattern)
	}
	entries, err := os.ReadDir(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, entry := range entries {
		if !strings.HasPrefix(entry.Name(), ".") {
			return fmt.Errorf("%s contains %s, expected an empty or absent directory", directory, entry.Name())
		}
	}
	sdkGoMod, err := writeSDK(filepath.Join(directory, SDKDirectory))
	if err != nil {
		return err
	}
	// The prefix keeps a name such as "time" from shadowing a standard package.
	goMod := strings.Replace(string(sdkGoMod), sdkModulePath+"\n", "modules/"+name+"\n\n", 1) +
		fmt.Sprintf("\nrequire %[1]s v0.0.0\n\n// 'quorate module update-sdk .' rewrites this copy.\nreplace %[1]s => ./%s\n", sdkModulePath, SDKDirectory)
	failures := []error{os.WriteFile(filepath.Join(directory, "go.mod"), []byte(goMod), 0o644)}
	for _, fileName := range []string{"main.go", "main_test.go"} {
		source, err := quorate.ModuleSources.ReadFile(path.Join("examples", templateName, fileName))
		renamed := strings.ReplaceAll(string(source), templateName, name)
		failures = append(failures, err, os.WriteFile(filepath.Join(directory, fileName), []byte(renamed), 0o644))
	}
	// The data directory of "quorate dev" holds a token and keys.
	ignoreFile, err := os.OpenFile(filepath.Join(directory, ".gitignore"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err == nil {
		_, err = ignoreFile.WriteString("\n/.quorate/\n")
		err = errors.Join(err, ignoreFile.Close())
	}
	return errors.Join(append(failures, err)...)
}

// UpdateSDK replaces the copy of the SDK in a project with the one in this binary.
func UpdateSDK(directory string) error {
	sdkDirectory := filepath.Join(directory, SDKDirectory)
	goMod, err := os.ReadFile(filepath.Join(sdkDirectory, "go.mod"))
	if err != nil {
		return fmt.Errorf("%s is not a project from 'quorate module new': %w", directory, err)
	}
	// Any other entry, such as the .git of a full checkout, is not this function's to overwrite.
	if entries, _ := os.ReadDir(sdkDirectory); modfile.ModulePath(goMod) != sdkModulePath || len(entries) > 2 {
		return fmt.Errorf("%s is not a copy of the SDK, expected only go.mod of %s and sdk", sdkDirectory, sdkModulePath)
	}
	if err := os.RemoveAll(filepath.Join(sdkDirectory, "sdk")); err != nil {
		return err
	}
	if _, err = writeSDK(sdkDirectory); err != nil {
		return err
	}
	return checkVendoredSDK(directory)
}

// writeSDK returns the go.mod that it has written.
func writeSDK(directory string) (goMod []byte, err error) {
	err = extractTree(directory, "sdk", func(string, []byte) {})
	if err == nil {
		err = extractTree(directory, "go.mod", func(_ string, content []byte) { goMod = content })
	}
	return goMod, err
}

// extractTree writes the embedded file or directory root, without tests, below directory, and calls observe for each file.
func extractTree(directory, root string, observe func(path string, content []byte)) error {
	return fs.WalkDir(quorate.ModuleSources, root, func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil || strings.HasSuffix(path, "_test.go"):
			return err
		case entry.Name() == "testdata":
			return fs.SkipDir
		case entry.IsDir():
			return os.MkdirAll(filepath.Join(directory, path), 0o755)
		}
		content, err := quorate.ModuleSources.ReadFile(path)
		if err != nil {
			return err
		}
		if path == "go.mod" {
			content = removeRequirements(content)
		}
		observe(path, content)
		return os.WriteFile(filepath.Join(directory, path), content, 0o644)
	})
}
