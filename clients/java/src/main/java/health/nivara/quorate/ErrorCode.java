package health.nivara.quorate;

import java.util.Locale;

/** A code of the HTTP API. Except with {@link #OUTCOME_UNKNOWN} and {@link #TOO_OLD}, the call executed nothing. */
public enum ErrorCode {
  INVALID_REQUEST, NOT_FOUND, TOO_LARGE, UNAUTHENTICATED, FORBIDDEN, SESSION_LOST, CURSOR_LOST, TOO_OLD, ID_CONFLICT,
  CLOCK_SKEW, OVERLOADED, UNAVAILABLE, OUTCOME_UNKNOWN,
  /** From the client itself: no node has a trusted certificate and the scheme of its URL. */
  INVALID_CONFIG;

  /** Reports whether the same request, with the same ID, may succeed later. */
  public boolean isRetryable() {
    return this == CLOCK_SKEW || this == OVERLOADED || this == UNAVAILABLE || this == OUTCOME_UNKNOWN;
  }

  /** Returns the code as the HTTP API spells it. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
