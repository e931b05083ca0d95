package health.nivara.quorate;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpHeaders;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.HashSet;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BiFunction;

/** One command or read with its retries, on its caller's thread. The transcripts of clients/conformance state the rules. */
final class Call {
  private static final long INITIAL_BACKOFF_NANOS = 10_000_000;
  private static final long MAX_BACKOFF_NANOS = 500_000_000;
  /** The time within which a node answers. */
  private static final long MAX_ANSWER_MARGIN_NANOS = 2_000_000_000;
  /**
   * A partition refuses all commands until its clock passes the fence of a cold start, so an ID that is still ahead on
   * arrival is past the fence. With the permitted clock skew of 250 ms, it is within the permitted lead of 1 s.
   */
  private static final long COMMAND_ID_LEAD_MILLIS = 500;
  private static final long MIN_COMMAND_ID_LEAD_MILLIS = 250;

  /** A page is exempt from the overload timeout, since every reader that is behind exceeds its tenant's rate. */
  enum Kind { COMMAND, READ, PAGE }

  private final Config config;
  private final NodeSet nodes;
  private final Map<String, RetryBudget> budgets;
  private final Kind kind;
  private final boolean isIdGenerated;
  private final long startTime = System.nanoTime();
  private final Set<Node> attemptedNodes = new HashSet<>();
  private UUID commandId;
  private Failure lastFailure = new Failure(ErrorCode.UNAVAILABLE, "the request was not sent");
  private int failureCount;
  private boolean mayHaveExecuted;
  /** Counts from startTime. It has no limit after any failure but excess load, so that an outage only delays the call. */
  private long overloadDeadline = Long.MAX_VALUE;
  private RetryBudget budget;
  private boolean isBatch;

  Call(Config config, NodeSet nodes, Map<String, RetryBudget> budgets, Kind kind, UUID commandId) {
    this.config = config;
    this.nodes = nodes;
    this.budgets = budgets;
    this.kind = kind;
    this.commandId = commandId;
    this.isIdGenerated = kind == Kind.COMMAND && commandId == null;
  }

  /** Exempts a batch request from the overload timeout: its wait is its back-pressure. */
  Call setBatch(boolean hasBatchPriority) {
    isBatch = hasBatchPriority;
    return this;
  }

  UUID getCommandId() {
    return commandId;
  }

  UUID generateCommandId() {
    synchronizeClock();
    return stampCommandId();
  }

  /** Retries until a response of status 200 passes decode, which throws IllegalArgumentException otherwise. */
  <T> T sendUntilAnswered(String path, HttpRequest.Builder request, byte[] body, BiFunction<JsonNode, HttpHeaders, T> decode) {
    if (kind == Kind.COMMAND) {
      // Also for the caller's ID: a wrong scheme then fails a probe, and not a command whose body is being written.
      synchronizeClock();
      commandId = isIdGenerated ? stampCommandId() : commandId;
    }
    while (true) {
      Node node = nodes.selectNode(attemptedNodes);
      if (!attemptedNodes.add(node)) {
        attemptedNodes.retainAll(Set.of(node));
      }
      request.uri(URI.create(node.url + path)).setHeader("Authorization", "Bearer " + config.token());
      if (kind == Kind.COMMAND) {
        request.setHeader("Quorate-Renewable-ID", String.valueOf(renewStaleId()));
        request.setHeader("Idempotency-Key", commandId.toString()).setHeader("Quorate-Node-URL", node.url);
      }
      Optional<T> value = runAttempt(node, request, new Exchange(body), decode);
      if (value.isPresent()) {
        Optional.ofNullable(budget).ifPresent(RetryBudget::recordSuccess);
        return value.get();
      }
      waitForRetry();
    }
  }

