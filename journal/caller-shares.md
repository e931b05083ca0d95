# Shares of a node's budgets

**Problem.** A node's memory for HTTP requests and for streams had one budget each. One tenant, within all its own limits, [took](bugs/tenant_reserves_all_request_memory.md) [either](bugs/tenant_fills_stream_memory.md), and so blocked its own revocation.

| Option | Verdict |
|---|---|
| Charge only the bytes that arrive | Done, but not enough: a tenant can send them and withhold the last. |
| A fixed share | Not built. It must hold one request of 16 MiB, so 32 tenants would still take all. |
| An equal share for each active caller | Not built. Memory cannot be taken back, so a newcomer would find none free. |
| A multiple of what is free, as switches divide their buffers | Chosen. It needs no setting, and one comparison of atomic counters. |

A tenant may hold a third of what it leaves free: a quarter of the tenants' part, which holds the largest request, or 128 requests for the feed. Tenants that arrive in turn each take a quarter of the rest,
so about 25 are needed to leave less than 256 KiB of 384 MiB. Services and operators still have their parts then.
A service may hold four times what it leaves, since one often carries a cluster's whole load.

**What went wrong.** A stream ends only a quarter beyond its share, because refusals take memory too. That quarter would have reached the operators' reserve, so the others' shares are of four fifths of the budget.
It also let one service [take all of those](bugs/service_fills_stream_memory.md), so the bound is now twice the share. A share of a smaller limit [for responses](bugs/caller_share_blocks_large_responses.md) had the same fault.
A test expected a tenant's 77 MiB and saw 87: a stream that holds under 64 KiB may always take one more result.

**What remains.** Tokens with the role `admin` share the reserve, so a load with such a token can still use it up. [The partitions' queues](bugs/flood_delays_other_callers.md) got their shares later.
