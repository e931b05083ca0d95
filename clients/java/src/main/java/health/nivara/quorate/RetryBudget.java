package health.nivara.quorate;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.ReentrantLock;

/** Paces the retries of one code at one partition by successes. With backoff alone they grow with the number of calls. */
final class RetryBudget {
  private static final int MAX_RETRY_BURST = 256;
  private static final long REFILL_INTERVAL_MILLIS = 10;
  /** More than one, so that the waiting calls drain at a growing rate. */
  private static final int RETRIES_PER_SUCCESS = 4;

  private final AtomicInteger retryCount = new AtomicInteger(MAX_RETRY_BURST);
  private final ReentrantLock queue = new ReentrantLock(true);

  boolean tryAcquireRetry(long timeoutNanos) throws InterruptedException {
    if (timeoutNanos <= 0 || !queue.tryLock(timeoutNanos, TimeUnit.NANOSECONDS)) {
      return false;
    }
    try {
      if (retryCount.getAndUpdate(count -> Math.max(count - 1, 0)) == 0) {
        Thread.sleep(REFILL_INTERVAL_MILLIS);
      }
      return true;
    } finally {
      queue.unlock();
    }
  }

  void recordSuccess() {
    retryCount.updateAndGet(count -> Math.min(count + RETRIES_PER_SUCCESS, MAX_RETRY_BURST));
  }
}
