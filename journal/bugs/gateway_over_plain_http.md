# A gateway could be called without TLS on any host

`gateway_over_plain_http`. **Found by** a model reviewer, from reading the manual.

**How it showed.** A URL with `http://` was accepted, so payouts and credentials travelled in the clear.

**Cause.** Only the form of a URL was checked.

**Fix.** `cluster create` and the node refuse it except on loopback. `allow_plain_http` remains for the stub on another machine, and for an adapter on an encrypted network, whose key scope a new URL would change. A backup with such a URL still opens.

**Test.** `TestUnencryptedOrIncompleteURLIsRefused` in `httpgateway`, and `TestNewClusterRefusesAnUnencryptedGateway` in `e2e`.
