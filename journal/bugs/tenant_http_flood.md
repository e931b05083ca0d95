# A refused flood delayed the other tenants

`tenant_http_flood`. **Found by** a model reviewer, from reading the manual.

**How it showed.** 768 HTTP connections of one tenant raised the others' p99 from 3 ms to as much as 72 ms.

**Cause.** Each connection got a refusal every 300 ms, so their cost grew with the connections.

**Fix.** A tenant's refusals on a node are 10 ms apart, until each waits 1.4 s more. By calculation, 256 connections to a node then get 150 a second instead of 850. The latency was not measured again.

**Open.** A token without a tenant has no rate, since one service may send a cluster's whole load. It needs fair admission in each partition.

**Test.** `TestRefusalsOfOneTenantWaitForEachOther` in `internal/process/tenantlimit`.
