// A query that scans a secondary index is an ordinary query.
import assert from "node:assert/strict";
import { join } from "node:path";
import { after, test } from "node:test";
import { Client } from "@nivara-health/quorate";
import { Cluster, repositoryDirectory } from "./cluster.js";

const cluster = await Cluster.startCluster("--module", join(repositoryDirectory, "internal/testmodules/tickets"));
after(() => cluster.stopCluster());
const client = new Client(cluster.config);

test("the pages of an index list the rows of all partitions in order", async () => {
  for (let priority = 0; priority < 7; priority++) {
    const desk_id = `desk${priority}`;
    await client.submit("tickets", "put_ticket", { desk_id, other_desk_id: desk_id, key: "k", ticket: { owner: "o", revision: 1, priority: -priority } });
  }
  const deskIDs: string[] = [];
  let cursor: string | undefined = "";
  while (cursor !== undefined) {
    const response = await client.query("tickets", "list_tickets", { owner: "o", index: "open", limit: 3, cursor });
    const page = response.result as { tickets: { desk_id: string }[]; cursor?: string };
    deskIDs.push(...page.tickets.map(({ desk_id }) => desk_id));
    cursor = page.cursor;
  }
  assert.deepEqual(deskIDs, [6, 5, 4, 3, 2, 1, 0].map((number) => `desk${number}`));
});
