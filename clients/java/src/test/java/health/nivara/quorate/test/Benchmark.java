package health.nivara.quorate.test;

import health.nivara.quorate.Config;
import health.nivara.quorate.QuorateClient;
import health.nivara.quorate.Request;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Prints the client's latency, throughput and CPU time. Its argument is the cluster file of a "quorate dev" cluster. */
final class Benchmark {
  private Benchmark() {}

  public static void main(String[] arguments) throws Exception {
    Duration limit = Duration.ofMinutes(5);
    var client = new QuorateClient(Config.loadClusterFile(Path.of(arguments[0])).withTimeout(limit).withOverloadTimeout(limit));
    measureCommands(client, 200, 20_000, 256); // Includes the JIT's work.
    measureCommands(client, 200, 20_000, 256);
    measureCommands(client, 200, 300, 1);
    measureCommands(client, 45_000, 100, 1);
    measureCommands(client, 1_000_000, 20, 1);
  }

  private static void measureCommands(QuorateClient client, int byteCount, int callCount, int threadCount) throws Exception {
    var lines = Collections.nCopies(byteCount / 46, Map.of("procedure_code", "TEST", "billed_cents", 100));
    Callable<Long> submitClaim = () -> {
      long callStart = System.nanoTime();
      client.submit(new Request("claims", "submit_claim",
          Map.of("claim_id", UUID.randomUUID(), "member_id", "r00/M", "provider_id", "r00/P", "service_date", "2027-01-05", "lines", lines)));
      return System.nanoTime() - callStart;
    };
    ExecutorService threads = Executors.newFixedThreadPool(threadCount);
    long startTime = System.nanoTime();
    long startCpuMillis = getCpuMillis();
    List<Long> durations = new ArrayList<>();
    for (Future<Long> call : threads.invokeAll(Collections.nCopies(callCount, submitClaim))) {
      durations.add(call.get());
    }
    threads.shutdown();
    Collections.sort(durations);
    System.out.printf("%d bytes, %d threads: median %.1f ms, %.0f a second, CPU %.2f ms a command%n", byteCount, threadCount,
        durations.get(callCount / 2) / 1e6, callCount * 1e9 / (System.nanoTime() - startTime),
        (getCpuMillis() - startCpuMillis) / (double) callCount);
  }

  private static long getCpuMillis() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toMillis();
  }
}
