package org.quorate.authority.journal;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.quorate.base.FolderDisk;
import org.quorate.base.FolderStamp;
import org.quorate.base.PendingFile;
import org.quorate.base.RecordLog;
import org.quorate.boardclient.journal.JournalReader;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.journal.JournalKeeper;
import org.quorate.protocol.journal.JournalReply;
import org.quorate.protocol.journal.JournalRequest;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One registrar's journal, in a counter's data folder. A file that is damaged is emptied, since an
 * empty store is no witness and is filled again. One that was put back from files is no witness
 * either. After a failure the file is read anew. Thread-safe.
 */
public final class JournalStore implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(JournalStore.class);

  private record Opened(JournalKeeper keeper, RecordLog log, FolderStamp stamp)
      implements JournalKeeper.Records {
    @Override
    public long[] append(List<byte[]> records) {
      long[] places = log.append(records);
      log.sync();
      try {
        stamp.renew(log.size());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      return places;
    }

    @Override
    public byte[] read(long place) {
      byte[] record = log.read(place);
      if (record == null) {
        throw new UncheckedIOException(new IOException("a transaction is damaged"));
      }
      return record;
    }
  }

  private final Manifest manifest;
  private final Path folder;
  private final String name;
  private final ReentrantLock lock = new ReentrantLock();
  private @Nullable Opened opened;
  private boolean closed;

  public JournalStore(Manifest manifest, Path data, int registrar) {
    this.manifest = manifest;
    this.folder = data.resolve("journals");
    this.name = "registrar-" + registrar;
  }

  /** Throws UncheckedIOException if the disk fails. */
  public JournalReply answer(JournalRequest request) {
    return locked(
        () -> {
          Opened store = open();
          return store.keeper().answer(request, store);
        });
  }

  /** As {@link JournalKeeper#hasAmendments}. Throws UncheckedIOException if the disk fails. */
  boolean hasAmendments() {
    return locked(() -> open().keeper().hasAmendments());
  }

  /** As {@link JournalKeeper#catchUp}. Throws UncheckedIOException if the disk fails. */
  void catchUp(JournalReader.Others others) {
    locked(
        () -> {
          Opened store = open();
          store.keeper().catchUp(others.latest(), others.chain(), store);
          return store;
        });
  }

  /** Deletes the file of a store that is not in use. */
  void delete() throws IOException {
    if (Files.deleteIfExists(folder.resolve(name))) {
      PendingFile.syncFolder(folder);
    }
  }

  private <T> T locked(Supplier<T> task) {
    lock.lock();
    try {
      return task.get();
    } catch (UncheckedIOException e) {
      forget();
      throw e;
    } finally {
      lock.unlock();
    }
  }

  private Opened open() {
    if (closed) {
      throw new UncheckedIOException(new IOException("the counter is stopping"));
    }
    if (opened == null) {
      try {
        FolderStamp stamp = new FolderStamp(folder, name + ".stamp");
        boolean isCopy = stamp.showsCopy();
        opened = read(new FolderDisk(folder), stamp);
        if (isCopy) {
          LOG.warn("{} is a copy.  It counts again once it has caught up.", folder);
          opened.keeper().wasCopied(opened);
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return opened;
  }

  private Opened read(FolderDisk disk, FolderStamp stamp) {
    String title = "quorate/journal/1 " + manifest.idHex() + " " + name;
    long room = JournalKeeper.room(manifest.definition());
    JournalKeeper keeper = new JournalKeeper(room);
    try {
      RecordLog log = RecordLog.open(disk, name, title, keeper::replay);
      if (!log.isDamaged()) {
        return new Opened(keeper, log, stamp);
      }
      log.close();
    } catch (IllegalArgumentException brokenChain) {
      // The same damage, met sooner.
    }
    LOG.warn(
        "{} is damaged, and is emptied.  It is filled again from the others.",
        folder.resolve(name));
    return new Opened(
        new JournalKeeper(room), RecordLog.rewrite(disk, name, title, List.of()), stamp);
  }

  private void forget() {
    Opened was = opened;
    opened = null;
    if (was != null) {
      was.log().close();
    }
  }

  @Override
  public void close() {
    lock.lock();
    try {
      closed = true;
      forget();
    } finally {
      lock.unlock();
    }
  }
}
