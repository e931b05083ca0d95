package health.nivara.quorate;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;

/** A part of a partition's change feed. docs/reference/feed.md describes the records. */
public record ChangePage(List<JsonNode> records, String cursor, long nextLeafIndex, long remainingCount, boolean isCaughtUp) {}
