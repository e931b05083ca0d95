package health.nivara.quorate;

/** A handler's refusal of a request. It changes no state. */
public record Rejection(String code, String message) {}
