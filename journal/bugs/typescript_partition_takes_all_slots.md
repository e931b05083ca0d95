# A partition that was down took all of the TypeScript client's slots

`typescript_partition_takes_all_slots`. **Found by** a model that read the code.

**How it showed.** Once `maxInFlight` calls retried at a partition without a leader, the client refused the calls of every other partition as `overloaded`.

**Cause.** All calls shared one limit, and the client cannot compute a request's partition.

**Fix.** A call moves to a second pool of the same size when a failure names its partition. Beyond its partition's share of a full pool, it ends with that failure.
Such a call now costs one attempt, and behind a load balancer it ends as `outcome_unknown` instead of `overloaded`.

**Test.** "a partition that is down leaves slots to the others, and to their retries" in `clients/typescript/test/retry.test.ts`.
