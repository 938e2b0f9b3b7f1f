package org.quorate.setup;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.jspecify.annotations.Nullable;
import org.quorate.base.DataFolder;
import org.quorate.base.PendingFile;
import org.quorate.election.AuthorityKeyring;
import org.quorate.election.ElectionFolder;
import org.quorate.election.HexFields;
import org.quorate.election.Keyring;
import org.quorate.election.Progress;
import org.quorate.election.SetUp;
import org.quorate.election.SigningRecord;
import org.quorate.memberlist.MemberList;
import org.quorate.net.HttpNetwork;
import org.quorate.net.Network;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.encoding.Entry;
import org.quorate.registrar.issue.Registrar;
import org.quorate.registrar.issue.RollMembers;
import org.quorate.registrar.store.RegisterFiles;
import org.quorate.setup.CoordinatorClient.Stale;
import org.quorate.setup.electionfile.DefinitionSummary;
import org.quorate.tlog.Sha256;

/**
 * One party's side of a set-up. It trusts the coordinator for nothing: the operator confirms the
 * definition, and the party checks every file and assembles the manifest for itself. It works
 * beside the election's folder, which appears only when it is finished. It is safe to run again.
 */
public final class Participant {
  private final Path election;
  private final Path secret;
  private final Operator operator;
  private final @Nullable Keyring keys;
  private final @Nullable MemberList members;
  private String confirmed = "";

  private Participant(
      Path election,
      Path secret,
      Operator operator,
      @Nullable Keyring keys,
      @Nullable MemberList members) {
    this.election = election;
    this.secret = secret;
    this.operator = operator;
    this.keys = keys;
    this.members = members;
  }

  /** An authority, a replica or the officer. It makes the key file if there is none. */
  public static Manifest join(Invitation invitation, Path election, Path keyFile, Operator operator)
      throws IOException, InterruptedException {
    Keyring keys = keysFor(invitation, election, keyFile, operator);
    operator.say("Fingerprint " + keys.card().fingerprint());
    Manifest manifest =
        new Participant(election, keyFile, operator, keys, null)
            .run(invitation, keys.card().encode());
    PendingFile.replace(joinedNote(election), joinedBy(invitation));
    return manifest;
  }

  /** Whether {@link #join} has ended, for this invitation and this folder. */
  public static boolean hasJoined(Invitation invitation, Path election) throws IOException {
    Path note = joinedNote(election);
    return Files.exists(note)
        && Arrays.equals(Files.readAllBytes(note), joinedBy(invitation))
        && SetUpFiles.finished(election).isPresent();
  }

  static Path joinedNote(Path election) {
    return SetUpFiles.beside(election, ".joined");
  }

  private static byte[] joinedBy(Invitation invitation) {
    return new HexFields("joined")
        .put("invitation", Sha256.of(invitation.token().getBytes(UTF_8)))
        .encode();
  }

  /** The keys with which to join. It makes their file if there is none. */
  public static Keyring keysFor(
      Invitation invitation, Path election, Path keyFile, Operator operator) throws IOException {
    requirePlaces(election, keyFile);
    if (!Files.exists(keyFile)) {
      Keyring.generate(invitation.role()).write(keyFile);
      operator.say("Made the keys in " + keyFile + ". Keep them secret, and back them up now.");
    }
    Keyring keys = Keyring.read(keyFile);
    if (!keys.card().role().equals(invitation.role())) {
      throw new IllegalArgumentException(
          "%s has keys for the role %s, and the invitation is for %s. Name another file."
              .formatted(keyFile, keys.card().role(), invitation.role()));
    }
    return keys;
  }

  public static Manifest joinAsRegistrar(
      Invitation invitation, Path election, MemberList members, Path secret, Operator operator)
      throws IOException, InterruptedException {
    requirePlaces(election, secret);
    return new Participant(election, secret, operator, null, members).run(invitation, new byte[0]);
  }

