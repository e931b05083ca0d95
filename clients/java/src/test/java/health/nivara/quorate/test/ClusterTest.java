package health.nivara.quorate.test;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import health.nivara.quorate.ChangePage;
import health.nivara.quorate.CommandResponse;
import health.nivara.quorate.Config;
import health.nivara.quorate.ErrorCode;
import health.nivara.quorate.FeedPosition;
import health.nivara.quorate.QuorateClient;
import health.nivara.quorate.QuorateException;
import health.nivara.quorate.Receipt;
import health.nivara.quorate.Request;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Tests on a "quorate dev" cluster of three nodes with TLS and the claims module. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@Timeout(300)
class ClusterTest {
  private static final String BINARY = Path.of("build/quorate").toAbsolutePath().toString();
  private static final ObjectMapper MAPPER = new ObjectMapper();

  @TempDir static Path directory;
  private static Process cluster;
  private static Config config;
  private static QuorateClient client;

  @BeforeAll
  @Timeout(300)
  static void startCluster() throws Exception {
    String basePort = String.valueOf(findFreePorts(4) + 1);
    cluster = new ProcessBuilder(BINARY, "dev", "--data-dir", "D", "--tls", "--nodes", "3", "--partitions", "2", "--base-port", basePort)
        .directory(directory.toFile()).redirectOutput(ProcessBuilder.Redirect.DISCARD).redirectError(ProcessBuilder.Redirect.INHERIT).start();
    while (!Files.exists(directory.resolve("D/cluster.json"))) {
      assertTrue(cluster.isAlive(), "quorate dev has exited");
      Thread.sleep(50);
    }
    runProgram(BINARY, "feed", "enable", "--cluster", "D/cluster.json");
    // The tests' load is bounded, but can exceed the capacity of a busy machine.
    Duration limit = Duration.ofMinutes(2);
    config = Config.loadClusterFile(directory.resolve("D/cluster.json")).withTimeout(limit).withOverloadTimeout(limit);
    client = new QuorateClient(config);
  }

  @AfterAll
  static void stopCluster() throws InterruptedException {
    cluster.destroy();
    cluster.waitFor();
  }

  /** Returns the first of portCount free ports, below the ephemeral range and those of the other tests. */
  private static int findFreePorts(int portCount) {
    return ThreadLocalRandom.current().ints(5210, 5390)
        .filter(first -> IntStream.range(first, first + portCount).allMatch(ClusterTest::isPortFree)).findFirst().orElseThrow();
  }

  private static boolean isPortFree(int port) {
    try (var socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return socket.isBound();
    } catch (IOException error) {
      return false;
    }
  }

  private static String runProgram(String... command) throws Exception {
    Process process = new ProcessBuilder(command).directory(directory.toFile()).redirectError(ProcessBuilder.Redirect.INHERIT).start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertEquals(0, process.waitFor(), output);
    return output;
  }

  private static Request buildRegistration(String providerId) {
    return new Request("claims", "register_provider", Map.of("provider_id", providerId, "bank_account", "021000021-1234"));
  }

  private static List<String> findMatches(String pattern, String text) {
    return Pattern.compile(pattern).matcher(text).results().map(match -> match.group(1)).toList();
  }

  @Test
  void manualPrintsWhatItsCommentsSay() throws Exception {
    String program = findMatches("(?ms)^```java\n(.*?)^```", Files.readString(Path.of("../../docs/reference/java-client.md"))).get(0);
    Files.writeString(directory.resolve("Main.java"), program);
    assertEquals(findMatches("println\\(.*\\); // (.*)", program), runProgram("java", "Main.java").lines().toList());
    runProgram(BINARY, "audit", "verify", "--trust-root", "D/trust-root", "proof.json");
  }

  @Test
  void refusalsHaveTheCodesOfTheHttpApi() {
    UUID id = client.createCommandId();
    Receipt receipt = client.submit(buildRegistration("r00/first").withCommandId(id)).getReceipt();
    assertEquals(receipt, client.findReceipt(id, "provider:r00/first"));
    Map.of(
        ErrorCode.ID_CONFLICT, new Request("claims", "register_provider", Map.of("provider_id", "r00/first", "bank_account", "other")),
        ErrorCode.INVALID_REQUEST, buildRegistration("\ud800"),
        ErrorCode.NOT_FOUND, new Request("claims", "../../status", "{}"),
        ErrorCode.TOO_LARGE, buildRegistration("x".repeat(1 << 20))
    ).forEach((expected, request) -> {
      QuorateException error = assertThrows(QuorateException.class, () -> client.submit(request.withCommandId(id)));
      assertEquals(List.of(expected, Optional.of(id)), List.of(error.getCode(), error.getCommandId()));
    });
  }

  @Test
  void wrongSettingsNameTheirCause() {
    List<String> plaintextUrls = config.urls().stream().map(url -> url.replace("https", "http")).toList();
    Map.of(
        "invalid_config.*certificate.*", new Config(config.urls(), config.token(), null),
        "invalid_config.*expects https", new Config(plaintextUrls, config.token(), null),
        "unauthenticated.*", config.withToken("wrong")
    ).forEach((expected, wrong) -> {
      String message = assertThrows(QuorateException.class, () -> new QuorateClient(wrong).submit(buildRegistration("r00/a"))).getMessage();
      assertTrue(message.matches(expected), message);
    });
  }

  @Test
  @Order(Integer.MAX_VALUE)
  void eachCommandRunsOnceAlthoughTheLeaderIsKilled() throws Exception {
    JsonNode leaderId = MAPPER.readTree(runProgram(BINARY, "status", "--json", "--cluster", "D/cluster.json")).at("/partitions/0/leader");
    FeedPosition start = FeedPosition.fromCursor(client.readChanges(0, FeedPosition.END, List.of()).cursor());
    ExecutorService threads = Executors.newFixedThreadPool(32);
    List<Future<CommandResponse>> responses = IntStream.range(0, 600)
        .mapToObj(index -> threads.submit(() -> client.submit(buildRegistration("r00/failover-" + index)))).toList();
    threads.shutdown();
    responses.get(100).get();
    for (JsonNode node : MAPPER.readTree(directory.resolve("D/cluster.json").toFile()).get("nodes")) {
      if (node.get("id").equals(leaderId)) {
        leaderId = null;
        assertTrue(ProcessHandle.of(node.get("pid").asLong()).orElseThrow().destroyForcibly());
      }
    }
    assertEquals(null, leaderId);
    List<String> expectedIds = new ArrayList<>();
    for (Future<CommandResponse> response : responses) {
      assertEquals(Optional.empty(), response.get().getRejection()); // A second run is already_exists.
      expectedIds.add(response.get().getReceipt().commandId().toString());
    }
    List<String> loggedIds = new ArrayList<>();
    for (ChangePage page : client.followChanges(0, start, List.of())) {
      page.records().stream().filter(entry -> entry.has("command_id")).forEach(entry -> loggedIds.add(entry.get("command_id").asText()));
      if (page.isCaughtUp()) {
        break;
      }
    }
    assertEquals(expectedIds.stream().sorted().toList(), loggedIds.stream().sorted().toList());
    List<JsonNode> rows = new ArrayList<>();
    client.exportRows(0, List.of("provider/provider")).forEach(page -> rows.addAll(page.rows()));
    assertEquals(responses.size(), rows.stream().filter(row -> row.get("entity_id").asText().startsWith("r00/failover-")).count());
  }
}
