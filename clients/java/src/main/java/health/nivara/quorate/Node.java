package health.nivara.quorate;

import java.net.URI;
import java.net.http.HttpResponse;
import java.security.cert.CertificateException;
import java.security.cert.CertificateExpiredException;
import java.security.cert.CertificateNotYetValidException;
import java.util.concurrent.atomic.AtomicBoolean;
import javax.net.ssl.SSLException;

/** The health of one URL. A failed attempt lowers it, and only a probe raises it. Times are those of System.nanoTime. */
final class Node {
  final String url;
  final AtomicBoolean isProbeRunning = new AtomicBoolean();
  volatile boolean isReachable = true;
  volatile boolean isReady = true;
  /** Null unless the last attempt or probe has failed for a misconfiguration. */
  volatile Long misconfigurationTime;

  Node(String text) {
    URI parsed = URI.create(text);
    url = parsed.getScheme() + "://" + parsed.getRawAuthority();
    boolean isPortValid = parsed.getPort() != 0 && parsed.getPort() <= 0xFFFF;
    if (!url.matches("https?://[^@]+") || parsed.getHost() == null || !isPortValid || !text.replaceFirst("/$", "").equals(url)) {
      throw new IllegalArgumentException("each of urls must have the form https://HOST:PORT");
    }
    if (url.startsWith("http:") && !parsed.getHost().matches("localhost|\\[::1]|127(\\.\\d+){3}")) {
      throw new IllegalArgumentException(url + " has scheme http, expected https for a host other than loopback");
    }
  }

  /** Returns the description of an attempt without a response. An expired certificate is the node's fault, and so an outage. */
  String recordError(Throwable error) {
    String misconfiguration = null;
    Throwable root = error;
    for (Throwable cause = error; cause != null; cause = cause.getCause()) {
      root = cause;
      if (cause instanceof CertificateExpiredException || cause instanceof CertificateNotYetValidException) {
        misconfiguration = null;
      } else if (cause instanceof CertificateException) {
        misconfiguration = "certificate verification failed: " + cause.getMessage();
      } else if (cause instanceof SSLException && String.valueOf(cause.getMessage()).contains("plaintext connection")) {
        misconfiguration = "the URL has scheme https, but the node expects http";
      }
    }
    markUnreachable(misconfiguration != null);
    return url + ": " + (misconfiguration != null ? misconfiguration : root);
  }

  /** Returns null, or the description of a TLS listener's answer to a plaintext request, which it has not read. */
  String recordResponse(HttpResponse<?> response) {
    // Unlike every answer of a node or a proxy, that one has no header.
    if (url.startsWith("http:") && response.statusCode() == 400 && response.headers().map().isEmpty()) {
      markUnreachable(true);
      return url + ": the URL has scheme http, but the node expects https";
    }
    misconfigurationTime = null;
    return null;
  }

  private void markUnreachable(boolean isMisconfigured) {
    isReachable = false;
    isReady = false;
    misconfigurationTime = isMisconfigured ? System.nanoTime() : null;
  }
}
