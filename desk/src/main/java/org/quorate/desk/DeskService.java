package org.quorate.desk;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.desk.prepare.OfficeFolder;
import org.quorate.desk.prepare.OrganiserSteps;
import org.quorate.mail.MailServer;
import org.quorate.mail.Messages;
import org.quorate.net.PublicCertificate;
import org.quorate.registrar.RegisterSession;

/** The desk for one election. Voting never depends on it. */
public final class DeskService implements AutoCloseable {
  /**
   * Where the desk listens.
   *
   * @param staffAddress where staff reach it, if a proxy is in front
   * @param members for "Send my code again", if it is offered
   * @param sentLog the log of {@code mail send}
   */
  public record Settings(
      InetSocketAddress staff,
      @Nullable URI staffAddress,
      @Nullable ForMembers members,
      @Nullable PublicCertificate certificate,
      Path sentLog) {
    Settings withSentLog(Path other) {
      return new Settings(staff, staffAddress, members, certificate, other);
    }

    WebFront listenForStaff(SignInPages pages) throws IOException {
      return new WebFront(staff, staffAddress, certificate, pages);
    }
  }

  /** The members' port, the address at which they reach it, and where they can sign in. */
  public record ForMembers(InetSocketAddress listen, URI address, @Nullable Portal portal) {}

  private final VoteDesk vote;
  private final WebFront staff;

  /** The caller closes the book, after this. */
  public DeskService(StaffStore book, Settings settings, InstantSource clock) throws IOException {
    vote = new VoteDesk(book, settings, clock);
    staff = settings.listenForStaff(new SignInPages(book, vote.journal, clock, vote));
  }

  /**
   * For {@link #prepare}. Uploads get more time, unless the public's port would share that limit.
   */
  public static DeskService takingUploads(StaffStore book, Settings settings, InstantSource clock)
      throws IOException {
    if (settings.members == null) {
      WebFront.allowSlowRequests();
    }
    return new DeskService(book, settings, clock);
  }

  /** Serves the organiser's pages, and the help desk's once the codes are out. */
  public void prepare(OfficeFolder folder, OrganiserSteps.Settings given, Consumer<String> warn)
      throws IOException {
    vote.prepare(folder, given, warn);
  }

  /** Call it before {@link #open}, for notices to members and the scrutineer's report. */
  public void useSiteFolder(Path site) {
    vote.siteFolder = site;
  }

  /** Serves the pages about members, and those for them. */
  public void open(RegisterSession desk, MailServer smtp, Messages messages, URI site)
      throws IOException {
    vote.open(desk, smtp, messages, site);
  }

  public URI address() {
    return staff.address();
  }

  @Override
  public void close() throws IOException {
    staff.close();
    vote.close();
  }
}
