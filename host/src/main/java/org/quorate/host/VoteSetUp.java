package org.quorate.host;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.quorate.base.ByteReader;
import org.quorate.base.PendingFile;
import org.quorate.base.Require;
import org.quorate.election.AuthorityKeyring;
import org.quorate.election.ElectionFolder;
import org.quorate.election.EscrowKeyFile;
import org.quorate.election.HexFields;
import org.quorate.election.Keyring;
import org.quorate.election.Progress;
import org.quorate.election.SetUp;
import org.quorate.election.SigningRecord;
import org.quorate.election.standing.Acceptance;
import org.quorate.election.standing.HostAnswer;
import org.quorate.election.standing.HostAnswer.Stage;
import org.quorate.election.standing.OrganiserCall;
import org.quorate.election.standing.VoteRequest;
import org.quorate.group.SigningKey;
import org.quorate.protocol.definition.Definition;
import org.quorate.tlog.Sha256;

/**
 * A host's side of one vote's set-up. A step that does not fit the stage is ignored, so each is
 * safe to repeat, and the answer says what is wanted next. For one thread at a time.
 */
final class VoteSetUp {
  private static final byte[] NONE = new byte[0];

  private final VoteFolder folder;
  private final VoteRequest request;
  private final SigningKey signing;
  private final Path roll;
  private final Path partOfRoll;

  /** This organisation's number among the authorities, or 0. */
  private final int number;

  /** It remembers having checked the roll. */
  private @Nullable SetUp steps;

  VoteSetUp(VoteFolder folder, VoteRequest request, SigningKey signing) {
    this.folder = folder;
    this.request = request;
    this.signing = signing;
    roll = folder.election.resolve(ElectionFolder.columnName(0));
    partOfRoll = folder.partOfRoll;
    number = request.authorities().indexOf(folder.self) + 1;
  }

  /** Only for a vote that has been agreed to. */
  HostAnswer answer(OrganiserCall call) throws IOException {
    Stage stage = stage();
    if (stage == Stage.WANTS_ACCEPTANCES) {
      makeKeys(number > 0, "authority", folder.authorityKeys);
      makeKeys(isReplica(), "replica", folder.replicaKeys);
    }
    if (call.step() == stage.step()) {
      switch (call.step()) {
        case ASK, WITHDRAW, EXTEND -> {}
        case DEFINE -> define(call.parts());
        case SEND_ROLL -> takeRoll(call.parts(3));
        case SIGN -> sign(call.parts(authorities()));
        case START -> assemble(call.parts(2 * authorities()));
      }
    }
    if (stage() == Stage.WANTS_ESCROW_KEYS && !Files.exists(escrowKey(number))) {
      publishEscrowKey();
    }
    if (folder.isSetUp()) {
      steps = null;
      return HostAnswer.only(Stage.SET_UP, "");
    }
    return new HostAnswer(
        stage(),
        "",
        Files.exists(partOfRoll) ? Files.size(partOfRoll) : 0,
        acceptance().encode(),
        readIfAny(escrowKey(number)),
        readIfAny(signature(number)));
  }

  private Stage stage() {
    if (folder.isSetUp()) {
      return Stage.SET_UP;
    }
    if (!SetUp.isDefined(folder.election)) {
      return Stage.WANTS_ACCEPTANCES;
    }
    if (!Files.exists(roll)) {
      return Stage.WANTS_ROLL;
    }
    return number > 0 && !Files.exists(signature(number))
        ? Stage.WANTS_ESCROW_KEYS
        : Stage.WANTS_SIGNATURES;
  }

  private static void makeKeys(boolean isSeated, String role, Path file) throws IOException {
    if (isSeated && !Files.exists(file)) {
      Keyring.generate(role).write(file);
    }
  }

  private Acceptance acceptance() throws IOException {
    return Acceptance.sign(
        request,
        number > 0 ? Optional.of(Keyring.read(folder.authorityKeys).card()) : Optional.empty(),
        isReplica() ? Optional.of(Keyring.read(folder.replicaKeys).card()) : Optional.empty(),
        signing);
  }

  private void define(List<byte[]> acceptances) throws IOException {
    Definition definition = request.define(acceptances.stream().map(Acceptance::decode).toList());
    Require.that(
        Arrays.equals(
            acceptances.get(request.organisations().indexOf(folder.self)), acceptance().encode()),
        "it has lost the keys with which it accepted this vote. Ask for a new vote.");
    steps = SetUp.define(folder.election, definition, Progress.NONE);
  }

  private void takeRoll(List<byte[]> parts) throws IOException {
    long offset = ByteReader.whole(parts.get(1), ByteReader::u64);
    long whole = ElectionFolder.columnBytes(request.sketch());
    byte[] piece = parts.get(2);
    try (FileChannel out = FileChannel.open(partOfRoll, CREATE, APPEND)) {
      if (offset == out.size()) {
        Require.that(offset + piece.length <= whole, "the roll is too long.");
        Channels.newOutputStream(out).write(piece);
      }
    }
    // Pieces are not synced, so a power cut may spoil them. She then sends them again.
    if (Files.size(partOfRoll) == whole) {
      if (Arrays.equals(Sha256.ofFile(partOfRoll), parts.getFirst())) {
        PendingFile.createFolder(Objects.requireNonNull(roll.getParent()));
        PendingFile.rename(partOfRoll, roll);
      } else {
        PendingFile.delete(partOfRoll);
      }
    }
  }

  private void publishEscrowKey() throws IOException {
    var _ = steps().publishPart(AuthorityKeyring.read(folder.authorityKeys));
  }

  private void sign(List<byte[]> escrowKeys) throws IOException {
    keep(escrowKeys, this::escrowKey);
    SigningRecord.claim(folder.authorityKeys, steps().check());
    var _ = steps().sign(AuthorityKeyring.read(folder.authorityKeys));
  }

  private void assemble(List<byte[]> parts) throws IOException {
    keep(parts.subList(0, authorities()), this::escrowKey);
    keep(parts.subList(authorities(), parts.size()), this::signature);
    var _ = steps().assemble();
  }

  /** The next step checks them. Its own is never replaced, so it signs and runs only one draft. */
  private void keep(List<byte[]> parts, IntFunction<Path> file) throws IOException {
    for (int j = 1; j <= parts.size(); j++) {
      if (j != number && !Arrays.equals(readIfAny(file.apply(j)), parts.get(j - 1))) {
        var _ = HexFields.decode(parts.get(j - 1));
        PendingFile.replace(file.apply(j), parts.get(j - 1));
      }
    }
  }

  private SetUp steps() throws IOException {
    if (steps == null) {
      steps = SetUp.open(folder.election, Progress.NONE);
    }
    return steps;
  }

  private int authorities() {
    return request.authorities().size();
  }

  private boolean isReplica() {
    return request.replicas().contains(folder.self);
  }

  private Path escrowKey(int authority) {
    return folder.election.resolve(EscrowKeyFile.name(authority));
  }

  private Path signature(int authority) {
    return folder.election.resolve(SetUp.signatureName(authority));
  }

  private static byte[] readIfAny(Path file) throws IOException {
    return Files.exists(file) ? Files.readAllBytes(file) : NONE;
  }
}
