package org.quorate.net;

import static org.junit.jupiter.api.Assertions.assertNull;

import io.netty.buffer.ByteBufAllocator;
import io.netty.util.ResourceLeakDetector;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/**
 * Netty's leak detector for this module's tests. A leak fails a test class, at or after its own.
 */
public final class LeakTrap<T> extends ResourceLeakDetector<T> {
  private static final AtomicReference<String> FOUND = new AtomicReference<>();

  public LeakTrap(Class<?> type, int samplingInterval) {
    super(type, samplingInterval);
  }

  @Override
  protected boolean needReport() {
    return true;
  }

  @Override
  protected void reportTracedLeak(String type, String records) {
    FOUND.set(type + records);
  }

  @Override
  protected void reportUntracedLeak(String type) {
    FOUND.set(type);
  }

  public static final class Check implements AfterAllCallback {
    @Override
    public void afterAll(ExtensionContext unused) {
      System.gc();
      // The detector looks for leaks when it tracks a new buffer.
      for (int i = 0; i < 1024; i++) {
        ByteBufAllocator.DEFAULT.buffer(1).release();
      }
      assertNull(FOUND.getAndSet(null), "a leak");
    }
  }
}
