package org.quorate.boardclient.lights;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.quorate.base.Futures;
import org.quorate.base.Malformed;
import org.quorate.boardclient.addresses.Directory;
import org.quorate.boardclient.reading.BadRecordException;
import org.quorate.boardclient.reading.PublicRecord;
import org.quorate.boardclient.reading.RecordSource;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.lights.LightFile;

/**
 * Reads files of lights from a site. Members in one process who ask within a moment share one read,
 * and one check of its signatures. Thread-safe.
 */
public final class LightReader {
  /** Those who ask within this long of a read's start get that read. */
  private static final Duration SHARED = Duration.ofMillis(100);

  /** So do those who ask while it is under way, for this long. */
  private static final Duration AWAITED = Duration.ofSeconds(2);

  private record Read(long began, CompletableFuture<LightFile> file) {}

  private record Known(byte[] bytes, LightFile file) {}

  private final Manifest manifest;
  private final RecordSource site;
  private final LongSupplier nanos;
  private final Map<String, Read> reads = new HashMap<>();
  private final Map<String, Known> known = new HashMap<>();

  public LightReader(Manifest manifest, RecordSource site, LongSupplier nanos) {
    this.manifest = manifest;
    this.site = site;
    this.nanos = nanos;
  }

  /** For the site at an http or https address, or in a folder. */
  public static LightReader at(Manifest manifest, String site) {
    try (PublicRecord files = PublicRecord.at(site)) {
      return new LightReader(manifest, files.sources().getFirst(), System::nanoTime);
    }
  }

  /** It fails if the site has no such file, or a bad one. Cancelling it stops nothing. */
  public synchronized CompletableFuture<LightFile> read(String name) {
    long now = nanos.getAsLong();
    Read last = reads.get(name);
    if (last == null || now - last.began >= (last.file.isDone() ? SHARED : AWAITED).toNanos()) {
      last = new Read(now, inBackground(() -> decode(name, site.read(name, LightFile.MAX_BYTES))));
      reads.put(name, last);
    }
    return last.file.copy();
  }

  /** Whether a read failed although the site answered: it has no such file, or a bad one. */
  public static boolean wasAnswered(Throwable failure) {
    Throwable cause = Futures.cause(failure);
    return cause instanceof FileSystemException
        || cause instanceof BadRecordException
        || cause instanceof Malformed;
  }

  /** The site's notices, unchecked, for when a file of lights names some that she lacks. */
  public CompletableFuture<byte[]> notices() {
    return inBackground(() -> site.read(Directory.FILE, Directory.MAX_SET_BYTES));
  }

  private synchronized LightFile decode(String name, byte[] bytes) {
    Known last = known.get(name);
    if (last == null || !Arrays.equals(last.bytes, bytes)) {
      last = new Known(bytes, LightFile.decode(manifest, bytes));
      known.put(name, last);
    }
    return last.file;
  }

  private interface Fetch<T> {
    T run() throws IOException;
  }

  private static <T> CompletableFuture<T> inBackground(Fetch<T> fetch) {
    CompletableFuture<T> result = new CompletableFuture<>();
    Thread.startVirtualThread(
        () -> {
          try {
            result.complete(fetch.run());
          } catch (IOException | RuntimeException e) {
            result.completeExceptionally(e);
          }
        });
    return result;
  }
}
