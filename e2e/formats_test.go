package e2e

// Each file in testdata/formats holds the directory of a one-node cluster, with
// its archive and a backup, as an earlier build wrote it. Its keys protect nothing else.

import (
	"archive/tar"
	"bytes"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/library/config"
)

var fixtureName = flag.String("write-format-fixture", "", "name of a new file in testdata/formats, without its extension")

// fixtureReceipt is an element of a fixture's receipts.json.
type fixtureReceipt struct {
	Home    string         `json:"home"`
	Receipt client.Receipt `json:"receipt"`
}

// fixtureCluster is the directory of a cluster with one node.
type fixtureCluster struct {
	*testing.T
	directory string
}

func (f fixtureCluster) getPath(name string) string { return filepath.Join(f.directory, name) }

func (f fixtureCluster) listBackupFlags() []string {
	return []string{"--url", f.getPath("backups"), "--key-file", f.getPath("backup-keys")}
}

// startNode runs the node on address, with the config fields in overrides, and connects to that address alone.
func (f fixtureCluster) startNode(address string, overrides map[string]any) (*backgroundProcess, *client.Client) {
	var fields map[string]json.RawMessage
	content, err := os.ReadFile(f.getPath("n1.json"))
	require.NoError(f, errors.Join(err, json.Unmarshal(content, &fields)))
	overrides["listen_address"], overrides["cache_directory"] = address, f.TempDir()
	for name, value := range overrides {
		fields[name], err = json.Marshal(value)
		require.NoError(f, err)
	}
	require.NoError(f, config.WriteJSONFile(f.getPath("n1.json"), fields))
	command := newCommand(f.T, "node", "--config", f.getPath("n1.json"), "--allow-fault-injection")
	process := startInBackground(f.T, command)
	return process, f.connect([]string{address}, process)
}

// connect returns a client of addresses alone, once both partitions serve.
func (f fixtureCluster) connect(addresses []string, process *backgroundProcess) *client.Client {
	var urls []string
	for _, address := range addresses {
		urls = append(urls, "http://"+address)
	}
	file, err := client.LoadClusterFile(f.getPath("cluster.json"))
	require.NoError(f, err)
	connection, err := client.New(client.Config{
		URLs: urls, Token: file.Token, TrustRootFile: f.getPath("trust-root"), DisableDirectRouting: true,
	})
	require.NoError(f, err)
	f.Cleanup(connection.Close)
	waitUntil(f.T, func() error {
		status, err := connection.GetStatus(f.Context())
		if err != nil || !status.Partitions[0].Serving || !status.Partitions[1].Serving {
			return errors.Join(err, errors.New("the node does not serve: "+process.readOutput()))
		}
		return nil
	})
	return connection
}

func (f fixtureCluster) replayArchive(expectedRoots []client.Hash) error {
	output := runCommand(f.T, 0, "audit", "replay", "--config", f.getPath("n1.json"), "--trust-root", f.getPath("trust-root")).stdout
	for _, root := range expectedRoots {
		if !strings.Contains(output, root.String()) {
			return fmt.Errorf("the replay does not end with the root %s: %s", root, output)
		}
	}
	return nil
}

// waitForArchive returns the roots of an idle cluster, once the replay of its archive ends with them.
func (f fixtureCluster) waitForArchive(connection *client.Client) (roots []client.Hash) {
	// The leaves of operator actions can follow the last receipt.
	waitUntil(f.T, func() error {
		status, err := connection.GetStatus(f.Context())
		require.NoError(f, err)
		roots = nil
		for _, partition := range status.Partitions {
			roots = append(roots, partition.AuditRoot)
		}
		return f.replayArchive(roots)
	})
	return roots
}

func reserveAddress(t *testing.T) string { return fmt.Sprintf("127.0.0.1:%d", reserveBasePort(t)) }

// writeClockOffset puts log time in 2021, so that no reader's clock is behind it and every timer is due.
func (f fixtureCluster) writeClockOffset() {
	offset := time.Until(time.Date(2021, 1, 1, 0, 0, 0, 0, time.UTC))
	require.NoError(f, config.WriteFileAtomically(f.getPath("offset"), []byte(offset.String())))
}

