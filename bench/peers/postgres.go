package main

import (
	"cmp"
	"context"
	_ "embed"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"text/template"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
	"golang.org/x/sync/errgroup"

	"github.com/nivara-health/quorate/internal/verify/workload"
)

const (
	// unprivilegedID is the user and group "nobody". PostgreSQL refuses to run as root.
	unprivilegedID = 65534
	// walSegmentCount segments of 16 MB are allocated before a run, as on a server that has run for a while.
	walSegmentCount = 64
)

// postgresSettings spread checkpoints over their interval, and let vacuum keep up with the queue-like tables.
// The planner settings keep it on the indexes while the tables are still empty.
const postgresSettings = `
listen_addresses = '127.0.0.1'
unix_socket_directories = ''
max_connections = 600
shared_buffers = 4GB
wal_buffers = 64MB
min_wal_size = 2GB
max_wal_size = 16GB
checkpoint_timeout = 5min
checkpoint_completion_target = 0.9
bgwriter_delay = 20ms
bgwriter_lru_maxpages = 1000
autovacuum = on
autovacuum_naptime = 5s
autovacuum_max_workers = 4
autovacuum_vacuum_cost_limit = 2000
maintenance_work_mem = 512MB
fsync = on
synchronous_commit = on
jit = off
enable_seqscan = off
plan_cache_mode = force_generic_plan
`

//go:embed postgres.sql
var postgresSchema string

// postgres is a primary with four standbys, of which any two confirm each commit.
type postgres struct {
	pool *pgxpool.Pool
	// stopCollection ends the deletion of expired command IDs, and returns its error. It may be repeated.
	stopCollection func() error
}

func startPostgres(ctx context.Context, d *deployment, connectionCount int, hasLedgerRow bool) (system, error) {
	url := fmt.Sprintf("postgres://bench@%s/postgres?sslmode=disable", d.getAddress(0, 0))
	if err := createPostgresDirectories(ctx, d, url, hasLedgerRow); err != nil {
		return nil, err
	}
	for index := range nodeCount {
		name := formatNodeName(index)
		settings := []string{"-c", "synchronous_standby_names=ANY 2 (*)"}
		if index > 0 {
			settings = []string{
				"-c", fmt.Sprintf("primary_conninfo=host=127.0.0.1 port=%d user=bench application_name=%s", d.getPort(0, 0), name),
				"-c", "primary_slot_name=" + name,
			}
		}
		if _, err := d.startProcess(name, buildPostgresCommand(d, index, settings...)...); err != nil {
			return nil, err
		}
	}
	pool, err := pgxpool.New(ctx, fmt.Sprintf("%s&pool_min_conns=%d&pool_max_conns=%[2]d", url, connectionCount+2))
	if err != nil {
		return nil, err
	}
	err = d.waitUntil(ctx, func(ctx context.Context) error {
		var standbyCount int
		err := pool.QueryRow(ctx, "SELECT count(*) FROM pg_stat_replication WHERE sync_state = 'quorum'").Scan(&standbyCount)
		if err == nil && standbyCount != nodeCount-1 {
			err = fmt.Errorf("%d standbys are in the quorum, expected %d", standbyCount, nodeCount-1)
		}
		return err
	})
	if err == nil && d.gatewayURL != "" {
		err = d.startSubcommand("dispatch-payouts", url, d.gatewayURL, fmt.Sprintf("--bulk=%t", d.usesBulkCalls))
	}
	return &postgres{pool, startDedupCollection(ctx, pool, d.dedupRetention)}, err
}

func dropPrivileges(command ...string) []string {
	if os.Geteuid() != 0 {
		return command
	}
	id := strconv.Itoa(unprivilegedID)
	return slices.Concat([]string{"setpriv", "--reuid", id, "--regid", id, "--clear-groups", "--pdeathsig", "keep"}, command)
}

func buildPostgresCommand(d *deployment, nodeIndex int, settings ...string) []string {
	command := []string{"postgres", "-D", d.getNodeDirectory(nodeIndex), "-p", strconv.Itoa(d.getPort(nodeIndex, 0))}
	for _, setting := range d.postgresSettings {
		command = append(command, "-c", setting)
	}
	return dropPrivileges(append(command, settings...)...)
}

func runCommand(ctx context.Context, command ...string) error {
	if output, err := exec.CommandContext(ctx, command[0], command[1:]...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w\n%s", strings.Join(command, " "), err, output)
	}
	return nil
}

// createPostgresDirectories initializes the primary, stops it, and copies its directory for each standby.
func createPostgresDirectories(ctx context.Context, d *deployment, url string, hasLedgerRow bool) error {
	if os.Geteuid() == 0 {
		if err := os.Chown(d.directory, unprivilegedID, unprivilegedID); err != nil {
			return err
		}
	}
	primary := d.getNodeDirectory(0)
	command := []string{"initdb", "-D", primary, "-U", "bench", "--auth=trust", "--no-locale", "--no-sync"}
	for line := range strings.SplitSeq(strings.TrimSpace(postgresSettings), "\n") {
		command = append(command, "--set", strings.NewReplacer(" = ", "=", "'", "").Replace(line))
	}
	if err := runCommand(ctx, dropPrivileges(command...)...); err != nil {
		return err
	}
	process, err := d.startProcess("initialization", buildPostgresCommand(d, 0)...)
	if err != nil {
		return err
	}
	if err := createPostgresSchema(ctx, d, url, hasLedgerRow); err != nil {
		return err
	}
	process.Stop()
	var copies errgroup.Group
	for index := 1; index < nodeCount; index++ {
		copies.Go(func() error {
			const script = `cp -a "$1" "$2" && rm -r "$2"/pg_replslot/* && touch "$2/standby.signal"`
			return runCommand(ctx, dropPrivileges("sh", "-c", script, "sh", primary, d.getNodeDirectory(index))...)
		})
	}
	err = copies.Wait()
	syscall.Sync()
	return err
}

