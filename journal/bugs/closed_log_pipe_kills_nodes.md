# A node died when its log reader had gone

**Found by:** An independent model tester (`contracts/closed_log_pipe_kills_nodes`).

**How it showed:** After the reader of standard error had exited, one failover killed the four remaining nodes with SIGPIPE, which systemd counts as a
clean exit.

**Cause:** Go ends a process that writes to a broken standard error unless it is notified of SIGPIPE. `dev`, `demo`, `check` and `bench` asked for
that, and `node` did not.

**Fix:** `node` catches the signal too. The lines are lost, and the node serves on.

**Test:** `TestNodeServesWithoutALogReader/closed` in `e2e`.
