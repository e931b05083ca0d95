package health.nivara.quorate;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Flow;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * One delivery of one request. HttpClient does not tell whether a failed request was written, and a system property lets it repeat
 * a POST. The body can therefore be taken only once: without it, a node executes nothing.
 */
final class Exchange implements HttpRequest.BodyPublisher {
  /** Above the node's limit for one result. */
  private static final int MAX_RESPONSE_BYTES = 65 << 20;
  private static final long PAGE_STALL_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final byte[] requestBody;
  private final AtomicBoolean isBodyTaken = new AtomicBoolean();
  private final ByteArrayOutputStream responseBody = new ByteArrayOutputStream();
  private volatile long deadline;

  /** A null requestBody selects GET. Any other must not be empty. */
  Exchange(byte[] requestBody) {
    this.requestBody = requestBody;
  }

  /** With isPage, the response is exempt from timeoutNanos while it keeps arriving. */
  HttpResponse<Void> sendRequest(HttpClient client, HttpRequest.Builder request, long timeoutNanos, boolean isPage)
      throws IOException, InterruptedException {
    deadline = System.nanoTime() + timeoutNanos;
    var response = client.sendAsync((requestBody == null ? request : request.POST(this)).build(),
        head -> HttpResponse.BodySubscribers.ofByteArrayConsumer(
            part -> part.ifPresent(bytes -> appendPart(bytes, isPage && head.statusCode() == 200))));
    try {
      while (true) {
        try {
          return response.get(deadline - System.nanoTime(), TimeUnit.NANOSECONDS);
        } catch (TimeoutException error) {
          if (deadline - System.nanoTime() <= 0) {
            throw new IOException("timed out", error);
          }
        }
      }
    } catch (ExecutionException error) {
      throw new IOException(error.getCause());
    } finally {
      if (!response.isDone()) {
        response.cancel(true);
      }
    }
  }

  /** Returns false if the node cannot have the request, and then never will. */
  boolean revokeBody() {
    return isBodyTaken.getAndSet(true);
  }

  byte[] getResponseBody() {
    return responseBody.toByteArray();
  }

  @Override
  public long contentLength() {
    return requestBody.length;
  }

  @Override
  public void subscribe(Flow.Subscriber<? super ByteBuffer> subscriber) {
    // An empty body falls short of contentLength, which fails the request.
    HttpRequest.BodyPublishers.ofByteArray(isBodyTaken.getAndSet(true) ? new byte[0] : requestBody).subscribe(subscriber);
  }

  private void appendPart(byte[] part, boolean extendsDeadline) {
    if (responseBody.size() + part.length > MAX_RESPONSE_BYTES) {
      throw new IllegalStateException("response exceeds " + MAX_RESPONSE_BYTES + " bytes");
    }
    responseBody.writeBytes(part);
    if (extendsDeadline) {
      deadline += Math.max(System.nanoTime() + PAGE_STALL_NANOS - deadline, 0);
    }
  }
}
