package sandbox_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/process/sandbox"
)

var buildPackageState = buildOnce("testdata/packagestate", sandbox.Limits{})

func runStateFunction(t *testing.T, name string, checksPackageState bool) execution.Outcome {
	module := loadModule(t, sharedLoader, buildPackageState)
	invocation := module.newInvocation(t, "run_function", `{"id": "`+name+`"}`)
	invocation.ChecksPackageState = checksPackageState
	outcome, err := module.Invoke(invocation, newMemoryHost())
	require.NoError(t, err)
	return outcome
}

func TestRunThatChangesPackageStateIsRejected(t *testing.T) {
	for variable, names := range map[string][]string{
		".state": {
			"function_slice", "forwarded_callback", "reflection", "forwarded_store", "appended_element",
			"late_assignment", "two_targets", "third_iteration", "cycle", "rejection",
		},
		".failure": {"error_result"}, ".spare": {"spare_capacity"}, ".sequences": {"nested_slice"}, ".empty": {"map_insertion"},
		".fees": {"map_deletion", "map_element", "map_pointer"}, ".codeSet": {"set_replacement"}, ".document": {"boxed_interface", "direct_interface"},
		".total": {"big_integer"}, ".seeded": {"generator"}, ".table": {"array_end"}, "/sequence.last": {"other_package"},
		".lazyHolder": {"beside_once"}, ".once": {"once"}, ".sync.OnceValue": {"once_value", "once_result"}, ".tokens": {"channel"},
		".current": {"atomic_pointer"}, ".registry": {"sync_map"}, ".digest": {"hash"}, ".embedding": {"embedded_receiver"}, ".holder": {"value_receiver"},
		".late": {"dynamic_creator"}, ".shared": {"shared_creator"}, ".captured": {"captured"}, ".service": {"receiver"}, ".sharedService": {"variable_receiver"},
		".slices.Values": {"slice_iterator"}, ".maps.Values": {"map_iterator"}, ".strings.Lines": {"single_use"},
		".valueContext": {"context_value"}, ".logger": {"logger_output"},
	} {
		for _, name := range names {
			checked, unchecked := runStateFunction(t, name, true), runStateFunction(t, name, false)
			assert.Equal(t, execution.RejectionHandlerError, checked.Rejection.GetCode(), name)
			assert.Contains(t, checked.Rejection.GetMessage(), "/packagestate"+variable+", which is reset", name)
			assert.Empty(t, checked.Result, name)
			assert.NotContains(t, unchecked.Rejection.GetMessage(), "package-level", name)
			assert.Equal(t, unchecked.ConsumedFuel, checked.ConsumedFuel, name)
		}
	}
}

func TestRunThatLeavesCheckedStateUnchangedIsAccepted(t *testing.T) {
	for _, name := range []string{
		"computed_index", "template_copy", "clone", "append", "undone_write", "collection", "exempted_package", "initialized_once", "semaphore", "local_closure", "standard_library",
		"captured_constant", "iteration", "child_context",
	} {
		assert.Nil(t, runStateFunction(t, name, true).Rejection, name)
	}
}