  private static void requirePlaces(Path election, Path secret) throws IOException {
    ElectionFolder.requireOutside(election, secret);
    ElectionFolder.requireOutside(workFolder(election), secret);
    var _ = SetUpFiles.finished(election);
  }

  private static Path workFolder(Path election) {
    return SetUpFiles.beside(election, ".joining");
  }

  private Manifest run(Invitation invitation, byte[] card)
      throws IOException, InterruptedException {
    try (DataFolder work = DataFolder.open(workFolder(election));
        Network network = HttpNetwork.client(1)) {
      CoordinatorClient client = new CoordinatorClient(network, invitation, card, operator);
      Manifest manifest = null;
      while (manifest == null) {
        try {
          String hash = client.awaitDefinition();
          Optional<Manifest> held = finished(election, hash);
          manifest = held.isPresent() ? held.get() : takePart(client, hash, work.resolve(hash));
          if (members != null) {
            installSecret(election, secret, manifest.definition(), members, operator);
          }
          client.reportDone(hash);
        } catch (Stale e) {
          operator.say(
              "The coordinator has changed the definition, or lost a file. Looking again.");
        }
      }
      // Only the lock and the folders of abandoned definitions are left, and those are public.
      try (Stream<Path> left = Files.list(work.path())) {
        for (Path draft :
            left.filter(p -> String.valueOf(p.getFileName()).matches("[0-9a-f]{64}")).toList()) {
          PathUtils.deleteDirectory(draft);
        }
      }
      Files.delete(work.resolve("lock"));
      Files.delete(work.path());
      return manifest;
    }
  }

  private Manifest takePart(CoordinatorClient client, String hash, Path dir)
      throws IOException, InterruptedException, Stale {
    Manifest manifest;
    try {
      client.download(hash, dir, SetUpApi.DEFINITION, Entry.MAX_BYTES);
      SetUp setUp = SetUp.open(dir, operator.progress()).requireCurrentVersion();
      if (!DefinitionSummary.fingerprint(setUp.definition()).equals(hash)) {
        throw new IllegalArgumentException(
            "the coordinator sent another definition than it named.");
      }
      int registrar = setUp.definition().registrars() == 2 ? client.status().number() : 0;
      confirm(setUp.definition(), hash, dir, registrar);
      manifest = exchange(client, hash, dir, setUp, registrar);
    } catch (IllegalArgumentException e) {
      // A wrong file must not outlast the run, or a right one could never take its place.
      PathUtils.deleteDirectory(PendingFile.createFolder(dir));
      throw e;
    }
    SetUpFiles.install(dir, election, operator::say);
    return manifest;
  }

  private void confirm(Definition definition, String hash, Path dir, int registrar)
      throws IOException {
    if (hash.equals(confirmed)) {
      return;
    }
    String who =
        keys != null
            ? Backup.checkAgainst(keys, dir)
            : registrar == 0 ? "the registrar" : "registrar " + registrar + " of 2";
    operator.say(DefinitionSummary.of(definition, Instant.now()) + "\nDefinition " + hash);
    if (keys instanceof AuthorityKeyring) {
      DefinitionSummary.reuseWarning(SigningRecord.others(secret, definition))
          .ifPresent(operator::say);
    }
    if (SetUpFiles.finished(election).isPresent()) {
      operator.say("WARNING: this takes the place of the signed election in " + election + ".");
    }
    operator.say(
        "Compare the Definition line with the other parties, by a route that does not pass through the organiser.");
    operator.confirm(
        (keys instanceof AuthorityKeyring ? "Sign this as " : "Take part in this as ") + who + "?");
    confirmed = hash;
  }

