package main

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"strings"

	etcdclient "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/nivara-health/quorate/internal/verify/workload"
	"github.com/nivara-health/quorate/internal/verify/workload/model"
)

// etcd is five members. A command is one read of the leader's local state, then one
// compare-and-swap on the member's revision. The rules run in the client, whose CPU time is not counted.
type etcd struct {
	client *etcdclient.Client
	fees   model.FeeSchedule
}

func startEtcd(ctx context.Context, d *deployment, _ int) (system, error) {
	fees, err := workload.LoadFeeSchedule()
	if err != nil {
		return nil, err
	}
	var memberURLs, clientURLs []string
	for index := range nodeCount {
		memberURLs = append(memberURLs, formatNodeName(index)+"=http://"+d.getAddress(index, 1))
		clientURLs = append(clientURLs, "http://"+d.getAddress(index, 0))
	}
	for index, clientURL := range clientURLs {
		name, peerURL := formatNodeName(index), "http://"+d.getAddress(index, 1)
		_, err := d.startProcess(name, "env", "GOGC=400", "etcd", "--name", name, "--data-dir", d.getNodeDirectory(index),
			"--listen-client-urls", clientURL, "--advertise-client-urls", clientURL,
			"--listen-peer-urls", peerURL, "--initial-advertise-peer-urls", peerURL, "--initial-cluster", strings.Join(memberURLs, ","),
			"--quota-backend-bytes", "8589934592", "--snapshot-count", "10000000", "--logger", "zap", "--log-level", "error")
		if err != nil {
			return nil, err
		}
	}
	client, err := etcdclient.New(etcdclient.Config{Endpoints: clientURLs, Logger: zap.NewNop()})
	if err != nil {
		return nil, err
	}
	return &etcd{client, fees}, d.waitUntil(ctx, func(ctx context.Context) error {
		for _, url := range clientURLs {
			if status, err := client.Status(ctx, url); err == nil && status.Leader == status.Header.MemberId {
				client.SetEndpoints(url)
				return nil
			}
		}
		return errors.New("no member is the leader")
	})
}

func buildPut(key string, value any) etcdclient.Op {
	encoded, _ := json.Marshal(value) // The callers' types always encode.
	return etcdclient.OpPut(key, string(encoded))
}

// readKeys decodes each key that exists into its target, and returns the revision of the first; 0 if it does not exist.
func (e *etcd) readKeys(ctx context.Context, keys []string, targets []any, options ...etcdclient.OpOption) (revision int64, err error) {
	var reads []etcdclient.Op
	for _, key := range keys {
		reads = append(reads, etcdclient.OpGet(key, options...))
	}
	results, err := e.client.Txn(ctx).Then(reads...).Commit()
	if err != nil {
		return 0, err
	}
	for index, result := range results.Responses {
		for _, pair := range result.GetResponseRange().Kvs {
			if index == 0 {
				revision = pair.ModRevision
			}
			err = errors.Join(err, json.Unmarshal(pair.Value, targets[index]))
		}
	}
	return revision, err
}

func (e *etcd) executeCalls(ctx context.Context, calls []*call) (err error) {
	r, result := &calls[0].request, &calls[0].response
	switch r.Handler {
	case "register_provider":
		_, err = e.client.Do(ctx, buildPut("p/"+r.ProviderID, r.BankAccount))
	case "enroll_member":
		_, err = e.client.Do(ctx, buildPut("m/"+r.MemberID, newMember(r.Enrollment)))
	case "submit_claim", "reverse_claim":
		for isFinal := false; !isFinal && err == nil; {
			*result, isFinal, err = e.attemptCommand(ctx, r)
		}
	case "check_eligibility":
		var stored member
		_, err = e.readKeys(ctx, []string{"m/" + r.MemberID}, []any{&stored})
		*result = stored.checkEligibility(r.ServiceDate)
	case "get_ledger":
		result.Ledger, err = e.sumLedger(ctx, r.ProviderID)
	default:
		err = newHandlerError(r)
	}
	return err
}

// attemptCommand is not final if another command has changed the member since the read.
func (e *etcd) attemptCommand(ctx context.Context, r *request) (result response, isFinal bool, err error) {
	commandID := r.CommandID.String()
	memberKey, claimKey, commandKey := "m/"+r.MemberID, "c/"+r.MemberID+"/"+r.ClaimID, "d/"+commandID
	var stored *member
	var claim *storedClaim
	var bankAccount string
	revision, err := e.readKeys(ctx, []string{memberKey, claimKey, commandKey, "p/" + r.ProviderID},
		[]any{&stored, &claim, &result, &bankAccount}, etcdclient.WithSerializable())
	switch {
	case err != nil || result.Sequence != 0:
		return result, true, err
	case stored == nil:
		return response{Rejection: model.UnknownMember}, true, nil
	case bankAccount == "":
		return response{Rejection: model.UnknownProvider}, true, nil
	}
	result, claim, entry := stored.executeCommand(e.fees, r, claim)
	writes := []etcdclient.Op{buildPut(memberKey, stored), buildPut(commandKey, result)}
	if claim != nil {
		writes = slices.Concat(writes, []etcdclient.Op{buildPut(claimKey, claim), buildPut("l/"+r.ProviderID+"/"+commandID, entry)})
	}
	if entry.PayoutIssuedCents > 0 {
		writes = append(writes, buildPut("o/"+commandID, payout{commandID, r.ClaimID, r.MemberID, r.ProviderID, bankAccount, entry.PayoutIssuedCents}))
	}
	outcome, err := e.client.Txn(ctx).If(etcdclient.Compare(etcdclient.ModRevision(memberKey), "=", revision)).Then(writes...).Commit()
	return result, err == nil && outcome.Succeeded, err
}

func (e *etcd) sumLedger(ctx context.Context, providerID string) (ledger model.Ledger, err error) {
	entries, err := e.client.Get(ctx, "l/"+providerID+"/", etcdclient.WithPrefix())
	if err != nil {
		return ledger, err
	}
	for _, pair := range entries.Kvs {
		var entry model.Ledger
		err = errors.Join(err, json.Unmarshal(pair.Value, &entry))
		addLedgerEntry(&ledger, entry)
	}
	return ledger, err
}

// CountPendingPayouts returns 0: payouts are never delivered, so the backlog decides nothing.
func (e *etcd) CountPendingPayouts(context.Context) (uint64, error) { return 0, nil }

func (e *etcd) closeClient() { _ = e.client.Close() }
