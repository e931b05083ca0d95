import { BinaryReader, BinaryWriter } from "@bufbuild/protobuf/wire";

const tokenVersion = 1;
const maxTokenBytes = 80 << 10;
const maxEpochsPerPartition = 4;

interface Position {
  partition: number;
  epoch: bigint;
  index: bigint;
}

/** Remembers what its calls have seen, so that its session reads never go backwards. Concurrent calls may share it. */
export class Session {
  #token = "";

  /** `token` continues a session of another process. */
  constructor(token = "") {
    this.mergeToken(token);
  }

  /** Returns the value of the Session-Token header; empty for a new session. */
  getToken(): string {
    return this.#token;
  }

  /** Advances the session past `token`. Throws a TypeError if it is malformed. */
  mergeToken(token: string): void {
    if (token === "" || token === this.#token) return;
    const sorted = [...decodeToken(this.#token), ...decodeToken(token)].sort((a, b) => compareEpochs(a, b) || Number(a.index - b.index));
    // A later epoch does not replace an earlier one: it may have lost that position, which only the partition can tell.
    const greatest = sorted.filter((position, index) => index + 1 === sorted.length || compareEpochs(position, sorted[index + 1]!) !== 0);
    this.#token = encodeToken(greatest.filter((position, index) => greatest[index + maxEpochsPerPartition]?.partition !== position.partition));
  }
}

function compareEpochs(a: Position, b: Position): number {
  return a.partition - b.partition || Number(a.epoch - b.epoch);
}

// A token is a version byte and then, for each position, three varints: the
// differences of partition and epoch (zigzag) from the previous one, and the index.
function encodeToken(positions: Position[]): string {
  const writer = new BinaryWriter().uint32(tokenVersion);
  let previous = { partition: 0, epoch: 0n };
  for (const position of positions) {
    writer.uint32(position.partition - previous.partition).sint64(BigInt.asIntN(64, position.epoch - previous.epoch)).uint64(position.index);
    previous = position;
  }
  return Buffer.from(writer.finish()).toString("base64url");
}

function decodeToken(token: string): Position[] {
  if (token === "") return [];
  const encoded = Buffer.from(token, "base64url");
  const positions: Position[] = [];
  try {
    if (encoded.length > maxTokenBytes || encoded[0] !== tokenVersion || encoded.toString("base64url") !== token) {
      throw new RangeError(`expected unpadded base64url of version ${tokenVersion}, with at most ${maxTokenBytes} bytes`);
    }
    const reader = new BinaryReader(encoded.subarray(1));
    let partition = 0;
    let epoch = 0n;
    while (reader.pos < reader.len) {
      partition += Number(reader.uint64());
      if (partition > 0xffff) throw new RangeError("partition exceeds 16 bits");
      epoch = BigInt.asUintN(64, epoch + BigInt(reader.sint64()));
      positions.push({ partition, epoch, index: BigInt(reader.uint64()) });
    }
  } catch (cause) {
    throw new TypeError("session token is malformed", { cause });
  }
  return positions;
}
