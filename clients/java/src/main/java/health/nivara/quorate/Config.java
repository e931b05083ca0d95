package health.nivara.quorate;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/**
 * The settings of a client.
 *
 * @param urls the nodes or load balancers; http is allowed only on loopback
 * @param certificateAuthority the content of the cluster's ca.pem, or null for the JVM's authorities
 */
public record Config(
    List<String> urls, String token, String certificateAuthority, Duration timeout, Duration attemptTimeout, Duration overloadTimeout) {
  /** Checks what does not need a connection. */
  public Config {
    urls = List.copyOf(urls);
    if (urls.isEmpty()) {
      throw new IllegalArgumentException("urls is empty, expected at least one node");
    }
    if (token == null || !token.matches("[!-~]+")) {
      throw new IllegalArgumentException("token is empty, or has a character other than visible ASCII");
    }
    for (Duration limit : List.of(timeout, attemptTimeout, overloadTimeout)) {
      if (limit.toMillis() < 1 || limit.toDays() > 365) {
        throw new IllegalArgumentException("a timeout is " + limit + ", expected 1 ms to 365 days");
      }
    }
  }

  /** Selects the default timeouts. */
  public Config(List<String> urls, String token, String certificateAuthority) {
    this(urls, token, certificateAuthority, Duration.ofSeconds(30), Duration.ofSeconds(5), Duration.ofMillis(1500));
  }

  /** Reads a cluster.json, and the certificate authority that it names. */
  public static Config loadClusterFile(Path path) throws IOException {
    try {
      JsonNode file = Json.MAPPER.readTree(Files.readAllBytes(path));
      String authorityName = file.path("certificate_authority").asText();
      String authority = authorityName.isEmpty() ? null : Files.readString(path.resolveSibling(authorityName));
      return new Config(file.path("nodes").findValuesAsText("url"), file.path("token").textValue(), authority);
    } catch (JsonProcessingException error) {
      // The parser's message may quote the token.
      throw new IOException("cluster file " + path + ": line " + error.getLocation().getLineNr() + " is not valid JSON, or repeats a key");
    } catch (IllegalArgumentException error) {
      throw new IOException("cluster file " + path + ": " + error.getMessage(), error);
    }
  }

  /** Returns a copy with another token. */
  public Config withToken(String replacement) {
    return new Config(urls, replacement, certificateAuthority, timeout, attemptTimeout, overloadTimeout);
  }

  /** Returns a copy with another limit for one call with all its retries. */
  public Config withTimeout(Duration limit) {
    return new Config(urls, token, certificateAuthority, limit, attemptTimeout, overloadTimeout);
  }

  /** Returns a copy with another limit for one attempt, after which another node is tried. */
  public Config withAttemptTimeout(Duration limit) {
    return new Config(urls, token, certificateAuthority, timeout, limit, overloadTimeout);
  }

  /** Returns a copy with another limit for a call's wait for the cluster's capacity, after which it fails as overloaded. */
  public Config withOverloadTimeout(Duration limit) {
    return new Config(urls, token, certificateAuthority, timeout, attemptTimeout, limit);
  }

  /** Omits the token. */
  @Override
  public String toString() {
    return "Config" + urls;
  }
}
