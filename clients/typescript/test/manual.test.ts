// Installs the packed client into an empty project, and runs the examples of docs/reference/typescript-client.md there.
import assert from "node:assert/strict";
import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";
import { Cluster, packageDirectory, repositoryDirectory, runProgram } from "./cluster.js";

test("the manual's examples compile, and print what their comments say", async (context) => {
  const cluster = await Cluster.startCluster("--partitions", "8");
  context.after(() => cluster.stopCluster());
  const options = { cwd: cluster.directory };
  const manual = await readFile(join(repositoryDirectory, "docs/reference/typescript-client.md"), "utf8");
  const program = [...manual.matchAll(/^```ts\n(.*?)^```/gms)].map((match) => match[1]).join("\n");
  const expectedLines = [...program.matchAll(/console\.log\(.*\); \/\/ (.*)/g)].map((match) => match[1]);
  await writeFile(join(cluster.directory, "main.mts"), program);
  await writeFile(join(cluster.directory, "package.json"), "{}");

  const archive = (await runProgram("npm", ["pack", "--silent", packageDirectory], options)).stdout.trim();
  await runProgram("npm", ["install", "--prefer-offline", `./${archive}`, "@types/node@20"], options);
  await runProgram(join(packageDirectory, "node_modules/.bin/tsc"), "--strict --module nodenext --target es2023 --types node main.mts".split(" "), options);
  const { stdout } = await runProgram(process.execPath, ["main.mjs"], options);
  assert.deepEqual(stdout.trimEnd().split("\n"), expectedLines);
});

test("the lock file names no registry", async () => {
  assert.doesNotMatch(await readFile(join(packageDirectory, "package-lock.json"), "utf8"), /"resolved"/);
});
