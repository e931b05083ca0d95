package checker

// A restore discards acknowledged commands, which every other check forbids. It
// therefore runs last, on a cluster of its own, and through the command line.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/library/delay"
	"github.com/nivara-health/quorate/internal/process/backup"
	"github.com/nivara-health/quorate/internal/process/blobstore"
	"github.com/nivara-health/quorate/internal/process/provision"
	"github.com/nivara-health/quorate/internal/process/successor"
	"github.com/nivara-health/quorate/internal/verify/localcluster"
)

const (
	faultRestore = "restore"
	// CheckRestore is the check of faultRestore.
	CheckRestore = "restore"

	restoreKeyRetention = 4 * time.Second
	// minArchiveTime of load follows a backup, so that the archive has entries after it.
	minArchiveTime = 5 * time.Second
)

// restoreRun holds a cluster through a series of restores. The gateway stub outlives them.
type restoreRun struct {
	*runner
	directory     string
	keyRetention  time.Duration
	locationCount int
	// usesNodes lets the nodes write each backup and restore it. backupName is then the last one.
	usesNodes  bool
	backupName string
	// original owns the stub and the first nodes.
	original *localcluster.Cluster
	archive  config.Archive
	ports    []*localcluster.PortReservation

	// These describe the current cluster.
	clusterFilePath string
	nodes           []*localcluster.Process
	client          *client.Client

	claims restoreClaims
	// These describe the unpaid payouts that the operator has declined after a manual hold.
	declinedKeys            map[string]bool
	declinedCentsByProvider map[string]int64
}

func isRestore(fault *Fault) bool {
	return fault.Name == faultRestore || fault.Name == faultRestoreBacklog || fault.Name == faultRestoreLatest
}

func (x *index) hasRestore() bool {
	return slices.ContainsFunc(x.Faults, isRestore) ||
		slices.ContainsFunc(x.Findings, func(finding *Violation) bool { return finding.Check == CheckRestore })
}

// checkRestores only counts. The violations of a restore are findings of the live run.
func (x *index) checkRestores(result *CheckResult) {
	for _, fault := range x.Faults {
		if isRestore(fault) {
			result.SubjectCount++
		}
	}
}

// restoreStep loses the cluster once, and restores it.
type restoreStep func(run *restoreRun, ctx context.Context) (detail string, err error)

// runRestores loses the cluster of faultRestore three times: it restores a backup alone, then one with the archive, then that again.
func (r *runner) runRestores(ctx context.Context) {
	createRound := func(round int) restoreStep {
		return func(run *restoreRun, ctx context.Context) (string, error) { return run.loseAndRestore(ctx, round) }
	}
	r.runRestoreFault(ctx, faultRestore, restoreKeyRetention, createRound(0), createRound(1), (*restoreRun).restoreAgain)
	r.runRestoreFault(ctx, faultRestoreBacklog, backlogKeyRetention, (*restoreRun).restoreWithBacklog)
	r.runRestoreFault(ctx, faultRestoreLatest, restoreKeyRetention, r.listLatestRestores()...)
}

// runRestoreFault runs steps on a new cluster, if faultName is selected.
func (r *runner) runRestoreFault(ctx context.Context, faultName string, keyRetention time.Duration, steps ...restoreStep) {
	if !slices.Contains(r.Faults, faultName) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, max(finalStateTimeout, time.Duration(len(steps))*recoveryTimeout))
	defer cancel()
	run := &restoreRun{runner: r, directory: filepath.Join(r.cluster.Directory, faultName), keyRetention: keyRetention, usesNodes: faultName == faultRestore}
	if faultName == faultRestoreLatest {
		run.archive.URL, run.locationCount = r.RestoreArchiveURL, r.getArchiveLocationCount()
	}
	if run.archive.URL != "" {
		run.locationCount = 1
	}
	defer run.close()
	err := run.setUp(ctx)
	for index := 0; err == nil && index < len(steps); index++ {
		fault := &Fault{Name: faultName, Start: r.recorder.getElapsed()}
		fault.Detail, err = steps[index](run, ctx)
		r.recordFault(fault)
	}
	if err != nil {
		r.addFinding(CheckRestore, err.Error())
	}
}

func (r *restoreRun) getPath(name string) string { return filepath.Join(r.directory, name) }

