package health.nivara.quorate;

import java.util.Objects;
import java.util.UUID;

/** A command or query. Begin with the constructor of three arguments; the other components are optional. */
public record Request(
    String module, String handler, Object body, UUID commandId, Session session, boolean isBatch, String traceparent) {
  /** Checks the required components, and the version of commandId. */
  public Request {
    Objects.requireNonNull(module, "module");
    Objects.requireNonNull(handler, "handler");
    Objects.requireNonNull(body, "body");
    if (commandId != null && (commandId.version() != 7 || commandId.variant() != 2)) {
      throw new IllegalArgumentException("commandId is not a UUIDv7");
    }
  }

  /** Takes as body JSON text, or a record, bean or map. The names of properties are sent in snake case. */
  public Request(String module, String handler, Object body) {
    this(module, handler, body, null, null, false, null);
  }

  /** Returns a copy whose every retry keeps id. By default, the client generates an ID, and renews it while that is safe. */
  public Request withCommandId(UUID id) {
    return new Request(module, handler, body, Objects.requireNonNull(id, "id"), session, isBatch, traceparent);
  }

  /** Returns a copy that advances a session. */
  public Request withSession(Session advanced) {
    return new Request(module, handler, body, commandId, advanced, isBatch, traceparent);
  }

  /** Returns a copy that yields to other work under overload, and waits for capacity until the call's timeout. */
  public Request withBatchPriority() {
    return new Request(module, handler, body, commandId, session, true, traceparent);
  }

  /** Returns a copy that continues a W3C trace. A malformed header is ignored. */
  public Request withTraceparent(String header) {
    return new Request(module, handler, body, commandId, session, isBatch, header);
  }
}
