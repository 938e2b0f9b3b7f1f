package org.quorate.boardclient.lights;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CountDownLatch;
import java.util.stream.IntStream;
import org.quorate.base.PendingFile;
import org.quorate.base.RepeatedTask;
import org.quorate.boardclient.addresses.AddressBook;
import org.quorate.boardclient.addresses.Directory;
import org.quorate.net.HttpNetwork;
import org.quorate.net.Network;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.lights.LightParts;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a {@link LightGatherer} on a thread of its own, and publishes its files until closed. */
public final class LightFeed implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(LightFeed.class);

  /** Where the files go. */
  public interface Host {
    void put(String name, byte[] file) throws IOException;
  }

  private final LightGatherer gatherer;
  private final Host host;
  private final AutoCloseable owned;
  private final RepeatedTask task;
  private final CountDownLatch failed = new CountDownLatch(1);

  /** What the host has yet to take. */
  private final SequencedMap<String, byte[]> due = new LinkedHashMap<>();

  private boolean failing;

  private LightFeed(Manifest manifest, Network network, Host host, AutoCloseable owned) {
    this.host = host;
    this.owned = owned;
    long began = System.nanoTime();
    gatherer = new LightGatherer(manifest, network, () -> (System.nanoTime() - began) / 1_000_000);
    task =
        new RepeatedTask(
            "lights",
            LightGatherer.TICK,
            this::publish,
            failure -> {
              LOG.error("the lights are no longer gathered", failure);
              failed.countDown();
            });
  }

  /** The caller closes the network afterwards. */
  public static LightFeed start(Manifest manifest, Network network, Host host) {
    return new LightFeed(manifest, network, host, () -> {});
  }

  /**
   * Keeps the lights and the notices in a site's folder. Closing deletes the lights, so that no
   * member reads old ones.
   *
   * @param election a folder whose notices it starts from, besides the site's
   */
  public static LightFeed into(Path site, Manifest manifest, Path election) throws IOException {
    AddressBook book = new AddressBook(manifest.definition());
    book = Directory.read(manifest, book, election.resolve(Directory.FILE));
    book = Directory.read(manifest, book, site.resolve(Directory.FILE));
    Network network = Directory.of(HttpNetwork.client(1), manifest, book);
    return new LightFeed(
        manifest,
        network,
        folder(site),
        () -> {
          network.close();
          for (int part = 0; part < LightParts.count(manifest.definition()); part++) {
            Files.deleteIfExists(site.resolve(LightParts.name(part)));
          }
        });
  }

  /** A reader sees each file whole. Only the notices are worth a sync. */
  public static Host folder(Path site) {
    return (name, file) -> {
      if (name.equals(Directory.FILE)) {
        PendingFile.replace(site.resolve(name), file);
      } else {
        PendingFile.replaceUnsynced(site.resolve(name), file);
      }
    };
  }

  /** Whether a file in a site's folder holds lights, or is one that is still being written. */
  public static boolean isPassing(Path file) {
    return PendingFile.isUnfinished(file)
        || IntStream.range(0, LightParts.MOST).mapToObj(LightParts::name).anyMatch(file::endsWith);
  }

  /** Returns only if it has stopped by itself, and has logged why. */
  public void awaitFailure() throws InterruptedException {
    failed.await();
  }

  /** A host that fails, as on a full disk, is offered the latest files again at each tick. */
  private void publish() {
    gatherer.changedFiles().forEach(due::putLast);
    try {
      while (!due.isEmpty()) {
        Map.Entry<String, byte[]> first = due.firstEntry();
        host.put(first.getKey(), first.getValue());
        due.remove(first.getKey());
      }
      failing = false;
    } catch (IOException e) {
      if (!failing && !Thread.currentThread().isInterrupted()) {
        LOG.warn("cannot write the lights, and will keep trying: {}", e.toString());
      }
      failing = true;
    }
  }

  @Override
  public void close() {
    task.close();
    try {
      owned.close();
    } catch (Exception e) {
      LOG.warn("cannot delete the last lights: {}", e.toString());
    }
  }
}
