package org.quorate.desk;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.Deque;
import org.apache.commons.io.IOUtils;
import org.quorate.base.Require;
import org.quorate.desk.prepare.DeskFolder;
import org.quorate.desk.prepare.OrganiserSteps;
import org.quorate.registrar.issue.Links;
import org.slf4j.LoggerFactory;

/**
 * One desk for all of an organiser's votes on standing services: one sign-in, and one port for
 * their sites. Each vote is a {@link VoteDesk}, as at a desk for one election.
 */
public final class StandingDesk implements Closeable {
  /** The newest first. */
  private final Deque<Closeable> opened = new ArrayDeque<>();

  private final OpenVotes votes;
  private final WebFront staff;
  private final SitePort sites;

  /**
   * The caller closes the folder and the book, after this.
   *
   * @param book the staff of all its votes
   * @param sitePort where it serves the sites
   * @param steps with her key, and the address at which members reach that port
   */
  public StandingDesk(
      DeskFolder folder,
      StaffStore book,
      DeskService.Settings ports,
      InetSocketAddress sitePort,
      OrganiserSteps.Settings steps,
      InstantSource clock)
      throws IOException {
    Links.requireSafe(steps.site());
    Require.that(
        ports.members() == null,
        "a desk for many votes has no page for lost codes. Leave out --members-url.");
    try {
      votes = new OpenVotes(folder, book, ports, steps, clock);
      opened.push(votes);
      sites = new SitePort(folder, sitePort, ports.certificate(), clock);
      opened.push(sites);
      var journal =
          new BookJournal(book.secret, clock, LoggerFactory.getLogger(StandingDesk.class)::warn);
      staff =
          ports.listenForStaff(
              new SignInPages(book, journal, clock, new VoteListPages(votes, book)));
      opened.push(staff::close);
      votes.resume();
    } catch (IOException | RuntimeException e) {
      IOUtils.closeQuietly(this, e::addSuppressed);
      throw e;
    }
  }

  /** Where staff sign in. */
  public URI address() {
    return staff.address();
  }

  /** Whether it watches no vote's board just now. */
  public boolean isResting() {
    return votes.areResting();
  }

  /** What the organiser's pages of this vote do. */
  public OrganiserSteps stepsOf(String vote) throws IOException {
    return votes.get(vote).steps();
  }

  public int sitePort() {
    return sites.port();
  }

  @Override
  public void close() throws IOException {
    IOUtils.close(opened.toArray(Closeable[]::new));
  }
}
