package modulebuild

// The overlay wraps each hazard.Capture in a call of package statewalk that returns its argument. No line number changes.

import (
	"cmp"
	"fmt"
	"go/token"
	"os"
	"path/filepath"
	"slices"

	"github.com/nivara-health/quorate/internal/command/modulebuild/hazard"
)

// captureSource ends the registration file of a package with captures, so that no other file needs an import.
const captureSource = `
func quorateKeep[F any](function F, _ ...any) F { return function }

func quorateCapture[T any](name string, pointer *T) *T { return quorateStateWalk.Capture(name, pointer) }
`

// insertion is text to add at an offset of a file.
type insertion struct {
	offset int
	text   string
}

// addCaptureSources follows the registration file of own in sources.
func (r *hazardReport) addCaptureSources(sources map[string]string, own ownPackage, captures []hazard.Capture) error {
	sources[filepath.Join(own.Dir, registrationFile)] += captureSource
	insertionsByPath := map[string][]insertion{}
	insertText := func(at token.Pos, text string) {
		position := r.positions.PositionFor(at, false)
		insertionsByPath[position.Filename] = append(insertionsByPath[position.Filename], insertion{position.Offset, text})
	}
	for _, capture := range captures {
		prefix, suffix := "quorateKeep(", ""
		for _, variable := range capture.Variables {
			suffix += fmt.Sprintf(", quorateCapture(%q, &%s)", own.ImportPath+"."+variable.Name(), variable.Name())
		}
		if len(capture.Variables) == 0 {
			prefix = fmt.Sprintf("quorateCapture(%q, ", own.ImportPath+"."+capture.ReceiverName)
		}
		if capture.NeedsAddress {
			prefix += "&"
		}
		insertText(capture.Expression.Pos(), prefix)
		insertText(capture.Expression.End(), suffix+")")
	}
	for path, insertions := range insertionsByPath {
		content, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		slices.SortStableFunc(insertions, func(a, b insertion) int { return cmp.Compare(a.offset, b.offset) })
		if insertions[len(insertions)-1].offset > len(content) {
			return fmt.Errorf("%s has changed during the build", path)
		}
		for _, added := range slices.Backward(insertions) {
			content = slices.Insert(content, added.offset, []byte(added.text)...)
		}
		sources[path] = string(content)
	}
	return nil
}
