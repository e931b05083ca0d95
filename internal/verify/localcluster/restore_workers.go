package localcluster

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
)

// RestoreWorkers run 'backup restore-node' for each node of a new cluster.
type RestoreWorkers struct {
	Processes []*Process
	// Flags name the workers' URLs.
	Flags []string
	// directory has the data directories until they are moved.
	directory string
}

// StartRestoreWorkers creates directory. locationFlags name the backups and the archive. The caller must close the result.
func StartRestoreWorkers(executable, directory string, basePort, nodeCount int, locationFlags []string) (*RestoreWorkers, error) {
	workers, err := &RestoreWorkers{directory: directory}, os.Mkdir(directory, 0o700)
	for index := 0; err == nil && index < nodeCount; index++ {
		name, address := fmt.Sprintf("n%d", index+1), formatAddress(basePort+index)
		command := append([]string{executable, "backup", "restore-node", filepath.Join(directory, name), "--listen", address}, locationFlags...)
		process := &Process{Name: name, Command: command, LogPath: filepath.Join(directory, name+".log")}
		workers.Processes, workers.Flags = append(workers.Processes, process), append(workers.Flags, "--node-url", "http://"+address)
		err = process.Start()
	}
	if err != nil {
		workers.Close()
		return nil, err
	}
	return workers, nil
}

// Close ends the workers that still run.
func (w *RestoreWorkers) Close() {
	for _, process := range w.Processes {
		process.Kill()
	}
}

// MoveData puts each data directory beside its config.
func (w *RestoreWorkers) MoveData(clusterDirectory string) (err error) {
	w.Close()
	for _, process := range w.Processes {
		err = errors.Join(err, os.Rename(filepath.Join(w.directory, process.Name), filepath.Join(clusterDirectory, process.Name)))
	}
	return err
}