  /** Sets lastFailure unless it returns a value. */
  private <T> Optional<T> runAttempt(Node node, HttpRequest.Builder request, Exchange exchange, BiFunction<JsonNode, HttpHeaders, T> decode) {
    HttpResponse<Void> response;
    try {
      long timeoutNanos = Math.min(config.attemptTimeout().toNanos(), config.timeout().toNanos() - getElapsedNanos());
      response = exchange.sendRequest(nodes.httpClient, request, timeoutNanos, kind == Kind.PAGE);
    } catch (IOException error) {
      return recordFailure(new Failure(exchange.revokeBody() ? ErrorCode.OUTCOME_UNKNOWN : ErrorCode.UNAVAILABLE, node.recordError(error)));
    } catch (InterruptedException error) {
      recordFailure(new Failure(exchange.revokeBody() ? ErrorCode.OUTCOME_UNKNOWN : ErrorCode.UNAVAILABLE, node.url + ": no response"));
      throw createInterruption();
    }
    String misconfiguration = node.recordResponse(response);
    if (misconfiguration != null) {
      return recordFailure(new Failure(ErrorCode.UNAVAILABLE, misconfiguration));
    }
    Failure failure;
    try {
      JsonNode document = Json.MAPPER.readTree(exchange.getResponseBody());
      if (response.statusCode() == 200 && document.isObject()) {
        return Optional.of(decode.apply(document, response.headers()));
      }
      failure = parseProblem(document, response);
    } catch (IOException | IllegalArgumentException error) {
      // The parser's message may quote the body. A proxy's status does not show whether the node has executed the request.
      failure = new Failure(ErrorCode.OUTCOME_UNKNOWN, node.url + ": malformed response with status " + response.statusCode());
    }
    // A refusal describes one delivery, and a load balancer may have made an earlier one to another node.
    // A token can expire or be revoked between the two.
    ErrorCode code = failure.code();
    boolean isTransient = code.isRetryable() || code == ErrorCode.UNAUTHENTICATED || code == ErrorCode.FORBIDDEN;
    mayHaveExecuted |= kind == Kind.COMMAND && isTransient && !hasFlag(response.headers(), "Quorate-Direct");
    if (code == ErrorCode.UNAVAILABLE || code == ErrorCode.OUTCOME_UNKNOWN) {
      node.isReady = false;
    }
    return recordFailure(failure);
  }

  private void synchronizeClock() {
    while (!nodes.isClockFresh()) {
      Optional<String> reason;
      try {
        reason = nodes.synchronizeClock().get(getRemainingWaitNanos(), TimeUnit.NANOSECONDS);
      } catch (TimeoutException | ExecutionException error) {
        throw createException(" (no node gave its time before the timeout)");
      } catch (InterruptedException error) {
        throw createInterruption();
      }
      if (reason.isPresent()) {
        recordFailure(new Failure(ErrorCode.UNAVAILABLE, "no node gave its time: " + reason.get()));
        waitForRetry();
      }
    }
  }

  private UUID stampCommandId() {
    return CommandIds.generateId(nodes.getUnixMillis() + COMMAND_ID_LEAD_MILLIS);
  }

  /** Returns whether the ID is renewable. A cold start makes earlier IDs too_old, so a refused command takes a new one. */
  private boolean renewStaleId() {
    if (!isIdGenerated || mayHaveExecuted) {
      return false;
    }
    // After clock_skew the leader's clock is behind, and must catch up with one ID.
    long leadMillis = CommandIds.getUnixMillis(commandId) - nodes.getUnixMillis();
    if (leadMillis < MIN_COMMAND_ID_LEAD_MILLIS && lastFailure.code() != ErrorCode.CLOCK_SKEW) {
      commandId = stampCommandId();
    }
    return true;
  }

