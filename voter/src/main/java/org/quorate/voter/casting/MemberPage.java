package org.quorate.voter.casting;

import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReference;
import org.quorate.boardclient.addresses.Directory;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.definition.Parameters;
import org.quorate.protocol.lights.LightView;
import org.quorate.voter.visit.Kept;
import org.quorate.voter.visit.Surroundings.Election;

/** What one member's tasks share until she reloads. They run in its one mailbox. */
final class MemberPage {
  final Election election;
  final Kept kept;
  final LightView lights;
  final Mailbox mailbox;
  private final Directory directory;

  private final AtomicReference<String> noticesRead = new AtomicReference<>("");

  private MemberPage(Election election, Kept kept, Mailbox mailbox, Directory directory) {
    this.election = election;
    this.kept = kept;
    this.mailbox = mailbox;
    this.directory = directory;
    lights = new LightView(election.threshold(), kept.place, this::servers);
  }

  /** For a member who has just come. */
  static MemberPage of(ClientParts parts) {
    return of(parts, Kept.drawPlace(MemberPage::draw));
  }

  static MemberPage of(ClientParts parts, double place) {
    Election election = election(parts.manifest());
    Mailbox mailbox =
        new Mailbox(
            failure -> {
              throw failure;
            });
    return new MemberPage(
        election, new Kept(election, place, MemberPage::draw), mailbox, parts.network());
  }

  /** The same member's next page. */
  MemberPage reloaded(ClientParts parts) {
    return new MemberPage(election, kept, mailbox, parts.network());
  }

  /** True the first time in a row for each tag of the site's notices. On any thread. */
  boolean isNewTag(String tag) {
    return !tag.equals(noticesRead.getAndSet(tag));
  }

  static int draw(int bound) {
    return ThreadLocalRandom.current().nextInt(bound);
  }

  List<Integer> servers(int authority) {
    return directory.book().serverNumbers(authority);
  }

  private static Election election(Manifest manifest) {
    Definition definition = manifest.definition();
    Parameters parameters = manifest.parameters();
    return new Election(
        parameters.authorities(),
        parameters.threshold(),
        parameters.maxAbsent(),
        definition.replicas().size(),
        definition.faults(),
        definition.opens().toEpochMilli(),
        definition.grace().toMillis());
  }
}
