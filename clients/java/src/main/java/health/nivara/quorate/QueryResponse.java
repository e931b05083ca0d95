package health.nivara.quorate;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Optional;

/** What a handler has returned: a result or a rejection. */
public sealed class QueryResponse permits CommandResponse {
  private final JsonNode document;

  QueryResponse(JsonNode document) {
    boolean hasResult = document.path("result").isObject() || document.has("result_error");
    if (hasResult == document.path("rejection").isObject() || !document.path("session_token").isTextual()) {
      throw new IllegalArgumentException("expected session_token, and either result or rejection");
    }
    this.document = document;
  }

  /** Returns the response as the node has sent it. */
  public JsonNode getDocument() {
    return document;
  }

  public Optional<Rejection> getRejection() {
    return Optional.ofNullable(Json.MAPPER.convertValue(document.get("rejection"), Rejection.class));
  }

  /**
   * Returns the handler's value as a record, a bean or a {@link JsonNode}.
   *
   * @throws IllegalStateException after a rejection, or if JSON cannot hold the value
   */
  public <T> T getResult(Class<T> type) {
    if (!document.has("result")) {
      throw new IllegalStateException(getRejection().map(rejection -> "the handler has rejected the request as " + rejection.code())
          .orElse(document.path("result_error").asText()));
    }
    return Json.MAPPER.convertValue(document.get("result"), type);
  }
}
