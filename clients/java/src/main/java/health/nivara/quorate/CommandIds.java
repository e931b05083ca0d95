package health.nivara.quorate;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Instant;
import java.util.UUID;

/** Builds command IDs, which are UUIDs of version 7. */
public final class CommandIds {
  private static final Instant TIME_LIMIT = Instant.parse("+10000-01-01T00:00:00Z");

  private CommandIds() {}

  /**
   * Returns the ID that every client derives from a business key and its time, so that a resend gets the first receipt.
   * The client never renews such an ID.
   *
   * @param key unique to one command
   * @param creationTime must come with the request, never from a clock
   */
  public static UUID deriveId(String key, Instant creationTime) {
    if (key.isEmpty() || !StandardCharsets.UTF_8.newEncoder().canEncode(key)) {
      throw new IllegalArgumentException("key is empty or has a lone surrogate");
    }
    if (creationTime.isBefore(Instant.EPOCH) || !creationTime.isBefore(TIME_LIMIT)) {
      throw new IllegalArgumentException("creationTime is outside the years 1970 to 9999");
    }
    try {
      MessageDigest digest = MessageDigest.getInstance("SHA-256");
      digest.update("quorate command id v1\0".getBytes(StandardCharsets.UTF_8));
      digest.update(ByteBuffer.allocate(8).putLong(creationTime.toEpochMilli()).array(), 2, 6);
      ByteBuffer suffix = ByteBuffer.wrap(digest.digest(key.getBytes(StandardCharsets.UTF_8)));
      return buildId(creationTime.toEpochMilli(), suffix.getShort(), suffix.getLong());
    } catch (NoSuchAlgorithmException error) {
      throw new AssertionError("every Java platform has SHA-256", error);
    }
  }

  static UUID generateId(long unixMillis) {
    UUID random = UUID.randomUUID();
    return buildId(unixMillis, random.getMostSignificantBits(), random.getLeastSignificantBits());
  }

  static long getUnixMillis(UUID id) {
    return id.getMostSignificantBits() >>> 16;
  }

  private static UUID buildId(long unixMillis, long highBits, long lowBits) {
    return new UUID(unixMillis << 16 | 0x7000 | highBits & 0x0FFF, lowBits & -1L >>> 2 | Long.MIN_VALUE);
  }
}
