# A slow cold start ended the commands that had waited for it

`waiting_port_ends_new_commands`. **Found by** a model tester, who read the clients' retry rules against the port of a waiting start. No release opens that port during a cold start.

**How it showed.** Ten commands of the Python client began while all nodes were down. The cold start then waited 3 s for its archive. All ten ended as `too_old`,
which does not say whether a command ran. With a prompt archive, all ten succeeded.

**Cause.** A start that takes over 1 s opens its port, and refuses commands as `unavailable`. That refusal lacked `Quorate-Direct`, so a client of the HTTP API had to
assume that a load balancer had delivered the command elsewhere too. It kept the ID, which the fence then refused. The Go client sends nothing before a stream's first batch.

**Fix.** Both handlers of the port set the header by one rule, `markDirectResponse`.

**Test.** `TestStartThatCannotReadTheArchiveIsLiveAndNamesTheCause`.
