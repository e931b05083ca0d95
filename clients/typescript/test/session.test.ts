import assert from "node:assert/strict";
import { test } from "node:test";
import { BinaryWriter } from "@bufbuild/protobuf/wire";
import { Session } from "@nivara-health/quorate";

/** Returns a token with 4 epochs of each of 1,024 partitions, all at packedIndex. */
function encodeLargestToken(packedIndex: bigint): string {
  const writer = new BinaryWriter().uint32(1);
  for (let index = 0; index < 4096; index++) {
    const isNextPartition = index > 0 && index % 4 === 0;
    writer.uint32(isNextPartition ? 1 : 0).sint64((isNextPartition ? -3n : 1n) << 50n).uint64(packedIndex);
  }
  return Buffer.from(writer.finish()).toString("base64url");
}

test("a session merges the largest tokens, whose packed indexes exceed 53 bits", () => {
  const [earlier, later] = [encodeLargestToken(1n << 63n), encodeLargestToken((1n << 63n) + 1n)];
  const session = new Session(earlier);
  for (const token of [later, earlier]) {
    session.mergeToken(token);
    assert.equal(session.getToken(), later);
  }
});

test("a session keeps its latest time to the nanosecond, also past a token without one", () => {
  const encodeToken = (index: number, unixNanos?: bigint): string => {
    const writer = new BinaryWriter().uint32(1).uint32(5).sint64(7).uint64(index);
    if (unixNanos !== undefined) writer.uint32(0xfffe - 5).sint64(-7).uint64(unixNanos);
    return Buffer.from(writer.finish()).toString("base64url");
  };
  const unixNanos = 1_798_761_600_000_000_001n;
  const session = new Session(encodeToken(1, unixNanos));
  session.mergeToken(encodeToken(2, unixNanos - 1n));
  session.mergeToken(encodeToken(3));
  assert.equal(session.getToken(), encodeToken(3, unixNanos));
});