func (r *restoreRun) setUp(ctx context.Context) (err error) {
	if err := os.MkdirAll(r.getPath("backups"), 0o700); err != nil {
		return err
	}
	if _, err := blobstore.AddKey(r.getPath("backup-keys")); err != nil {
		return err
	}
	r.original, err = localcluster.Start(ctx, localcluster.Options{
		Directory: r.getPath("original"), Executable: r.Executable, ArchiveLocationCount: r.locationCount, OverloadTimeout: auxiliaryOverloadTimeout,
		Gateway: config.Gateway{KeyRetention: config.Duration(r.keyRetention), RequestTimeout: config.Duration(time.Second)},
		ConfigureNode: func(node *config.Node) {
			node.Archive.URL = cmp.Or(r.archive.URL, node.Archive.URL)
			r.configureBackups(node)
		},
	})
	if err != nil {
		return err
	}
	nodeConfig, err := config.LoadNode(r.original.Nodes[0].ConfigPath)
	if err != nil {
		return err
	}
	r.archive, r.clusterFilePath, r.client = nodeConfig.Archive, r.original.GetClusterFilePath(), r.original.Client
	for _, node := range r.original.Nodes {
		r.nodes = append(r.nodes, node.Process)
	}
	return errors.Join(r.createEntities(ctx), r.original.UpdateGatewaySettings(ctx, map[string]any{"key_retention_ms": r.keyRetention.Milliseconds()}))
}

func (r *restoreRun) killNodes() {
	for _, node := range r.nodes {
		_ = node.Pause() // All stop at one moment. It fails only for a node that has ended.
	}
	for _, node := range r.nodes {
		node.Kill()
	}
}

func (r *restoreRun) close() {
	if r.original == nil {
		return
	}
	r.killNodes()
	if r.client != nil {
		r.client.Close()
	}
	r.original.KillAll()
	_ = r.original.Close() // It only removes cluster.json.
	for _, ports := range r.ports {
		ports.Release()
	}
}

func (r *restoreRun) runBackupCommand(ctx context.Context, arguments ...string) error {
	return r.runCommand(ctx, append(arguments, "--url", r.getPath("backups"), "--key-file", r.getPath("backup-keys"))...)
}

func (r *restoreRun) runCommand(ctx context.Context, arguments ...string) error {
	if output, err := exec.CommandContext(ctx, r.nodes[0].Command[0], arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("quorate %s: %w: %s", strings.Join(arguments, " "), err, output)
	}
	return nil
}

func (r *restoreRun) loseAndRestore(ctx context.Context, round int) (detail string, err error) {
	stopSampling, err := r.sampleFeed(ctx)
	if err != nil {
		return "", err
	}
	backupTime, err := r.backUpAndLoseCluster(ctx)
	feedSamples := stopSampling()
	if err != nil {
		return "", err
	}
	keyExpiry, oldNode, rollsForward := time.Now().Add(r.keyRetention), r.nodes[0], round > 0
	report, err := r.restoreCluster(ctx, r.getPath(fmt.Sprintf("restored-%d", round)), rollsForward)
	if err != nil {
		return "", err
	}
	delay.SleepFor(ctx, time.Until(keyExpiry))
	if err := r.startNodes(ctx); err != nil {
		return "", err
	}
	lostCount, err := r.verifyRetries(ctx, report, backupTime)
	detail = fmt.Sprintf("rolled forward: %t; %d of %d claims lost their receipt", rollsForward, lostCount, len(r.claims.list))
	if err == nil && lostCount == 0 && !rollsForward {
		err = errors.New("the backup alone lost no receipt, so the run has not tested a loss")
	}
	if err == nil && rollsForward && !slices.ContainsFunc(report.Partitions, func(p *backup.PartitionReport) bool { return p.RolledForwardLeafCount > 0 }) {
		err = errors.New("the restore took no leaf from the archive")
	}
	steps := []func(context.Context) error{r.resubmitClaims, r.verifyPayouts}
	if !rollsForward {
		steps = slices.Insert(steps, 1, r.releaseHold, r.reviewHeldIntents, r.reissueDeclinedPayouts)
	}
	for _, verify := range steps {
		if err == nil {
			err = verify(ctx)
		}
	}
	if err == nil {
		err = r.verifyCursors(ctx, feedSamples, report)
	}
	if err == nil {
		err = verifySuperseded(ctx, oldNode)
	}
	return detail, err
}