  private <T> Optional<T> recordFailure(Failure failure) {
    mayHaveExecuted |= kind == Kind.COMMAND && failure.code() == ErrorCode.OUTCOME_UNKNOWN;
    lastFailure = failure;
    if (!mayHaveExecuted && nodes.areAllMisconfiguredSince(startTime)) {
      lastFailure = new Failure(ErrorCode.INVALID_CONFIG, "nothing was executed; check urls and certificateAuthority: " + failure.detail());
    }
    if (!failure.isExcessLoad() || mayHaveExecuted || kind == Kind.PAGE || isBatch) {
      overloadDeadline = Long.MAX_VALUE;
    } else if (failureCount == 0) {
      overloadDeadline = getElapsedNanos() + config.overloadTimeout().toNanos();
    }
    failureCount++;
    return Optional.empty();
  }

  /** Returns when the next attempt is due, or throws if there is none. */
  private void waitForRetry() {
    if (!lastFailure.code().isRetryable()) {
      throw createException("");
    }
    long backoff = Math.min(INITIAL_BACKOFF_NANOS << Math.min(failureCount - 1, 10), MAX_BACKOFF_NANOS);
    ThreadLocalRandom random = ThreadLocalRandom.current();
    long delay = (long) (lastFailure.retryAfterNanos() * random.nextDouble(1, 1.25) + backoff * random.nextDouble(0.5, 1));
    budget = budgets.computeIfAbsent(lastFailure.code() + "/" + lastFailure.partition(), key -> new RetryBudget());
    try {
      if (delay < getRemainingWaitNanos()) {
        TimeUnit.NANOSECONDS.sleep(delay);
        if (budget.tryAcquireRetry(getRemainingWaitNanos())) {
          return;
        }
      }
    } catch (InterruptedException error) {
      throw createInterruption();
    }
    throw createException(" (no time remains for a retry)");
  }

  /** A command that never ran ends early: a timeout during a retry would make its outcome unknown. */
  private long getRemainingWaitNanos() {
    long timeout = config.timeout().toNanos();
    long margin = kind == Kind.COMMAND && !mayHaveExecuted ? Math.min(timeout / 4, MAX_ANSWER_MARGIN_NANOS) : 0;
    return Math.min(timeout - margin, overloadDeadline) - getElapsedNanos();
  }

  private long getElapsedNanos() {
    return System.nanoTime() - startTime;
  }

  private QuorateException createInterruption() {
    Thread.currentThread().interrupt();
    return createException(" (the thread was interrupted)");
  }

  /** Never reports a command as not executed if any attempt may have been. */
  private QuorateException createException(String suffix) {
    ErrorCode code = lastFailure.code();
    String detail = lastFailure.detail() + suffix;
    if (kind != Kind.COMMAND && code == ErrorCode.OUTCOME_UNKNOWN) {
      code = ErrorCode.UNAVAILABLE;
    } else if (mayHaveExecuted && code != ErrorCode.OUTCOME_UNKNOWN && code != ErrorCode.TOO_OLD && code != ErrorCode.ID_CONFLICT) {
      detail = "an attempt may have been executed; last failure: " + code + ": " + detail;
      code = ErrorCode.OUTCOME_UNKNOWN;
    }
    return new QuorateException(code, detail, commandId);
  }

  private static Failure parseProblem(JsonNode problem, HttpResponse<?> response) {
    if (problem.path("status").intValue() != response.statusCode()) {
      throw new IllegalArgumentException("the problem document has another status than its response");
    }
    ErrorCode code = ErrorCode.valueOf(problem.path("code").asText().toUpperCase(Locale.ROOT));
    HttpHeaders headers = response.headers();
    long retryAfterSeconds = headers.firstValue("Retry-After").filter(text -> text.matches("\\d{1,9}")).map(Long::valueOf).orElse(0L);
    return new Failure(code, problem.path("detail").asText(), TimeUnit.SECONDS.toNanos(retryAfterSeconds),
        code == ErrorCode.OVERLOADED && hasFlag(headers, "Quorate-Excess-Load"), headers.firstValue("Quorate-Partition").orElse(""));
  }

  static boolean hasFlag(HttpHeaders headers, String name) {
    return headers.allValues(name).contains("true");
  }
}
