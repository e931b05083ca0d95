package health.nivara.quorate.test;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import health.nivara.quorate.CommandIds;
import health.nivara.quorate.Config;
import health.nivara.quorate.QuorateClient;
import health.nivara.quorate.QuorateException;
import health.nivara.quorate.Request;
import health.nivara.quorate.Session;
import java.io.File;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** Runs the transcripts and vectors of clients/conformance. */
class ConformanceTest {
  private static final ObjectMapper MAPPER = new ObjectMapper();

  private final HttpClient control = HttpClient.newHttpClient();
  private final ExecutorService threads = Executors.newCachedThreadPool();

  @Test
  void followsTheTranscripts() throws Exception {
    Process mock = new ProcessBuilder("build/mocknode", "../conformance/transcripts").redirectError(ProcessBuilder.Redirect.INHERIT).start();
    try {
      JsonNode cases = MAPPER.readTree(mock.inputReader().readLine());
      List<String> violations = new ArrayList<>();
      // Hundreds of background threads would delay the other cases beyond their timeouts.
      for (boolean hasBackground : List.of(true, false)) {
        List<Future<String>> verdicts = new ArrayList<>();
        for (JsonNode scripted : cases) {
          if (scripted.get("background_ids").isEmpty() != hasBackground) {
            verdicts.add(threads.submit(() -> playTranscript(scripted)));
          }
        }
        for (Future<String> verdict : verdicts) {
          violations.add(verdict.get(2, TimeUnit.MINUTES));
        }
      }
      violations.removeIf(String::isEmpty);
      assertEquals(List.of(), violations);
    } finally {
      threads.shutdownNow();
      mock.destroy();
    }
  }

  private String playTranscript(JsonNode scripted) throws Exception {
    List<String> urls = List.of(MAPPER.treeToValue(scripted.get("urls"), String[].class));
    var client = new QuorateClient(new Config(urls, "token", scripted.get("certificate_authority").asText())
        .withTimeout(Duration.ofMillis(scripted.path("timeout_ms").asLong(30_000)))
        .withOverloadTimeout(Duration.ofMillis(scripted.path("overload_timeout_ms").asLong(1500))));
    List<Future<?>> background = new ArrayList<>();
    for (JsonNode id : scripted.get("background_ids")) {
      var command = new Request("claims", "submit", scripted.get("background_request").asText());
      background.add(threads.submit(() -> client.submit(command.withCommandId(UUID.fromString(id.asText())))));
    }
    postControl(scripted, "/ready", Map.of());
    Map<String, String> report = runCall(client, scripted);
    background.forEach(call -> call.cancel(true));
    String verdict = postControl(scripted, "/report", report);
    return verdict.isEmpty() ? "" : scripted.get("name").asText() + ": " + verdict;
  }

  private static Map<String, String> runCall(QuorateClient client, JsonNode scripted) {
    try {
      if (scripted.get("is_query").asBoolean()) {
        client.query(new Request("claims", "get", scripted.get("request").asText()));
        return Map.of();
      }
      var command = new Request("claims", "submit", scripted.get("request").asText());
      if (scripted.get("is_batch").asBoolean()) {
        command = command.withBatchPriority();
      }
      if (scripted.has("command_id")) {
        command = command.withCommandId(UUID.fromString(scripted.get("command_id").asText()));
      }
      return Map.of("command_id", client.submit(command).getReceipt().commandId().toString());
    } catch (QuorateException error) {
      String commandId = error.getCommandId().map(UUID::toString).orElse("");
      return Map.of("code", error.getCode().toString(), "message", error.getMessage(), "command_id", commandId);
    }
  }

  private String postControl(JsonNode scripted, String path, Map<String, String> body) throws Exception {
    var request = HttpRequest.newBuilder(URI.create(scripted.get("control_url").asText() + path))
        .POST(HttpRequest.BodyPublishers.ofByteArray(MAPPER.writeValueAsBytes(body)));
    return control.send(request.build(), HttpResponse.BodyHandlers.ofString()).body();
  }

  @Test
  void derivesTheIdsOfTheVectors() throws Exception {
    for (JsonNode vector : MAPPER.readTree(new File("../conformance/derived-ids.json"))) {
      String key = vector.get("key").asText();
      Instant time = OffsetDateTime.parse(vector.get("time").asText()).toInstant();
      if (vector.get("id").asText().isEmpty()) {
        assertThrows(IllegalArgumentException.class, () -> CommandIds.deriveId(key, time));
      } else {
        assertEquals(vector.get("id").asText(), CommandIds.deriveId(key, time).toString());
      }
    }
  }

  @Test
  void sessionKeepsTheGreatestIndexOfFourEpochs() {
    // After the version, each position is the difference of partition, the zigzag difference of epoch, and the index.
    var session = new Session(encodeToken(1, 0, 2, 9, 3, 0, 1));
    session.mergeToken(encodeToken(1, 0, 2, 5, 0, 2, 1, 3, 1, 7));
    assertEquals(encodeToken(1, 0, 2, 9, 0, 2, 1, 3, 1, 7), session.getToken());
    session.mergeToken(encodeToken(1, 0, 6, 3, 0, 2, 4, 0, 2, 5));
    assertEquals(encodeToken(1, 0, 4, 1, 0, 2, 3, 0, 2, 4, 0, 2, 5, 3, 7, 7), session.getToken());
    for (String token : List.of("?", "Ag", "AQ==", encodeToken(1, 0, 2), encodeToken(1, 0, 2, 128))) {
      assertThrows(IllegalArgumentException.class, () -> new Session(token));
    }
  }

  private static String encodeToken(int... numbers) {
    byte[] content = new byte[numbers.length];
    for (int index = 0; index < numbers.length; index++) {
      content[index] = (byte) numbers[index];
    }
    return Base64.getUrlEncoder().withoutPadding().encodeToString(content);
  }

  @Test
  void refusesUnusableSettings() {
    for (String url : List.of("http://node.invalid", "node.invalid:7100", "https://node.invalid/v1", "https://node.invalid:71000")) {
      assertThrows(IllegalArgumentException.class, () -> new QuorateClient(new Config(List.of(url), "token", null)));
    }
    assertThrows(IllegalArgumentException.class, () -> new Config(List.of("https://node.invalid"), "token\n", null));
    assertThrows(IllegalArgumentException.class, () -> new QuorateClient(new Config(List.of("https://node.invalid"), "token", "ca.pem")));
  }
}
