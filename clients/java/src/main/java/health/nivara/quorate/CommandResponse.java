package health.nivara.quorate;

import com.fasterxml.jackson.databind.JsonNode;

/** The response to a committed command. A rejection has a receipt too. */
public final class CommandResponse extends QueryResponse {
  private final Receipt receipt;
  private final boolean isReplayed;

  CommandResponse(JsonNode document, boolean isReplayed) {
    super(document);
    this.receipt = Json.MAPPER.convertValue(document.required("receipt"), Receipt.class);
    this.isReplayed = isReplayed;
  }

  public Receipt getReceipt() {
    return receipt;
  }

  /** Reports whether an earlier attempt or call has executed the command. */
  public boolean isReplayed() {
    return isReplayed;
  }
}
