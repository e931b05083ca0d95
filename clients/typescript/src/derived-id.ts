import { createHash } from "node:crypto";

/**
 * Returns the UUIDv7 that every client derives from a business key and its time, so that a resent request gets its first receipt.
 * `key` must be unique to one command, and `creationTime` must come with the request, never from a clock. The client never renews such an ID.
 */
export function deriveCommandId(key: string, creationTime: Date): string {
  if (key === "" || /\p{Surrogate}/u.test(key)) throw new TypeError("key is empty or has a lone surrogate");
  const year = creationTime.getUTCFullYear();
  if (!(year >= 1970 && year <= 9999)) throw new RangeError(`creationTime has the year ${year}, expected 1970 to 9999`);
  const id = Buffer.alloc(16);
  id.writeUIntBE(creationTime.getTime(), 0, 6);
  createHash("sha256").update("quorate command id v1\0").update(id.subarray(0, 6)).update(key).digest().copy(id, 6);
  id[6] = (id[6]! & 0x0f) | 0x70;
  id[8] = (id[8]! & 0x3f) | 0x80;
  return id.toString("hex").replace(/(.{8})(.{4})(.{4})(.{4})/, "$1-$2-$3-$4-");
}
