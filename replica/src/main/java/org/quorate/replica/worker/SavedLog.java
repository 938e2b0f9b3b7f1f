package org.quorate.replica.worker;

import java.io.Closeable;
import java.nio.file.Path;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.definition.Manifest;
import org.quorate.tlog.SignedHead;
import org.quorate.tlog.Tree;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The log under the saved head, for as long as the sequencer does not show it. It has an index of
 * its own, from the {@link OrderFile}, and serves only those who restore the board. So nothing that
 * the worker signs or answers rests on it.
 */
final class SavedLog implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(SavedLog.class);

  /** A tree that has the saved head, and how to find its entries. */
  record View(Tree tree, EntryFinder finder) {}

  private final Manifest manifest;
  private final Path folder;
  private final OrderFile order;
  private final Function<LogIndex, EntryFinder> finders;
  private long sizeAtLastLook;
  private @Nullable LogIndex index;
  private volatile @Nullable View view;

  SavedLog(
      Manifest manifest, Path folder, OrderFile order, Function<LogIndex, EntryFinder> finders) {
    this.manifest = manifest;
    this.folder = folder;
    this.order = order;
    this.finders = finders;
  }

  /** One thread calls it now and then, while the worker's own index is short of the head. */
  void loadIfStuck(long indexSize, SignedHead head) {
    if (index == null && indexSize == sizeAtLastLook) {
      index = new LogIndex(manifest);
      if (order.load(index, head.head())) {
        view = new View(index.tree(), finders.apply(index));
      } else {
        LOG.warn("{} lacks the order of its entries, until a sequencer shows it", folder);
      }
    }
    sizeAtLastLook = indexSize;
  }

  @Nullable View view() {
    return view;
  }

  @Override
  public void close() {
    if (index != null) {
      index.close();
    }
  }
}
