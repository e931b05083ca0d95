package replay

import (
	"bytes"
	"fmt"
	"reflect"

	"github.com/google/uuid"

	"github.com/nivara-health/quorate/internal/core"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/process/ledger"
)

// Difference is the first point at which a replay departs from the archive.
type Difference struct {
	LogIndex  uint64
	LeafIndex uint64
	// Detail says what differs. It holds no patient data.
	Detail string
}

func (d *Difference) Error() string {
	return fmt.Sprintf("the replay differs from the archive at log index %d, leaf %d: %s", d.LogIndex, d.LeafIndex, d.Detail)
}

// Apply applies an archived entry to machine, which must be at the end of the
// previous one. It returns a *Difference unless it yields the archived leaves and root.
func Apply(machine *core.Machine, entry *ledger.Entry) (*state.Applied, error) {
	begin := machine.GetTree().GetSize()
	return core.ApplyRecorded(machine, entry.Entry, func(executed *core.Machine) error { return compareLeaves(executed.GetTree(), begin, entry) })
}

// compareLeaves takes the tree after entry, and its size before.
func compareLeaves(tree *audit.Tree, begin uint64, entry *ledger.Entry) (err error) {
	var leaves [][]byte
	if tree.GetSize() > begin {
		if leaves, err = audit.SplitRun(tree.GetLastRun()); err != nil {
			return err
		}
	}
	commonCount := min(len(leaves), len(entry.Leaves))
	for index := range commonCount {
		if !bytes.Equal(leaves[index], entry.Leaves[index]) {
			return &Difference{entry.Index, begin + uint64(index), describeLeafDifference(leaves[index], entry.Leaves[index])}
		}
	}
	switch {
	case tree.GetSize() != entry.TreeSize:
		return &Difference{entry.Index, begin + uint64(commonCount), fmt.Sprintf("tree size is %d, archived %d", tree.GetSize(), entry.TreeSize)}
	case entry.AuditRoot != nil && !bytes.Equal(tree.GetRoot(), entry.AuditRoot):
		return &Difference{entry.Index, entry.TreeSize - 1, fmt.Sprintf("root is %x, archived %x", tree.GetRoot(), entry.AuditRoot)}
	}
	return nil
}

func describeLeafDifference(replayedLeaf, archivedLeaf []byte) string {
	archived, err := audit.ParseLeaf(archivedLeaf)
	if err != nil {
		return "archived " + err.Error()
	}
	replayed, err := audit.ParseLeaf(replayedLeaf)
	if err != nil {
		return "replayed " + err.Error()
	}
	var fieldNames []string
	for field, value := range reflect.ValueOf(*archived).Fields() {
		if !reflect.DeepEqual(value.Interface(), reflect.ValueOf(*replayed).FieldByIndex(field.Index).Interface()) {
			fieldNames = append(fieldNames, field.Name)
		}
	}
	code := fmt.Sprintf("code hash %x", archived.CodeHash)
	if len(archived.CalleeCodeHashes) > 0 {
		code += fmt.Sprintf(" with callees %x", archived.CalleeCodeHashes)
	}
	return fmt.Sprintf("command %s under %s differs in %v", uuid.UUID(archived.CommandID), code, fieldNames)
}