  private Manifest exchange(
      CoordinatorClient client, String hash, Path dir, SetUp setUp, int registrar)
      throws IOException, InterruptedException, Stale {
    if (setUp.isFinished()) {
      return setUp.assemble();
    }
    Definition definition = setUp.definition();
    if (members != null) {
      Registrar own = new Registrar(members, dir, pendingSecret(secret, hash), operator.progress());
      own.publishRoll(registrar);
      // Each of two shows her half only once she has noted the other's commitment.
      for (int step = 0; step < SetUpApi.halves(definition, registrar).size(); step++) {
        client.upload(hash, dir, SetUpApi.halves(definition, registrar).get(step));
        fetch(
            client,
            hash,
            dir,
            definition,
            List.of(SetUpApi.halves(definition, 3 - registrar).get(step)));
        own.publishRoll(registrar);
      }
      // The second keeps the roll that she made, so she accepts only escrow keys that are for that
      // one.
      if (registrar < 2) {
        client.upload(hash, dir, SetUpApi.ROLL);
      }
    }
    fetch(client, hash, dir, definition, List.of(SetUpApi.ROLL));
    if (keys instanceof AuthorityKeyring authority) {
      int j = authority.numberIn(definition);
      setUp.publishPart(authority);
      for (String name : SetUp.partFiles(definition, j)) {
        client.upload(hash, dir, name);
      }
      fetch(client, hash, dir, definition, SetUpApi.parts(definition));
      SigningRecord.claim(secret, setUp.check());
      setUp.sign(authority);
      client.upload(hash, dir, SetUpApi.signature(j));
    }
    fetch(client, hash, dir, definition, SetUpApi.parts(definition));
    fetch(client, hash, dir, definition, SetUpApi.signatures(definition));
    return setUp.assemble();
  }

  private static void fetch(
      CoordinatorClient client, String hash, Path dir, Definition definition, List<String> names)
      throws IOException, InterruptedException, Stale {
    client.awaitFiles(hash, names);
    for (String name : names) {
      client.download(hash, dir, name, SetUpApi.maxBytes(definition, name));
    }
  }

  /** Each definition has a secret of its own, which gets the plain name once it is signed. */
  static Path pendingSecret(Path secret, String hash) {
    return SetUpFiles.beside(secret, "." + hash.substring(0, 16));
  }

  /** How a list differs from the one with which this registrar has made a definition's roll. */
  public static Optional<String> changeOfMembers(
      Definition definition, Path election, MemberList list, Path secret, Progress progress)
      throws IOException {
    String hash = DefinitionSummary.fingerprint(definition);
    Path pending = pendingSecret(secret, hash);
    Path seed = Files.exists(pending) || finished(election, hash).isEmpty() ? pending : secret;
    return Files.exists(seed) && !RegisterFiles.isRegister(seed)
        ? new RollMembers(seed, definition).differenceFrom(list, progress)
        : Optional.empty();
  }

  static Optional<Manifest> finished(Path election, String hash) throws IOException {
    return SetUpFiles.finished(election)
        .filter(m -> DefinitionSummary.fingerprint(m.definition()).equals(hash));
  }

  static void installSecret(
      Path election, Path secret, Definition definition, MemberList list, Operator operator)
      throws IOException {
    String hash = DefinitionSummary.fingerprint(definition);
    String pending = pendingSecret(secret, hash).toString();
    if (Files.exists(secret) && Files.exists(Path.of(pending))) {
      RegisterFiles.lockLike(secret, Path.of(pending));
    }
    try (Stream<Path> siblings =
        Files.list(Objects.requireNonNull(pendingSecret(secret, hash).getParent()))) {
      for (Path file : siblings.filter(path -> path.toString().startsWith(pending)).toList()) {
        SetUpFiles.install(
            file,
            SetUpFiles.beside(secret, file.toString().substring(pending.length())),
            operator::say);
      }
    }
    if (!Files.exists(secret)) {
      throw new IllegalStateException(
          "the roll is signed, but %s does not exist. Give the --secret that you joined with."
              .formatted(secret));
    }
    Optional<String> change =
        changeOfMembers(definition, election, list, secret, operator.progress());
    if (change.isPresent()) {
      throw new IllegalArgumentException(
          change.get() + "\nFor a new roll, ask the organiser to --reset your seat.");
    }
  }
}
