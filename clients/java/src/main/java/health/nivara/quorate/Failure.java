package health.nivara.quorate;

/** The end of one attempt. partition is empty unless a node has named it. */
record Failure(ErrorCode code, String detail, long retryAfterNanos, boolean isExcessLoad, String partition) {
  Failure(ErrorCode code, String detail) {
    this(code, detail, 0, false, "");
  }
}
