package health.nivara.quorate;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** Remembers what its calls have seen, so that its session reads never go backwards. Threads may share it. */
public final class Session {
  // A token is a version byte and then, for each position, three varints: the differences of partition and
  // epoch (zigzag) from the previous position, and the log index.
  private static final int TOKEN_VERSION = 1;
  private static final int MAX_TOKEN_BYTES = 80 << 10;
  private static final int MAX_EPOCHS_PER_PARTITION = 4;
  private static final Base64.Encoder BASE64 = Base64.getUrlEncoder().withoutPadding();

  private record Position(long partition, long epoch, long index) {}

  private final SortedMap<Long, TreeMap<Long, Long>> indexByEpochByPartition = new TreeMap<>();
  private volatile String token = "";

  public Session() {}

  /** Continues the session of another process. */
  public Session(String token) {
    mergeToken(token);
  }

  /** Returns the empty string for a new session. */
  public String getToken() {
    return token;
  }

  /** Advances the session past a token. Throws IllegalArgumentException if that is malformed. */
  public synchronized void mergeToken(String added) {
    if (added.isEmpty() || added.equals(token)) {
      return;
    }
    for (Position position : decodeToken(added)) {
      // A later epoch does not replace an earlier one: it may have lost that position, which only the partition can tell.
      var indexes = indexByEpochByPartition.computeIfAbsent(position.partition, key -> new TreeMap<>(Long::compareUnsigned));
      indexes.merge(position.epoch, position.index, Math::max);
      if (indexes.size() > MAX_EPOCHS_PER_PARTITION) {
        indexes.pollFirstEntry();
      }
    }
    token = encodeToken();
  }

  private String encodeToken() {
    var output = new ByteArrayOutputStream();
    output.write(TOKEN_VERSION);
    var previous = new Position(0, 0, 0);
    for (var partition : indexByEpochByPartition.entrySet()) {
      for (Map.Entry<Long, Long> epoch : partition.getValue().entrySet()) {
        long difference = epoch.getKey() - previous.epoch;
        writeVarint(output, partition.getKey() - previous.partition);
        writeVarint(output, difference << 1 ^ difference >> 63);
        writeVarint(output, epoch.getValue());
        previous = new Position(partition.getKey(), epoch.getKey(), epoch.getValue());
      }
    }
    return BASE64.encodeToString(output.toByteArray());
  }

  private static List<Position> decodeToken(String text) {
    ByteBuffer input = ByteBuffer.wrap(Base64.getUrlDecoder().decode(text));
    requireWellFormed(input.limit() <= MAX_TOKEN_BYTES && BASE64.encodeToString(input.array()).equals(text));
    requireWellFormed(readVarint(input) == TOKEN_VERSION);
    List<Position> positions = new ArrayList<>();
    for (long partition = 0, epoch = 0; input.hasRemaining(); ) {
      long partitionDifference = readVarint(input);
      long zigzag = readVarint(input);
      requireWellFormed(partitionDifference >= 0 && partitionDifference <= 0xFFFF - partition);
      partition += partitionDifference;
      epoch += zigzag >>> 1 ^ -(zigzag & 1);
      positions.add(new Position(partition, epoch, readVarint(input)));
    }
    return positions;
  }

  private static void writeVarint(ByteArrayOutputStream output, long number) {
    for (; number >>> 7 != 0; number >>>= 7) {
      output.write((int) number | 0x80);
    }
    output.write((int) number);
  }

  private static long readVarint(ByteBuffer input) {
    long number = 0;
    for (int shift = 0; ; shift += 7) {
      requireWellFormed(input.hasRemaining() && shift < Long.SIZE);
      byte next = input.get();
      number |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return number;
      }
    }
  }

  private static void requireWellFormed(boolean condition) {
    if (!condition) {
      throw new IllegalArgumentException("session token is malformed");
    }
  }
}
