package server

// A tenant's token has no role for any route but those in tenantRoutes, so a new route is closed to it. Each of those
// confines it: a partition checks a command or query, and this file a proof. feed.Converter filters the feed.

import (
	"context"
	"math/rand/v2"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/contract/wire/wireconnect"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/library/delay"
	"github.com/nivara-health/quorate/internal/process/fairshare"
	"github.com/nivara-health/quorate/internal/process/tenantlimit"
)

const (
	// A refusal costs a node about as much as a small query. Delaying it by tenantRefusalDelay
	// keeps a client that ignores refusals from spending a processor on them.
	tenantRefusalDelay  = 100 * time.Millisecond
	maxHTTPRefusalDelay = 500 * time.Millisecond
	// A stream's reader pauses for streamRefusalInterval for each refusal, once that sums to minReadDelay. Requests wait in
	// the socket meanwhile, so the pause must be shorter than the interval at which any but a flood arrives.
	streamRefusalInterval = 50 * time.Microsecond
	minReadDelay          = 10 * time.Millisecond
	// waitingRefusalBytes is charged for a delayed refusal, beside its headers.
	waitingRefusalBytes = 8 << 10
	// All tenants together may hold tenantPercent of a node's streams and memory for clients, and tenantFeedPercent of its requests for pages.
	tenantPercent     = 75
	tenantFeedPercent = 50
)

// tenantRoutes has the patterns of the multiplexer that are open to a tenant. None has a second method.
var tenantRoutes = map[string]bool{
	"/v1/commands/{module}/{handler}":                        true,
	"/v1/queries/{module}/{handler}":                         true,
	"/v1/partitions/{partition}/proofs/{leaf_index}":         true,
	"/v1/partitions/{partition}/proofs/{leaf_index}/confirm": true,
	"/v1/partitions/{partition}/feed":                        true,
	"/v1/modules/{module}/openapi":                           true,
	"/v1/token":                                              true,
	wireconnect.QuorateServiceDescribeProcedure:              true,
	wireconnect.QuorateServiceStreamProcedure:                true,
	"/": true,
}

func isOpenToTenants(r *http.Request) bool {
	return tenantRoutes[r.Pattern] || r.Pattern == modulesPath && r.Method == http.MethodGet
}

// tenantAdmission applies a node's limits for tenants.
type tenantAdmission struct {
	limiter       *tenantlimit.Limiter
	requestMemory *fairshare.Budget
	startTime     time.Time
	refusalCount  atomic.Uint64
}

func (t *tenantAdmission) getElapsed() time.Duration { return time.Since(t.startTime) }

// openQuota admits one HTTP request or stream. The caller must close the quota.
func (t *tenantAdmission) openQuota(tenant string, headerBytes int) (*tenantlimit.Quota, *problem) {
	quota := t.limiter.OpenQuota(tenant, t.getElapsed())
	if quota == nil {
		t.refusalCount.Add(1)
		return nil, newProblem(wire.Code_CODE_OVERLOADED, "the tenant has %d unfinished requests and streams on this node", tenantlimit.MaxOpenCount)
	}
	refusal := t.admitRequest(quota, headerBytes)
	if refusal == nil {
		return quota, nil
	}
	quota.Close()
	failure := newProblem(refusal.Code, "%s", refusal.Message)
	failure.retryDelayMillis = refusal.RetryDelayMillis
	return nil, failure
}

// writeRefusal delays a failure of openQuota, unless the tenant's share has no memory left for the waiting request.
func (t *tenantAdmission) writeRefusal(w http.ResponseWriter, r *http.Request, holder *principal, failure *problem) {
	account, byteCount := t.requestMemory.OpenAccount(holder.shareholder), int64(waitingRefusalBytes+countHeaderBytes(r))
	if account.ReserveUnits(byteCount, maxReservedBytes) {
		// Equal delays would return all of a flood's connections at the same moment.
		jitter := rand.N(maxHTTPRefusalDelay - tenantRefusalDelay)
		delay.SleepFor(r.Context(), t.limiter.ScheduleRefusal(holder.tenant, t.getElapsed())+tenantRefusalDelay+jitter)
	} else {
		byteCount = 0
	}
	defer account.Close(byteCount)
	failure.write(w)
}

// admitRequest returns nil or the refusal. quota is nil without a tenant.
func (t *tenantAdmission) admitRequest(quota *tenantlimit.Quota, byteCount int) *wire.Response {
	if quota == nil {
		return nil
	}
	retryDelay := quota.AdmitRequest(byteCount, t.getElapsed())
	if retryDelay == 0 {
		return nil
	}
	t.refusalCount.Add(1)
	return &wire.Response{
		Code: wire.Code_CODE_OVERLOADED, AtCapacity: true, RetryDelayMillis: uint32(max(retryDelay, tenantRefusalDelay).Milliseconds()),
		Message: "the tenant has exceeded this node's tenant_requests_per_second",
	}
}

// chargeRequests adds to the cost of an admitted HTTP request.
func (t *tenantAdmission) chargeRequests(ctx context.Context, requestCount int) {
	if quota := getPrincipal(ctx).quota; quota != nil {
		quota.ChargeRequests(requestCount, t.getElapsed())
	}
}

// waitForPage delays a tenant's request for a page of the feed until its rate for pages allows it.
func (t *tenantAdmission) waitForPage(ctx context.Context) *problem {
	quota := getPrincipal(ctx).quota
	if quota == nil {
		return nil
	}
	pageDelay, isScheduled := quota.SchedulePage(t.getElapsed())
	if !isScheduled {
		t.refusalCount.Add(1)
		failure := newProblem(wire.Code_CODE_OVERLOADED, "the tenant's pages of the feed have exceeded this node's tenant_requests_per_second")
		failure.retryDelayMillis = uint32(pageDelay.Milliseconds())
		return failure
	}
	delay.SleepFor(ctx, pageDelay)
	return nil
}

// authorizeLeaf allows a tenant only the leaves that the receipts of its own commands name.
func (a *authorizer) authorizeLeaf(ctx context.Context, encodedLeaf []byte) *problem {
	holder := getPrincipal(ctx)
	if holder.tenant == "" {
		return nil
	}
	if leaf, err := audit.ParseLeaf(encodedLeaf); err == nil && audit.IsTenantsCommand(holder.tenant, leaf.Kind, leaf.CommandID[:], leaf.Caller) {
		return nil
	}
	return a.refuseToken(holder.credential, "has a tenant, and the leaf is not that of a command that this tenant has submitted")
}

// GetTenantRefusalCount returns how many requests were refused for the limits of their tenant.
func (s *Server) GetTenantRefusalCount() uint64 { return s.authorizer.tenants.refusalCount.Load() }
