package health.nivara.quorate;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;

/** A part of an export. The last one has no nextPageToken, but treeSize, and cursor unless the feed is disabled. */
public record RowPage(List<JsonNode> rows, String nextPageToken, long treeSize, String cursor) {}
