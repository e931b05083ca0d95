package modulebuild

// The overlay wraps each hazard.Capture in a call of package statewalk that returns its argument. No line number changes.

import (
	"cmp"
	"fmt"
	"go/token"
	"os"
	"slices"

	"github.com/nivara-health/quorate/internal/command/modulebuild/hazard"
)

// insertion is text to add at an offset of a file.
type insertion struct {
	offset int
	text   string
}

// formatWrapper returns the text before and after the expression of capture.
func formatWrapper(packagePath string, capture hazard.Capture) (prefix, suffix string) {
	switch capture.Kind {
	case hazard.ClosureCapture:
		for _, variable := range capture.Variables {
			suffix += fmt.Sprintf(", quorateStateWalk.CaptureVariable(%q, %q, &%s)", packagePath, variable.Name(), variable.Name())
		}
		return "quorateStateWalk.Keep(", suffix + ")"
	case hazard.OnceCapture:
		return fmt.Sprintf("quorateStateWalk.%s(%q, %q, ", capture.Name, packagePath, "sync."+capture.Name), ")"
	case hazard.SingleUseCapture:
		return fmt.Sprintf("quorateStateWalk.SingleUse(%q, %q, ", packagePath, capture.Name), ")"
	case hazard.AddressCapture:
		return fmt.Sprintf("quorateStateWalk.CaptureValue(%q, %q, &", packagePath, capture.Name), ")"
	default:
		return fmt.Sprintf("quorateStateWalk.CaptureValue(%q, %q, ", packagePath, capture.Name), ")"
	}
}

// addCaptureSources adds the files of current that have a capture.
func (r *hazardReport) addCaptureSources(generated *overlay, current sourcePackage) error {
	insertionsByFile := map[*token.File][]insertion{}
	for _, capture := range current.checked.FindCaptures(r.standardPaths) {
		file := r.positions.File(capture.Expression.Pos())
		prefix, suffix := formatWrapper(current.ImportPath, capture)
		// At one offset, an enclosing capture opens first and closes last.
		insertionsByFile[file] = slices.Concat([]insertion{{file.Offset(capture.Expression.End()), suffix}},
			insertionsByFile[file], []insertion{{file.Offset(capture.Expression.Pos()), prefix}})
	}
	if len(insertionsByFile) > 0 {
		generated.allowGenerics(&current.goPackage)
	}
	for _, syntax := range current.checked.Files {
		file := r.positions.File(syntax.Package)
		insertions := insertionsByFile[file]
		if len(insertions) == 0 {
			continue
		}
		content, err := os.ReadFile(file.Name())
		if err != nil {
			return err
		}
		if len(content) != file.Size() {
			return fmt.Errorf("%s has changed during the build", file.Name())
		}
		insertions = append(insertions, insertion{file.Offset(syntax.Name.End()), fmt.Sprintf("; import quorateStateWalk %q", stateWalkPath)})
		slices.SortStableFunc(insertions, func(a, b insertion) int { return cmp.Compare(a.offset, b.offset) })
		for _, added := range slices.Backward(insertions) {
			content = slices.Insert(content, added.offset, []byte(added.text)...)
		}
		generated.sources[file.Name()] = string(content)
	}
	return nil
}
