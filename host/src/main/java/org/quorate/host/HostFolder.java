package org.quorate.host;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.quorate.base.DataFolder;
import org.quorate.base.Futures;
import org.quorate.base.PendingFile;
import org.quorate.base.Require;
import org.quorate.election.HexFields;
import org.quorate.election.KeyFile;
import org.quorate.election.SmallFile;
import org.quorate.election.standing.Organisation;
import org.quorate.election.standing.Organiser;
import org.quorate.election.standing.VoteRequest;
import org.quorate.group.SigningKey;
import org.quorate.group.VerifyingKey;
import org.quorate.net.HttpNetwork;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.TlsIdentity;

/**
 * A host's private folder. The service and the operator's commands meet here, and nowhere else, so
 * only she can agree to a vote, and she can do so while the service is down.
 */
public final class HostFolder {
  private static final String KEYS = "host.key";
  private static final String PAGE = "page";
  private static final String KIND = "host-keys";
  private static final int MAX_PERMISSION_BYTES = 1 << 20;
  private static final Pattern ID = Pattern.compile("[0-9a-f]{64}");

  final Path dir;
  final TlsIdentity tls;
  final SigningKey signing;
  private final Organisation self;

  private HostFolder(Path dir, HexFields fields) {
    this.dir = dir;
    tls = TlsIdentity.decode(fields.expect(KIND).get("tls"));
    signing = SigningKey.decode(fields.get("signing"));
    self = Organisation.parse(new String(fields.get("line"), UTF_8));
  }

  /**
   * Makes the organisation's lasting keys. Run again with the same settings, it changes nothing.
   */
  public static HostFolder create(
      Path dir, String name, String address, boolean isAuthority, boolean isReplica)
      throws IOException {
    if (!Files.exists(dir.resolve(KEYS))) {
      TlsIdentity tls = TlsIdentity.generate();
      SigningKey signing = SigningKey.generate();
      String line =
          new Organisation(name, address, isAuthority, isReplica, tls.pin(), signing.verifyingKey())
              .line();
      try (DataFolder folder = DataFolder.open(dir)) {
        new HexFields(KIND)
            .put("tls", tls.encode())
            .put("signing", signing.encode())
            .put("line", line.getBytes(UTF_8))
            .writeSecret(folder.resolve(KEYS));
      }
    }
    HostFolder folder = open(dir);
    Organisation made = folder.self;
    Require.that(
        made.equals(
            new Organisation(name, address, isAuthority, isReplica, made.pin(), made.key())),
        "%s is the folder of %s, at %s, and its line cannot change. Name a new folder."
            .formatted(dir, made.name(), made.address()));
    return folder;
  }

  public static HostFolder open(Path dir) throws IOException {
    Path keys = dir.resolve(KEYS);
    Require.that(
        !Files.notExists(keys),
        dir + " is not a host's folder. Make one with `quorate host init`.");
    KeyFile.requirePrivate(keys, "a host's keys");
    return HexFields.read(keys, fields -> new HostFolder(dir.toAbsolutePath(), fields));
  }

  public Organisation self() {
    return self;
  }

  /** In place of any earlier one for that organiser. Votes that were agreed stay agreed. */
  public void allow(Permission permission) throws IOException {
    PendingFile.replace(fileOf(permission.organiser().key()), permission.encode());
  }

  /** Returns false if she had no permission. */
  public boolean forbid(Organiser organiser) throws IOException {
    boolean had = Files.exists(fileOf(organiser.key()));
    if (had) {
      PendingFile.delete(fileOf(organiser.key()));
    }
    return had;
  }

  Optional<Permission> permission(VerifyingKey organiser) throws IOException {
    Path file = fileOf(organiser);
    return Files.exists(file) ? Optional.of(readPermission(file)) : Optional.empty();
  }

  public List<Permission> permissions() throws IOException {
    List<Permission> all = new ArrayList<>();
    for (Path file : namedByIds(dir.resolve("organisers"))) {
      all.add(readPermission(file));
    }
    return all;
  }

  private static Permission readPermission(Path file) throws IOException {
    return Permission.decode(SmallFile.read(file, MAX_PERMISSION_BYTES));
  }

  private Path fileOf(VerifyingKey organiser) {
    return dir.resolve("organisers").resolve(HexFormat.of().formatHex(organiser.encode()));
  }

  /** Those of the request's organisations that no rule here lists. A name alone proves nothing. */
  public List<Organisation> unknownIn(VoteRequest request) throws IOException {
    List<Organisation> unknown = new ArrayList<>(request.organisations());
    unknown.remove(self);
    permissions().forEach(one -> one.rule().ifPresent(rule -> unknown.removeAll(rule.partners())));
    return unknown;
  }

  void notePageLink(URI link) throws IOException {
    PendingFile.replaceSecret(dir.resolve(PAGE), link.toString().getBytes(UTF_8));
  }

  /** The operator's page at the service's latest start. Whoever has this acts as she does. */
  public URI pageLink() throws IOException {
    Require.that(
        Files.exists(dir.resolve(PAGE)), "start the service first, with `quorate host run`.");
    return URI.create(Files.readString(dir.resolve(PAGE)));
  }

  VoteFolder vote(String id) {
    return new VoteFolder(dir.resolve("votes").resolve(id), self);
  }

  /** An empty folder is left out: a crash came before its request was stored. */
  public List<VoteFolder> votes() throws IOException {
    List<VoteFolder> all = new ArrayList<>();
    for (Path folder : namedByIds(dir.resolve("votes"))) {
      VoteFolder vote = new VoteFolder(folder, self);
      if (vote.wasAsked()) {
        all.add(vote);
      }
    }
    return all;
  }

  /** Removes what a crash left of deleted votes. */
  void finishDeleting() throws IOException {
    Path votes = dir.resolve("votes");
    try (Stream<Path> all = Files.isDirectory(votes) ? Files.list(votes) : Stream.empty()) {
      for (Path left : all.filter(one -> one.toString().endsWith(Ending.DELETED)).toList()) {
        Ending.deleteAll(left);
      }
    }
  }

  /**
   * Has the running service look at that vote's folder now. Returns false if it does not answer.
   */
  public boolean announceChange(VoteFolder vote) {
    Duration patience = Duration.ofSeconds(5);
    Request call = Request.post(HostedVote.WAKE_PATH + vote.id(), new byte[0]);
    try (Network own = HttpNetwork.node(tls, 1)) {
      return Futures.awaitIo(own.send(self.endpoint(), call, patience), patience).status() == 200;
    } catch (IOException _) {
      return false;
    }
  }

  /** By the start of its id. */
  public VoteFolder find(String digits) throws IOException {
    Require.that(
        digits.length() >= VoteFolder.SHOWN_DIGITS,
        "name the vote by the "
            + VoteFolder.SHOWN_DIGITS
            + " digits that `quorate host status` shows.");
    List<VoteFolder> found = votes().stream().filter(vote -> vote.id().startsWith(digits)).toList();
    Require.that(found.size() == 1, "no one vote here has that id. See `quorate host status`.");
    return found.getFirst();
  }

  private static List<Path> namedByIds(Path folder) throws IOException {
    try (Stream<Path> all = Files.isDirectory(folder) ? Files.list(folder) : Stream.empty()) {
      return all.filter(one -> ID.matcher(one.getFileName().toString()).matches())
          .sorted()
          .toList();
    }
  }
}
