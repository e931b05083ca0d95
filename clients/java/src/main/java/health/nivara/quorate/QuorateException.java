package health.nivara.quorate;

import java.util.Optional;
import java.util.UUID;

/** The failure of a call, after its retries. */
public final class QuorateException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final ErrorCode code;
  private final UUID commandId;

  QuorateException(ErrorCode code, String detail, UUID commandId) {
    super(code + ": " + detail);
    this.code = code;
    this.commandId = commandId;
  }

  public ErrorCode getCode() {
    return code;
  }

  /** Returns the ID to retry with. It is empty for a read, or if none was generated. */
  public Optional<UUID> getCommandId() {
    return Optional.ofNullable(commandId);
  }
}
