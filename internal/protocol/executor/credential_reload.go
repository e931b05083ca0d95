package executor

// A credential is replaced during a pause. The first call after one, and the first of a term, which may
// follow one, therefore waits for a new reading of the files. Otherwise the backlog would leave in the old scope.

// credentialReload is one reading of a gateway's files.
type credentialReload struct{ isDone bool }

// hasCurrentCredentials starts a reading if one is needed.
func (w *window) hasCurrentCredentials(isPaused bool) bool {
	e := w.executor
	reloader, hasFiles := e.dispatcher.config.Client.(CredentialReloader)
	if isPaused || !hasFiles {
		w.reload = nil
		return true
	}
	if w.reload == nil {
		started := &credentialReload{}
		w.reload = started
		reloader.ReloadCredentials(w.limiter.gateway, func() {
			e.loop.Post(func() {
				started.isDone = true
				e.runWindows()
			})
		})
	}
	return w.reload.isDone
}
