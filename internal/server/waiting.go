package server

import (
	"net/http"

	"github.com/nivara-health/quorate/internal/wire"
)

// NewWaitingHandler serves the port of a node that has not started its replicas.
// It refuses every request but that of /healthz as unavailable, with reason.
func NewWaitingHandler(reason string) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("/healthz", methods{http.MethodGet: getHealth})
	mux.HandleFunc("/", func(w http.ResponseWriter, _ *http.Request) {
		newProblem(wire.Code_CODE_UNAVAILABLE, "%s", reason).write(w)
	})
	return mux
}
