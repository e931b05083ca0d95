import assert from "node:assert/strict";
import { mkdtemp, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test, type TestContext } from "node:test";
import { loadClusterFile } from "@nivara-health/quorate";

const nodes = '"nodes": [{"url": "http://127.0.0.1:1"}]';

async function loadContent(context: TestContext, content: string | Buffer) {
  const directory = await mkdtemp(join(tmpdir(), "quorate-cluster-file-"));
  context.after(() => rm(directory, { recursive: true }));
  await writeFile(join(directory, "cluster.json"), content);
  return loadClusterFile(join(directory, "cluster.json"));
}

test("a cluster file may have a byte-order mark, CRLF and blank lines", async (context) => {
  assert.deepEqual(await loadContent(context, `\uFEFF{\r\n\r\n"format_version": 1, "token": "secret",\r\n${nodes}}\r\n`), {
    urls: ["http://127.0.0.1:1"], token: "secret", certificateAuthority: undefined, trustRoot: undefined,
  });
});

test("a cluster file with more than one reading is refused, without quoting a value", async (context) => {
  const valid = `"token": "secret", ${nodes}`;
  const cases: [string | Buffer, RegExp][] = [
    [`{${valid},\n"token": "secret"}`, /line 2: the key "token" repeats one on line 1/],
    [`{${valid},\n"Token": "secret"}`, /line 2: the key "Token" repeats one on line 1/],
    [`{${valid}, "trustroot": "secret"}`, /unknown field "trustroot"/],
    [`{${valid}, "__proto__": {}}`, /unknown field "__proto__"/],
    [`{${valid},\n\n"trust_root": null}`, /line 3: trust_root is null/],
    [`{${valid}, "certificate_authority": ["secret"]}`, /certificate_authority is invalid, expected a string/],
    [`{${valid}, "format_version": 2}`, /format_version is 2, expected 1/],
    [`{${valid}, "format_version": 1.0}`, /format_version is invalid, expected an integer/],
    [`{"token": "secret\\ud800", ${nodes}}`, /token is invalid/],
    ['{"token": "secret", "nodes": [{"url": 7}]}', /nodes\[0\]\.url is invalid/],
    ['{"token": "secret", "nodes": [{"id": "n1"}]}', /nodes\[0\]\.url is empty/],
    ['{"token": "secret", "nodes": []}', /"nodes" are required/],
    [`{${valid}} {}`, /line 1: not valid JSON/],
    [`{${valid},}`, /not valid JSON/],
    [`{${valid}} // secret`, /not valid JSON/],
    ["[]", /the document is invalid, expected an object/],
    ["", /the file is empty/],
    [Buffer.from(`{"token": "secret\xff", ${nodes}}`, "latin1"), /not valid for encoding utf-8/],
    [" ".repeat((16 << 20) + 1), /more than 16777216 bytes/],
  ];
  for (const [content, message] of cases) {
    await assert.rejects(loadContent(context, content), (error: Error) => {
      assert.match(error.message, message);
      return !error.message.includes("secret");
    });
  }
});
