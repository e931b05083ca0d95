package rewrite

import "fmt"

// maxDeployedLocals exceeds the 49 registers that the Go toolchain maps to locals. The call depth limit weighs a
// function by its instructions, but its native frame also has a slot for each local in each loop that changes it.
const maxDeployedLocals = 64

// CheckLocalCounts is a condition of deployment only: Instrument must accept every version that a log contains.
func CheckLocalCounts(wasm []byte) error {
	m, err := decodeModule(wasm)
	if err != nil {
		return err
	}
	for index, body := range m.bodies {
		f := &function{}
		if f.decodeLocals(&reader{data: body, err: &err}); err != nil {
			return fmt.Errorf("function %d: %w", len(m.imports)+index, err)
		}
		if len(f.localTypes) > maxDeployedLocals {
			return fmt.Errorf("function %d has %d locals, expected at most %d: build with the Go toolchain",
				len(m.imports)+index, len(f.localTypes), maxDeployedLocals)
		}
	}
	return nil
}
