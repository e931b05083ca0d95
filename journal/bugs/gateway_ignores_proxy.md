# Gateway calls ignored `HTTPS_PROXY`

**Found by** a model tester, who imitated a deployment in containers.

**How it showed.** A network that permits egress only through a proxy sent no payout.

**Cause.** The gateway client has its own connections, and always dialed the URL's host.

**Fix.** It follows the variables of `net/http`. An `https://` URL gets a tunnel. For an `http://` URL, an error status without the call's key is an unknown outcome, since the proxy may have made it.

**Test.** `proxy_test.go` in `internal/protocol/executor/httpgateway`.
