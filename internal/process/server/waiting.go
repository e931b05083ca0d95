package server

import (
	"net/http"
	"time"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/access"
)

// NewWaitingHandler serves the port of a node that has not started its replicas. It answers /healthz, and /metrics
// for a token that credentials allow to monitor. It refuses every other request as unavailable, with reason.
func NewWaitingHandler(reason string, credentials *access.Registry, metrics http.Handler) http.Handler {
	refuseRequest := func(w http.ResponseWriter, _ *http.Request) {
		newProblem(wire.Code_CODE_UNAVAILABLE, "%s", reason).write(w)
	}
	mux := http.NewServeMux()
	mux.Handle("/healthz", methods{http.MethodGet: getHealth})
	mux.HandleFunc("/metrics", func(w http.ResponseWriter, r *http.Request) {
		if hash, hasToken := hashBearerToken(r); hasToken && mayMonitor(credentials.Find(hash[:])) {
			metrics.ServeHTTP(w, r)
		} else {
			refuseRequest(w, r)
		}
	})
	mux.HandleFunc("/", refuseRequest)
	return mux
}

func mayMonitor(credential *wire.Credential) bool {
	return credential != nil && access.IsValidAt(credential, time.Now().UnixNano()) &&
		access.HasRole(credential, access.RoleMonitor) && !access.IsScoped(credential)
}
