//go:build long

package e2e

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// codeBlockPattern captures the language, the optional file name and the content of a fenced block.
var codeBlockPattern = regexp.MustCompile("(?ms)^```(\\w*)(?: file=(\\S+))?\n(.*?)^```$")

// manualShell is the terminal of a reader who follows a page from an empty directory.
type manualShell struct {
	*backgroundProcess
	input io.Writer
	// directory is the shell's working directory.
	directory string
	// checkedBytes is the length of the output that earlier expectations have consumed.
	checkedBytes, scriptCount int
}

// followPage executes the code blocks of a page with the binary at path quorate:
//
//	sh              is run
//	LANG file=NAME  is saved under that name
//	diff file=NAME  is applied to that file
//	text            lists lines that the output must contain; "..." matches any text
//	console         is skipped: it installs Quorate, which install_test.go covers
//
// replacements are pairs of old and new text for the sh blocks.
func followPage(t *testing.T, page, quorate string, replacements ...string) {
	registerSources()
	content, err := os.ReadFile(filepath.Join("..", "docs", page))
	require.NoError(t, err)
	shell, basePort := startManualShell(t, quorate), reserveBasePort(t)
	replacer := strings.NewReplacer(append(replacements,
		"quorate dev ", fmt.Sprintf("quorate dev --base-port %d ", basePort), "127.0.0.1:7099", fmt.Sprintf("127.0.0.1:%d", basePort-1))...)
	blocks := codeBlockPattern.FindAllStringSubmatch(string(content), -1)
	require.NotEmpty(t, blocks)
	require.Len(t, blocks, strings.Count(string(content), "```")/2, "a code block of %s has an unknown header", page)
	for _, block := range blocks {
		switch language, fileName, text := block[1], block[2], block[3]; {
		case language == "diff":
			applyDiff(t, filepath.Join(shell.directory, fileName), text)
		case fileName != "":
			require.NoError(t, os.WriteFile(filepath.Join(shell.directory, fileName), []byte(text), 0o600))
		case language == "sh":
			shell.runScript(t, replacer.Replace(text))
		case language == "text":
			shell.waitForLines(t, text)
		default:
			require.Equal(t, "console", language, "this block of %s would not be checked:\n%s", page, text)
		}
	}
}

func startManualShell(t *testing.T, quorate string) *manualShell {
	shell := &manualShell{directory: t.TempDir()}
	command := exec.Command("bash", "-e", "-o", "pipefail")
	command.Dir, command.SysProcAttr = shell.directory, &syscall.SysProcAttr{Setpgid: true}
	command.Env = append(command.Environ(), "GOPROXY=off", "PATH="+filepath.Dir(quorate)+":"+os.Getenv("PATH"))
	var err error
	shell.input, err = command.StdinPipe()
	require.NoError(t, err)
	shell.backgroundProcess = startInBackground(t, command)
	root := shell.directory
	t.Cleanup(func() {
		_ = syscall.Kill(-command.Process.Pid, syscall.SIGTERM)
		waitUntil(t, func() error { return checkNoProcessUses(root) })
	})
	return shell
}

func (s *manualShell) runScript(t *testing.T, script string) {
	s.scriptCount++
	marker := fmt.Sprintf("script %d ended in ", s.scriptCount)
	_, err := fmt.Fprintf(s.input, "{\n%s} </dev/null\necho \"%s$PWD\"\n", script, marker)
	require.NoError(t, err)
	s.waitForOutput(t, marker)
	s.directory = regexp.MustCompile(marker + "(.*)").FindStringSubmatch(s.readOutput())[1]
}

// waitForLines accepts any order, since a background process may print some of the lines.
func (s *manualShell) waitForLines(t *testing.T, lines string) {
	start := s.checkedBytes
	for line := range strings.Lines(lines) {
		pattern := regexp.MustCompile(strings.ReplaceAll(regexp.QuoteMeta(strings.TrimSpace(line)), `\.\.\.`, ".*"))
		waitUntil(t, func() error {
			output := s.readOutput()[start:]
			match := pattern.FindStringIndex(output)
			if match == nil {
				return fmt.Errorf("the output lacks %q:\n%s", line, output)
			}
			s.checkedBytes = max(s.checkedBytes, start+match[1])
			return nil
		})
	}
}

// applyDiff applies one hunk, whose old lines must occur once in the file.
func applyDiff(t *testing.T, path, hunk string) {
	var oldText, newText string
	for line := range strings.Lines(hunk) {
		if line[0] != '+' {
			oldText += line[1:]
		}
		if line[0] != '-' {
			newText += line[1:]
		}
	}
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, 1, strings.Count(string(content), oldText), "occurrences in %s of:\n%s", path, oldText)
	require.NoError(t, os.WriteFile(path, []byte(strings.Replace(string(content), oldText, newText, 1)), 0o600))
}

func TestModuleGuideExamplesRun(t *testing.T) {
	t.Parallel()
	followPage(t, "modules/writing.md", executable)
}
