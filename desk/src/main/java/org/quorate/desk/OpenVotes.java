package org.quorate.desk;

import java.io.Closeable;
import java.io.IOException;
import java.net.URI;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.apache.commons.io.IOUtils;
import org.jspecify.annotations.Nullable;
import org.quorate.base.Require;
import org.quorate.desk.prepare.DeskFolder;
import org.quorate.desk.prepare.OfficeFolder;
import org.quorate.desk.prepare.OrganiserSteps;
import org.quorate.desk.prepare.VoteSummary;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The {@link VoteDesk} of each vote at a desk of many. Each opens under a lock of its own, so one
 * that is slow or damaged holds no other up. Thread-safe.
 */
final class OpenVotes implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(OpenVotes.class);

  private final class Vote {
    final String name;

    /** The newest first. */
    final Deque<Closeable> opened = new ArrayDeque<>();

    @Nullable VoteDesk desk;

    /** Why it last failed to open. */
    volatile String trouble = "";

    Vote(String name) {
      this.name = name;
    }

    synchronized VoteDesk open() throws IOException {
      VoteDesk open = desk;
      if (open != null) {
        return open;
      }
      Require.that(!isClosed, "the desk is stopping.");
      try {
        OfficeFolder office = folder.open(name);
        opened.push(office::close);
        StaffStore book = new StaffStore(office.secret, clock);
        opened.push(book::close);
        book.takeStaffFrom(staff);
        open = new VoteDesk(book, ports.withSentLog(office.sentLog), clock);
        opened.push(open);
        open.prepare(office, stepsOf(name), text -> LOG.warn("vote {}: {}", name, text));
      } catch (IOException | RuntimeException e) {
        trouble = String.valueOf(e.getMessage());
        close();
        throw new IOException(
            "the folder %s cannot be used: %s".formatted(folder.folderOf(name), trouble), e);
      }
      trouble = "";
      desk = open;
      return open;
    }

    synchronized boolean isResting() {
      return desk == null || desk.isResting();
    }

    synchronized void close() {
      desk = null;
      while (!opened.isEmpty()) {
        IOUtils.closeQuietly(
            opened.pop(), e -> LOG.warn("vote {} did not close: {}", name, e.toString()));
      }
    }
  }

  final DeskFolder folder;
  final OrganiserSteps.Settings steps;
  private final StaffStore staff;
  private final DeskService.Settings ports;
  private final InstantSource clock;
  private final Map<String, Vote> byName = new ConcurrentHashMap<>();
  private volatile boolean isClosed;

  /** {@code steps} has the address under which the sites are. */
  OpenVotes(
      DeskFolder folder,
      StaffStore staff,
      DeskService.Settings ports,
      OrganiserSteps.Settings steps,
      InstantSource clock) {
    this.folder = folder;
    this.staff = staff;
    this.ports = ports;
    this.steps = steps;
    this.clock = clock;
  }

  URI siteOf(String name) {
    return steps.site().resolve("/" + name + "/");
  }

  private OrganiserSteps.Settings stepsOf(String name) {
    return new OrganiserSteps.Settings(
        null, steps.key(), siteOf(name), steps.smtp(), steps.templates(), folder.usual);
  }

  private Vote vote(String name) {
    Require.that(folder.has(name), "there is no such vote.");
    Require.that(!folder.isPutAway(name), "only this vote's site is left.");
    return byName.computeIfAbsent(name, Vote::new);
  }

  /** One that failed to open is tried again. */
  VoteDesk get(String name) throws IOException {
    return vote(name).open();
  }

  /** Opens each vote that has no result, and goes on asking for those that were being asked for. */
  void resume() throws IOException {
    for (VoteSummary vote : summaries()) {
      try {
        if (folder.isPutAway(vote.name())) {
          folder.putAway(vote.name());
        } else if (VoteSummary.isBeingAsked(folder, vote.name())) {
          var _ = get(vote.name()).steps().setUp(List.of(), false);
        } else if (vote.hasRegister() && vote.stage() != VoteSummary.Stage.HAS_RESULT) {
          var _ = get(vote.name());
        }
      } catch (IOException | RuntimeException e) {
        LOG.warn("vote {}: {}", vote.name(), e.getMessage());
      }
    }
  }

  boolean areResting() {
    return byName.values().stream().allMatch(Vote::isResting);
  }

  List<VoteSummary> summaries() throws IOException {
    return folder.names().stream().map(this::summary).toList();
  }

  VoteSummary summary(String name) {
    VoteSummary read = VoteSummary.of(folder, name, clock.instant());
    Vote vote = byName.get(name);
    return vote == null || vote.trouble.isEmpty() ? read : read.damagedBy(vote.trouble);
  }

  /** Of one that has a result it keeps the site. It refuses one that members may be voting in. */
  void delete(String name) throws IOException {
    Vote vote = vote(name);
    synchronized (vote) {
      OrganiserSteps work = vote.open().steps();
      work.retire();
      vote.close();
      if (work.folder.hasResult()) {
        folder.putAway(name);
      } else {
        folder.delete(name);
      }
    }
    byName.remove(name);
  }

  /** Each may have to wait for its nodes, so all close at once. */
  @Override
  public void close() {
    isClosed = true;
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      byName.values().forEach(vote -> threads.execute(vote::close));
    }
  }
}
