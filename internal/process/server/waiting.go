package server

import (
	"crypto/sha256"
	"net/http"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/access"
)

// WaitingConfig describes a node that has not started its replicas.
type WaitingConfig struct {
	NodeID      group.NodeID
	NodeURL     string
	Reason      string
	Credentials *access.Registry
	Metrics     http.Handler
	// Bootstrap records action, and then allows the node to found its groups. It is nil until the node can accept that request.
	Bootstrap func(action *wire.OperatorAction) error
}

// NewWaitingHandler serves the port of a waiting node. It answers /healthz, /metrics for the role monitor,
// and /v1/bootstrap for the role admin. It refuses every other request as unavailable, with config.Reason.
func NewWaitingHandler(config WaitingConfig) http.Handler {
	refusal := newProblem(wire.Code_CODE_UNAVAILABLE, "%s", config.Reason)
	mux := http.NewServeMux()
	mux.Handle("/healthz", methods{http.MethodGet: getHealth})
	mux.HandleFunc("/metrics", func(w http.ResponseWriter, r *http.Request) {
		if config.findCredential(r, access.RoleMonitor) != nil {
			config.Metrics.ServeHTTP(w, r)
		} else {
			refusal.write(w)
		}
	})
	mux.HandleFunc("POST /v1/bootstrap", func(w http.ResponseWriter, r *http.Request) {
		if config.Bootstrap == nil {
			refusal.write(w)
			return
		}
		credential := config.findCredential(r, access.RoleAdmin)
		if credential == nil {
			newProblem(wire.Code_CODE_UNAUTHENTICATED, "expected the token of the cluster's creation").write(w)
			return
		}
		action := newOperatorAction(r, credential, config.NodeID)
		action.Status = http.StatusOK
		if err := config.Bootstrap(action); err != nil {
			newProblem(wire.Code_CODE_UNAVAILABLE, "node %v cannot record the action: %v", config.NodeID, err).write(w)
			return
		}
		writeResponse(w, http.StatusOK, "application/json", encodeJSON(struct{}{}))
	})
	mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		markDirectResponse(w, r, config.NodeURL)
		refusal.write(w)
	})
	return mux
}

// findCredential returns nil unless the token of r has role for the whole cluster.
func (c *WaitingConfig) findCredential(r *http.Request, role access.Role) *wire.Credential {
	token := getBearerToken(r)
	hash, hasToken := sha256.Sum256([]byte(token)), token != ""
	credential := c.Credentials.Find(hash[:])
	if hasToken && credential != nil && access.IsValidAt(credential, time.Now().UnixNano()) &&
		access.HasRole(credential, role) && !access.IsScoped(credential) {
		return credential
	}
	return nil
}
