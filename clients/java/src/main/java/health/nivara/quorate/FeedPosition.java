package health.nivara.quorate;

import java.util.Objects;

/** The position in a partition's change feed from which to read. */
public final class FeedPosition {
  /** Where the feed was last enabled. */
  public static final FeedPosition START = new FeedPosition("from=start");
  /** After every acknowledged command. */
  public static final FeedPosition END = new FeedPosition("from=end");

  final String parameter;

  private FeedPosition(String parameter) {
    this.parameter = parameter;
  }

  /** Continues after the cursor of a page, a record or an export. */
  public static FeedPosition fromCursor(String cursor) {
    return new FeedPosition("cursor=" + QuorateClient.escapeValue(Objects.requireNonNull(cursor, "cursor")));
  }
}
