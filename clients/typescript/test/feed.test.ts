import assert from "node:assert/strict";
import { after, test } from "node:test";
import { Client, type ChangeRecord, type RowChange } from "@nivara-health/quorate";
import { Cluster, quorateBinary, runProgram } from "./cluster.js";
import { extremeValues, moduleDirectory } from "./fixture.js";

const cluster = await Cluster.startCluster("--module", moduleDirectory);
after(() => cluster.stopCluster());
const client = new Client(cluster.config);
const runFeedCommand = (name: string) => runProgram(quorateBinary, ["feed", name, "--cluster", cluster.filePath]);

test("the feed continues from an export, and refuses a cursor from before it was disabled", async () => {
  await assert.rejects(client.readChanges({ partition: 0, from: "start" }), { code: "not_found" });
  await client.submit("fixture", "add", { id: "r00/exported", amount: 2n ** 60n });
  await runFeedCommand("enable");
  const rows: RowChange[] = [];
  let cursor: string | undefined;
  for await (const page of client.exportRows(0, ["fixture_counter/counter"])) {
    rows.push(...page.rows);
    cursor = page.cursor;
  }
  assert.deepEqual(rows.map((row) => [row.entity_id, row.row]), [["r00/exported", { total: 2n ** 60n }]]);

  const added = await client.submit("fixture", "add", { id: "r00/exported", amount: 1 });
  const records: ChangeRecord[] = [];
  for await (const page of client.followChanges({ partition: 0, cursor, limit: 1 })) {
    records.push(...page.records.filter((record) => record.kind === "command"));
    if (records.length === 2) break;
    if (page.is_caught_up) await client.submit("fixture", "echo", { ...extremeValues, id: "r00/echo" });
  }
  assert.equal(records[0]?.leaf_index, added.receipt.leaf_index);
  assert.deepEqual(records[0]?.changes.map((change) => change.row), [{ total: 2n ** 60n + 1n }]);
  assert.deepEqual(records[1]?.result, { ...extremeValues, id: "r00/echo" });

  await runFeedCommand("disable");
  await runFeedCommand("enable");
  await assert.rejects(client.followChanges({ partition: 0, cursor }).next(), { code: "cursor_lost" });
});
