package health.nivara.quorate;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** Selects the node of each attempt, and follows the median of the nodes' clocks. */
final class NodeSet {
  private static final long PROBE_INTERVAL_MILLIS = 250;
  private static final long CLOCK_LIFETIME_MILLIS = 30_000;
  private static final long CLOCK_AGREEMENT_MILLIS = 250;
  private static final long CLOCK_STRAGGLER_MILLIS = 1000;

  /** Has either the node's clock less getMonotonicMillis, or the reason why it gave none. */
  private record Sample(long offsetMillis, String failure) {}

  private record Clock(long offsetMillis, long monotonicMillis, long wallMillis) {}

  final HttpClient httpClient;
  private final List<Node> nodes;
  private final Duration probeTimeout;
  private volatile Clock clock;
  private CompletableFuture<Optional<String>> synchronization;

  NodeSet(Config config) {
    nodes = config.urls().stream().distinct().map(Node::new).toList();
    probeTimeout = config.attemptTimeout();
    HttpClient.Builder builder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).connectTimeout(probeTimeout);
    if (config.certificateAuthority() != null) {
      builder.sslContext(createTlsContext(config.certificateAuthority()));
    }
    httpClient = builder.build();
  }

  /** Prefers a node that is reachable, then one that is not in attempted, then one that is ready. */
  Node selectNode(Set<Node> attempted) {
    List<Node> candidates = new ArrayList<>(nodes);
    for (Node node : candidates) {
      if (!node.isReady && node.isProbeRunning.compareAndSet(false, true)) {
        probeNode(node).thenRunAsync(
            () -> node.isProbeRunning.set(false), CompletableFuture.delayedExecutor(PROBE_INTERVAL_MILLIS, TimeUnit.MILLISECONDS, Runnable::run));
      }
    }
    Collections.shuffle(candidates);
    return Collections.max(candidates, Comparator.<Node, Boolean>comparing(node -> node.isReachable)
        .thenComparing(node -> !attempted.contains(node)).thenComparing(node -> node.isReady));
  }

  /** One misconfigured node is an outage of that node. If all are, no retry can help. */
  boolean areAllMisconfiguredSince(long startTime) {
    return nodes.stream().map(node -> node.misconfigurationTime).allMatch(time -> time != null && time - startTime >= 0);
  }

  long getUnixMillis() {
    return clock.offsetMillis + getMonotonicMillis();
  }

  /** The wall clock reveals a suspension of the machine, during which the monotonic clock stops. */
  boolean isClockFresh() {
    Clock current = clock;
    return current != null && getMonotonicMillis() - current.monotonicMillis < CLOCK_LIFETIME_MILLIS
        && Math.abs(System.currentTimeMillis() - current.wallMillis) < CLOCK_LIFETIME_MILLIS;
  }

  /** Completes with the reason if no node gave its time. Concurrent calls share one round of samples. */
  synchronized CompletableFuture<Optional<String>> synchronizeClock() {
    if (synchronization == null || synchronization.isDone()) {
      synchronization = collectSamples().thenApply(this::setClock);
    }
    return synchronization;
  }

  private CompletableFuture<List<Sample>> collectSamples() {
    List<Sample> samples = new CopyOnWriteArrayList<>();
    var collected = new CompletableFuture<List<Sample>>();
    for (Node node : nodes) {
      probeNode(node).thenAccept(sample -> {
        samples.add(sample);
        // Once a majority agrees, the remaining samples cannot move the median far.
        long agreeingCount = samples.stream().filter(other -> sample.failure == null && other.failure == null)
            .filter(other -> Math.abs(other.offsetMillis - sample.offsetMillis) < CLOCK_AGREEMENT_MILLIS).count();
        if (agreeingCount > nodes.size() / 2 || samples.size() == nodes.size()) {
          collected.complete(samples);
        } else if (sample.failure == null) {
          collected.completeOnTimeout(samples, CLOCK_STRAGGLER_MILLIS, TimeUnit.MILLISECONDS);
        }
      });
    }
    return collected;
  }

  private Optional<String> setClock(List<Sample> samples) {
    var offsets = new ArrayList<>(samples.stream().filter(sample -> sample.failure == null).map(Sample::offsetMillis).toList());
    if (offsets.isEmpty()) {
      return Optional.of(samples.get(0).failure);
    }
    if (offsets.size() % 2 == 0) {
      offsets.add(System.currentTimeMillis() - getMonotonicMillis()); // The local clock only breaks a tie.
    }
    Collections.sort(offsets);
    clock = new Clock(offsets.get(offsets.size() / 2), getMonotonicMillis(), System.currentTimeMillis());
    return Optional.empty();
  }

  /** Transit makes the offset early, which is the safe side. */
  private CompletableFuture<Sample> probeNode(Node node) {
    HttpRequest request = HttpRequest.newBuilder(URI.create(node.url + "/readyz")).timeout(probeTimeout).build();
    var pending = httpClient.sendAsync(request, HttpResponse.BodyHandlers.discarding());
    return pending.orTimeout(probeTimeout.toMillis(), TimeUnit.MILLISECONDS).handle((response, error) -> {
      String failure = error != null ? node.recordError(error) : node.recordResponse(response);
      if (failure != null) {
        return new Sample(0, failure);
      }
      node.isReachable = true;
      node.isReady = response.statusCode() == 200;
      return response.headers().firstValue("Quorate-Time").filter(text -> text.matches("[1-9]\\d{0,13}"))
          .map(text -> new Sample(Long.parseLong(text) - getMonotonicMillis(), null))
          .orElse(new Sample(0, node.url + " sent no Quorate-Time header"));
    });
  }

  private static long getMonotonicMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }

  private static SSLContext createTlsContext(String authorityPem) {
    try {
      KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
      store.load(null, null);
      var input = new ByteArrayInputStream(authorityPem.getBytes(StandardCharsets.UTF_8));
      for (Certificate certificate : CertificateFactory.getInstance("X.509").generateCertificates(input)) {
        store.setCertificateEntry(String.valueOf(store.size()), certificate);
      }
      if (store.size() == 0) {
        throw new IOException("it is empty");
      }
      TrustManagerFactory trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      trust.init(store);
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, trust.getTrustManagers(), null);
      return context;
    } catch (GeneralSecurityException | IOException error) {
      throw new IllegalArgumentException("certificateAuthority has no PEM certificate, expected the content of ca.pem", error);
    }
  }
}
