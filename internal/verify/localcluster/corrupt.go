package localcluster

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
)

const (
	flippedBitsPerFile = 8
	// quarantineDirectoryName holds data that a node has set aside and never reads.
	quarantineDirectoryName = "damaged"
)

// CorruptData damages the files of a node that is not running: it flips bits in,
// or truncates, one file and each other with probability 1/4.
func (n *Node) CorruptData(random *rand.Rand) error {
	if n.IsRunning() {
		return fmt.Errorf("cannot change the data directory of %s while it is running", n.Name)
	}
	var paths []string
	err := filepath.WalkDir(n.DataDirectory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if entry.IsDir() && entry.Name() == quarantineDirectoryName {
			return fs.SkipDir
		}
		info, err := entry.Info()
		if err == nil && info.Mode().IsRegular() && info.Size() > 0 {
			paths = append(paths, path)
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("list the data directory of %s: %w", n.Name, err)
	}
	for position, index := range random.Perm(len(paths)) {
		if position == 0 || random.IntN(4) == 0 {
			err = errors.Join(err, corruptFile(paths[index], random))
		}
	}
	return err
}

func corruptFile(path string, random *rand.Rand) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	// Log files end in zeros that nothing reads.
	usedBytes := len(content)
	for usedBytes > 1 && content[usedBytes-1] == 0 {
		usedBytes--
	}
	if random.IntN(4) == 0 {
		return os.Truncate(path, int64(random.IntN(usedBytes)))
	}
	for range flippedBitsPerFile {
		content[random.IntN(usedBytes)] ^= 1 << random.IntN(8)
	}
	return os.WriteFile(path, content, 0o600)
}
