package health.nivara.quorate;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URLEncoder;
import java.net.http.HttpRequest;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/**
 * A client of one cluster. Share one per process; it keeps no JVM alive. Each call blocks its thread, so the callers' threads bound
 * the requests in flight. A failed or interrupted call throws {@link QuorateException}.
 */
public final class QuorateClient {
  private static final int MAX_REQUEST_BYTES = 1 << 20;
  private static final int MAX_FEED_WAIT_MILLIS = 1000;
  /** Follows a page that reaches the end of a feed, so that a busy partition's pages hold many records. */
  private static final long FEED_POLL_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

  private final NodeSet nodes;
  private final Map<String, RetryBudget> budgets = new ConcurrentHashMap<>();
  private volatile Config config;

  /** Connects on first use. */
  public QuorateClient(Config config) {
    this.config = config;
    this.nodes = new NodeSet(config);
  }

  /** Replaces the token of the calls that begin from now on. */
  public void setToken(String token) {
    config = config.withToken(token);
  }

  /** Returns a UUIDv7 from the cluster's clock. Store it before {@link #submit} to retry after a crash. */
  public UUID createCommandId() {
    return createCall(Call.Kind.READ, null).generateCommandId();
  }

  /** Runs a command exactly once, with retries. A handler's rejection is a response. */
  public CommandResponse submit(Request command) {
    Call call = createCall(Call.Kind.COMMAND, command.commandId()).setBatch(command.isBatch());
    String path = formatPath("commands", command.module(), command.handler());
    return call.sendUntilAnswered(path, buildHeaders(command), encodeBody(command), (document, headers) -> {
      var response = new CommandResponse(document, Call.hasFlag(headers, "Idempotent-Replayed"));
      if (response.getReceipt() == null || !call.getCommandId().equals(response.getReceipt().commandId())) {
        throw new IllegalArgumentException("the receipt names another command ID");
      }
      return advanceSession(command, response);
    });
  }

  /** Runs a query that sees every acknowledged command. */
  public QueryResponse query(Request query) {
    return runQuery(query, "strong");
  }

  /** Runs a query that sees at least what the request's session has seen. */
  public QueryResponse queryInSession(Request query) {
    return runQuery(query, "session");
  }

  /** Returns the receipt of a command on its home entity, such as "member:r05/M17", and runs nothing. */
  public Receipt findReceipt(UUID commandId, String home) {
    return fetchDocument(Call.Kind.READ, formatPath("receipts", commandId) + "?home=" + escapeValue(home), Receipt.class);
  }

  /** Returns the JSON proof of a receipt, for "quorate audit verify". The client does not verify it. */
  public String getProof(Receipt receipt) {
    String path = formatPath("partitions", receipt.partition(), "proofs", receipt.leafIndex()) + "?tree_size=" + receipt.treeSize();
    return fetchDocument(Call.Kind.READ, path, JsonNode.class).toString();
  }

  /** Returns the next page of a partition's change feed. Any tables, each "entity_type/table", limit it to their changes. */
  public ChangePage readChanges(int partition, FeedPosition position, List<String> tables) {
    return fetchChanges(partition, position, tables, 0);
  }

  /** Yields page after page of {@link #readChanges}, empty ones too, until a request fails after its retries. */
  public Iterable<ChangePage> followChanges(int partition, FeedPosition position, List<String> tables) {
    return iteratePages(() -> readChanges(partition, position, tables), page -> true, page -> {
      LockSupport.parkNanos(page.remainingCount() == 0 ? FEED_POLL_DELAY_NANOS : 0);
      return fetchChanges(partition, FeedPosition.fromCursor(page.cursor()), tables, MAX_FEED_WAIT_MILLIS);
    });
  }

  /** Yields the rows that tables have at one position. After {@link ErrorCode#CURSOR_LOST}, export again. */
  public Iterable<RowPage> exportRows(int partition, List<String> tables) {
    String path = formatPath("partitions", partition, "rows");
    return iteratePages(
        () -> fetchDocument(Call.Kind.PAGE, path + "?" + formatTables(tables), RowPage.class),
        page -> page.nextPageToken() != null,
        page -> fetchDocument(Call.Kind.PAGE, path + "?page_token=" + escapeValue(page.nextPageToken()), RowPage.class));
  }

