package bench

import "github.com/prometheus/procfs"

func readCPUModel() string {
	if filesystem, err := procfs.NewDefaultFS(); err == nil {
		if cpus, err := filesystem.CPUInfo(); err == nil && len(cpus) > 0 {
			return cpus[0].ModelName
		}
	}
	return ""
}