// backUpAndLoseCluster takes the backup while the gateway is down, and kills every node under load once its outbox is being paid.
func (r *restoreRun) backUpAndLoseCluster(ctx context.Context) (backupTime time.Time, err error) {
	if err := r.original.UpdateGatewaySettings(ctx, map[string]any{"down": true}); err != nil {
		return backupTime, err
	}
	firstIndex := len(r.claims.list)
	stopLoad := r.startLoad(ctx)
	defer stopLoad()
	defer r.killNodes()
	delay.SleepFor(ctx, r.FaultDuration/2)
	backupTime = time.Now()
	if err := r.createBackup(ctx); err != nil {
		return backupTime, err
	}
	if err := r.original.UpdateGatewaySettings(ctx, map[string]any{"down": false}); err != nil {
		return backupTime, err
	}
	laterIndex := r.claims.getCount()
	err = retryUntilRecovered(ctx, func() error { return r.checkPaidAround(firstIndex, laterIndex) })
	delay.SleepFor(ctx, max(r.FaultDuration, minArchiveTime))
	return backupTime, err
}

func (r *restoreRun) restoreCluster(ctx context.Context, directory string, rollsForward bool) (*backup.Report, error) {
	ports, err := localcluster.ReservePorts(len(r.nodes))
	if err != nil {
		return nil, err
	}
	r.ports = append(r.ports, ports)
	arguments := []string{"backup", "restore", directory, "--audit-authority-key", provision.GetAuditAuthorityKeyPath(r.original.Directory)}
	arguments = append(arguments, localcluster.ListArchiveFlags(r.archive)...)
	if !rollsForward {
		arguments = append(arguments, "--no-roll-forward")
	}
	if r.usesNodes {
		err = r.restoreOnNodes(ctx, directory, ports.BasePort, arguments)
	} else {
		for index := range r.nodes {
			arguments = append(arguments, "--node-url", fmt.Sprintf("http://127.0.0.1:%d", ports.BasePort+index))
		}
		err = r.runBackupCommand(ctx, arguments...)
	}
	if err != nil {
		return nil, err
	}
	r.clusterFilePath = filepath.Join(directory, localcluster.ClusterFileName)
	return backup.ReadReport(directory)
}

func (r *restoreRun) startNodes(ctx context.Context) error {
	file, err := client.LoadClusterFile(r.clusterFilePath)
	if err != nil {
		return err
	}
	r.client.Close()
	file.TrustRoot = provision.GetTrustRootPath(r.original.Directory)
	if r.client, err = localcluster.NewClient(file, auxiliaryOverloadTimeout); err != nil {
		return err
	}
	r.nodes = nil
	for _, node := range file.Nodes {
		process := &localcluster.Process{Name: node.ID, Command: node.Command, LogPath: node.DataDirectory + ".log"}
		if r.nodes = append(r.nodes, process); err == nil {
			err = process.Start()
		}
	}
	if err != nil {
		return err
	}
	return waitUntilServing(ctx, r.client)
}

func waitUntilServing(ctx context.Context, clusterClient *client.Client) error {
	return retryUntilRecovered(ctx, func() error {
		status, err := clusterClient.GetStatus(ctx)
		if err != nil {
			return err
		}
		for _, partition := range status.Partitions {
			if !partition.Serving {
				return fmt.Errorf("partition %d does not serve: %s%s", partition.ID, partition.Error, partition.HaltReason)
			}
		}
		return nil
	})
}

// verifySuperseded starts a node of the lost cluster, with its old disk, and expects it to stop.
func verifySuperseded(ctx context.Context, oldNode *localcluster.Process) error {
	if err := oldNode.Start(); err != nil {
		return err
	}
	defer oldNode.Kill()
	return waitUntilSuperseded(ctx, oldNode)
}

func waitUntilSuperseded(ctx context.Context, oldNode *localcluster.Process) error {
	return retryUntilRecovered(ctx, func() error {
		if oldNode.IsRunning() || !strings.Contains(oldNode.ReadLogTail(), successor.ErrSuperseded.Error()) {
			return fmt.Errorf("node %s of the old cluster has not stopped as superseded: %s", oldNode.Name, oldNode.ReadLogTail())
		}
		return nil
	})
}