  private Call createCall(Call.Kind kind, UUID commandId) {
    return new Call(config, nodes, budgets, kind, commandId);
  }

  private QueryResponse runQuery(Request query, String consistency) {
    String path = formatPath("queries", query.module(), query.handler()) + "?consistency=" + consistency;
    return createCall(Call.Kind.READ, null).setBatch(query.isBatch()).sendUntilAnswered(
        path, buildHeaders(query), encodeBody(query), (document, headers) -> advanceSession(query, new QueryResponse(document)));
  }

  private ChangePage fetchChanges(int partition, FeedPosition position, List<String> tables, int waitMillis) {
    String parameters = formatTables(tables) + position.parameter + "&wait_ms=" + waitMillis;
    return fetchDocument(Call.Kind.PAGE, formatPath("partitions", partition, "feed") + "?" + parameters, ChangePage.class);
  }

  private <T> T fetchDocument(Call.Kind kind, String path, Class<T> type) {
    return createCall(kind, null).sendUntilAnswered(
        path, HttpRequest.newBuilder(), null, (document, headers) -> Json.MAPPER.convertValue(document, type));
  }

  private static <T> Iterable<T> iteratePages(Supplier<T> fetchFirst, Predicate<T> hasSuccessor, UnaryOperator<T> fetchSuccessor) {
    return () -> new Iterator<>() {
      private T page;

      @Override
      public boolean hasNext() {
        return page == null || hasSuccessor.test(page);
      }

      @Override
      public T next() {
        if (!hasNext()) {
          throw new NoSuchElementException();
        }
        page = page == null ? fetchFirst.get() : fetchSuccessor.apply(page);
        return page;
      }
    };
  }

  private static <T extends QueryResponse> T advanceSession(Request request, T response) {
    if (request.session() != null) {
      request.session().mergeToken(response.getDocument().get("session_token").textValue());
    }
    return response;
  }

  private static HttpRequest.Builder buildHeaders(Request request) {
    HttpRequest.Builder builder = HttpRequest.newBuilder().header("Content-Type", "application/json");
    if (request.session() != null && !request.session().getToken().isEmpty()) {
      builder.header("Session-Token", request.session().getToken());
    }
    if (request.isBatch()) {
      builder.header("Quorate-Priority", "batch");
    }
    if (request.traceparent() != null && request.traceparent().matches("[!-~]{1,512}")) {
      builder.header("traceparent", request.traceparent());
    }
    return builder;
  }

  private static byte[] encodeBody(Request request) {
    String text;
    try {
      text = request.body() instanceof String given ? given : Json.MAPPER.writeValueAsString(request.body());
    } catch (IOException error) {
      throw new IllegalArgumentException("body has no JSON form", error);
    }
    // getBytes would replace a lone surrogate with a question mark.
    if (text.isEmpty() || !StandardCharsets.UTF_8.newEncoder().canEncode(text)) {
      throw new QuorateException(ErrorCode.INVALID_REQUEST, "body is empty or has a lone surrogate", request.commandId());
    }
    byte[] body = text.getBytes(StandardCharsets.UTF_8);
    if (body.length > MAX_REQUEST_BYTES) {
      String detail = "body has " + body.length + " bytes, expected at most " + MAX_REQUEST_BYTES;
      throw new QuorateException(ErrorCode.TOO_LARGE, detail, request.commandId());
    }
    return body;
  }

  private static String formatPath(Object... segments) {
    return Arrays.stream(segments).map(segment -> escapeValue(segment.toString())).collect(Collectors.joining("/", "/v1/", ""));
  }

  private static String formatTables(List<String> tables) {
    return tables.stream().map(table -> "table=" + escapeValue(table) + "&").collect(Collectors.joining());
  }

  static String escapeValue(String value) {
    return URLEncoder.encode(value, StandardCharsets.UTF_8).replace("+", "%20");
  }
}