func (f fixtureCluster) readRoots() (roots []client.Hash) {
	content, err := os.ReadFile(f.getPath("roots.json"))
	require.NoError(f, errors.Join(err, json.Unmarshal(content, &roots)))
	require.Len(f, roots, 2)
	return roots
}

// restoreBackup restores the fixture's backup and archive into a new directory.
func (f fixtureCluster) restoreBackup(flags ...string) fixtureCluster {
	restored := fixtureCluster{f.T, filepath.Join(f.TempDir(), "restored")}
	runCommand(f.T, 0, slices.Concat([]string{
		"backup", "restore", restored.directory, "--archive", f.getPath("archive"), "--archive-keys", f.getPath("archive-keys"),
		"--audit-authority-key", f.getPath("audit-authority-key"),
		"--old-node-url", "http://" + reserveAddress(f.T), // The fixture's ports may have other owners.
	}, f.listBackupFlags(), flags)...)
	return restored
}

func (f fixtureCluster) verifyReceipts(connection *client.Client, receipts []fixtureReceipt) {
	for _, expected := range receipts {
		found, err := connection.FindReceipt(f.Context(), expected.Receipt.CommandID, expected.Home)
		require.NoError(f, err)
		require.Equal(f, expected.Receipt, *found)
		require.NoError(f, connection.VerifyReceipt(f.Context(), expected.Receipt))
	}
}

func writeFormatFixture(t *testing.T, path string) {
	require.NoFileExists(t, path, "a fixture is never replaced")
	f, address := fixtureCluster{t, t.TempDir()}, reserveAddress(t)
	runCommand(t, 0, "cluster", "create", f.directory, "--partitions", "2", "--node-url", "http://"+address)
	f.writeClockOffset()
	process, connection := f.startNode(address, map[string]any{"wall_offset_file": "offset"})
	clusterFlag := "--cluster=" + f.getPath("cluster.json")
	runCommand(t, 0, "module", "deploy", clusterFlag, "../examples/transfers")

	var receipts []fixtureReceipt
	submit := func(accountID, name, fields string) {
		result := submitAccepted(t, connection, "transfers", name, fmt.Sprintf(`{"account_id": %q, %s}`, accountID, fields))
		receipts = append(receipts, fixtureReceipt{"account:" + accountID, result.Receipt})
	}
	const payments = `"payments": [{"payee_id": "r01/B", "amount_cents": 300}]`
	submit("r00/A", "open_account", `"amount_cents": 1000`)
	submit("r01/B", "open_account", `"amount_cents": 1`)
	submit("r00/A", "transfer", `"transfer_id": "in the backup", `+payments)
	submit("r00/A", "place_hold", `"hold_id": "H", "amount_cents": 10, "duration_ms": 86400000`)
	runCommand(t, 0, append([]string{"backup", "create", clusterFlag, "--new-key"}, f.listBackupFlags()...)...)

	// The stop flushes the state, and the kill leaves a log to replay.
	require.Zero(t, process.stopWithSignal(syscall.SIGTERM))
	process, connection = f.startNode(address, map[string]any{})
	submit("r00/A", "transfer", `"transfer_id": "in the archive", `+payments)
	roots := f.waitForArchive(connection)
	process.stopWithSignal(syscall.SIGKILL)
	f.packFixture(path, receipts, roots)
}

// packFixture writes the directory of a cluster whose nodes have ended to path.
func (f fixtureCluster) packFixture(path string, receipts []fixtureReceipt, roots []client.Hash) {
	t := f.T
	clockPaths, err := filepath.Glob(f.getPath("n*.json.clock"))
	require.NoError(t, err)
	for _, clockPath := range append(clockPaths, f.getPath("offset")) {
		require.NoError(t, os.Remove(clockPath))
	}
	require.NoError(t, errors.Join(
		config.WriteJSONFile(f.getPath("receipts.json"), receipts), config.WriteJSONFile(f.getPath("roots.json"), roots)))

	var packed bytes.Buffer
	compressor, err := zstd.NewWriter(&packed, zstd.WithEncoderLevel(zstd.SpeedBestCompression), zstd.WithWindowSize(64<<20))
	require.NoError(t, err)
	writer := tar.NewWriter(compressor)
	require.NoError(t, errors.Join(writer.AddFS(os.DirFS(f.directory)), writer.Close(), compressor.Close(), os.WriteFile(path, packed.Bytes(), 0o644)))
}