func createPostgresSchema(ctx context.Context, d *deployment, url string, hasLedgerRow bool) error {
	fees, err := workload.LoadFeeSchedule()
	if err != nil {
		return err
	}
	encodedFees, _ := json.Marshal(fees) // A map of integers always encodes.
	var schema strings.Builder
	err = template.Must(template.New("schema").Parse(postgresSchema)).Execute(&schema, map[string]any{"Fees": string(encodedFees), "HasLedgerRow": hasLedgerRow})
	if err != nil {
		return err
	}
	var connection *pgx.Conn
	err = d.waitUntil(ctx, func(ctx context.Context) (err error) {
		connection, err = pgx.Connect(ctx, url)
		return err
	})
	if err != nil {
		return err
	}
	defer connection.Close(ctx)
	for _, statement := range slices.Concat(
		[]string{schema.String()},
		slices.Repeat([]string{"SELECT pg_logical_emit_message(false, '', ''), pg_switch_wal()"}, walSegmentCount),
		[]string{"CHECKPOINT", fmt.Sprintf("SELECT pg_create_physical_replication_slot('n' || n, true) FROM generate_series(2, %d) n", nodeCount)},
	) {
		if _, err := connection.Exec(ctx, statement); err != nil {
			return fmt.Errorf("initialize the database: %w", err)
		}
	}
	return nil
}

// executeCalls runs calls as one transaction in one round trip. Locking members in order prevents deadlocks.
func (p *postgres) executeCalls(ctx context.Context, calls []*call) error {
	slices.SortStableFunc(calls, func(a, b *call) int { return cmp.Compare(a.request.MemberID, b.request.MemberID) })
	var batch pgx.Batch
	for _, call := range calls {
		if err := queueStatement(&batch, &call.request, &call.response); err != nil {
			return err
		}
	}
	return p.pool.SendBatch(ctx, &batch).Close()
}

func queueStatement(batch *pgx.Batch, r *request, result *response) error {
	scanInto := func(targets ...any) func(pgx.Row) error {
		return func(row pgx.Row) error { return row.Scan(targets...) }
	}
	amounts, ledger := &result.Amounts, &result.Ledger
	scanAnswer := scanInto(&result.Sequence, (*string)(&result.Rejection),
		&amounts.AllowedCents, &amounts.DeductibleCents, &amounts.CoinsuranceCents, &amounts.PlanPaidCents, &amounts.ContractualCents)
	switch r.Handler {
	case "submit_claim":
		codes, billedCents := make([]string, len(r.Lines)), make([]int64, len(r.Lines))
		for index, line := range r.Lines {
			codes[index], billedCents[index] = line.ProcedureCode, line.BilledCents
		}
		batch.Queue("SELECT * FROM submit_claim($1, $2, $3, $4, $5, $6, $7)",
			[16]byte(r.CommandID), r.MemberID, r.ClaimID, r.ProviderID, r.ServiceDate, codes, billedCents).QueryRow(scanAnswer)
	case "reverse_claim":
		batch.Queue("SELECT * FROM reverse_claim($1, $2, $3, $4)", [16]byte(r.CommandID), r.MemberID, r.ClaimID, r.ProviderID).QueryRow(scanAnswer)
	case "register_provider":
		batch.Queue("INSERT INTO providers VALUES ($1, $2)", r.ProviderID, r.BankAccount)
	case "enroll_member":
		batch.Queue(`INSERT INTO members SELECT $1, $2, $3, $4, $5::date, $6::date, 0, zeros, zeros
			FROM array_fill(0::bigint, ARRAY[(date_part('year', $6::date) - date_part('year', $5::date))::int + 1]) zeros`,
			r.MemberID, r.DeductibleCents, r.CoinsurancePercent, r.OutOfPocketMaxCents, r.CoverageStart, r.CoverageEnd)
	case "check_eligibility":
		batch.Queue(`SELECT $2::date BETWEEN coverage_start AND coverage_end, coalesce(deductible_met[year_index], 0), coalesce(out_of_pocket[year_index], 0)
			FROM members, LATERAL (SELECT (date_part('year', $2::date) - date_part('year', coverage_start))::int + 1 AS year_index) years
			WHERE member_id = $1`, r.MemberID, r.ServiceDate,
		).QueryRow(scanInto(&result.Eligible, &result.Totals.DeductibleMetCents, &result.Totals.OutOfPocketCents))
	case "get_ledger":
		batch.Queue(`SELECT coalesce(sum(claim_count), 0), coalesce(sum(payable), 0), coalesce(sum(issued), 0),
			coalesce(sum(settled), 0), coalesce(sum(failed), 0), coalesce(sum(overpayment), 0) FROM ledgers WHERE provider_id = $1`, r.ProviderID,
		).QueryRow(scanInto(&ledger.ClaimCount, &ledger.PayableCents, &ledger.PayoutIssuedCents,
			&ledger.PayoutSettledCents, &ledger.PayoutFailedCents, &ledger.OverpaymentCents))
	default:
		return newHandlerError(r)
	}
	return nil
}

func (p *postgres) CountPendingPayouts(ctx context.Context) (count uint64, err error) {
	err = p.pool.QueryRow(ctx, "SELECT count(*) FROM outbox").Scan(&count)
	return count, err
}

func (p *postgres) closeClient() {
	_ = p.stopCollection() // describeMaintenance has reported it, unless the run failed earlier.
	p.pool.Close()
}
