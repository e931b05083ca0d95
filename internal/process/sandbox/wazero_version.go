package sandbox

import (
	"context"

	"github.com/tetratelabs/wazero"
)

// wazero caches its version in an unsynchronized variable, on which two first compilations would race.
// Creating a runtime sets it before any of them starts.
func init() {
	_ = wazero.NewRuntime(context.Background()).Close(context.Background())
}