func unpackFormatFixture(t *testing.T, path string) (f fixtureCluster, receipts []fixtureReceipt) {
	f = fixtureCluster{t, t.TempDir()}
	packed, err := os.ReadFile(path)
	require.NoError(t, err)
	decompressor, err := zstd.NewReader(bytes.NewReader(packed))
	require.NoError(t, err)
	defer decompressor.Close()
	reader := tar.NewReader(decompressor)
	for header, err := reader.Next(); !errors.Is(err, io.EOF); header, err = reader.Next() {
		require.NoError(t, err)
		if header.Typeflag == tar.TypeDir {
			require.NoError(t, os.MkdirAll(f.getPath(header.Name), 0o700))
			continue
		}
		content, err := io.ReadAll(reader)
		require.NoError(t, errors.Join(err, os.WriteFile(f.getPath(header.Name), content, 0o600)))
		require.NoError(t, os.Chtimes(f.getPath(header.Name), header.ModTime, header.ModTime))
	}
	content, err := os.ReadFile(f.getPath("receipts.json"))
	require.NoError(t, errors.Join(err, json.Unmarshal(content, &receipts)))
	require.NotEmpty(t, receipts)
	return f, receipts
}

// verifyState starts the node, and requires every receipt, row, send and timer that writeFormatFixture has left.
func (f fixtureCluster) verifyState(address string, receipts []fixtureReceipt) {
	_, connection := f.startNode(address, map[string]any{})
	f.verifyReceipts(connection, receipts)
	f.verifyTransfers(connection)
}

// verifyTransfers requires two transfers of 300 cents, the release of the hold, and the sends that have no receiver.
func (f fixtureCluster) verifyTransfers(connection *client.Client) {
	submitAccepted(f.T, connection, "transfers", "transfer", `{"account_id": "r01/B", "transfer_id": "new", "payments": [{"payee_id": "r00/A", "amount_cents": 601}]}`)
	waitUntil(f.T, func() error {
		var account struct {
			BalanceCents int `json:"balance_cents"`
			HeldCents    int `json:"held_cents"`
		}
		result, err := connection.Query(f.Context(), client.Query{Module: "transfers", Name: "get_account", Request: `{"account_id": "r00/A"}`})
		if err != nil {
			return err
		}
		require.NoError(f, result.Decode(&account))
		require.Equal(f, 1001, account.BalanceCents)
		status, err := connection.GetStatus(f.Context())
		if err != nil || account.HeldCents != 0 || status.Partitions[0].Sends.BlockedCount+status.Partitions[1].Sends.BlockedCount != 8 {
			return errors.Join(err, errors.New("expected that the timer has fired, and that 8 sends are blocked"))
		}
		return nil
	})
}

func TestStoredFormatsStayReadable(t *testing.T) {
	t.Parallel()
	if *fixtureName != "" {
		writeFormatFixture(t, filepath.Join("testdata", "formats", *fixtureName+".tar.zst"))
	}
	paths, err := filepath.Glob("testdata/formats/*.tar.zst")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		t.Run(filepath.Base(path)+"/data directory", func(t *testing.T) {
			f, receipts := unpackFormatFixture(t, path)
			f.verifyState(reserveAddress(t), receipts)
		})
		t.Run(filepath.Base(path)+"/archive and backup", func(t *testing.T) {
			f, receipts := unpackFormatFixture(t, path)
			require.NoError(t, f.replayArchive(f.readRoots()))
			address := reserveAddress(t)
			f.restoreBackup("--node-url", "http://"+address).verifyState(address, receipts)
		})
	}
}
