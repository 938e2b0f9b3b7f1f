package org.quorate.setup;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.quorate.base.PendingFile;
import org.quorate.base.Require;
import org.quorate.election.AuthorityKeyring;
import org.quorate.election.Card;
import org.quorate.election.DisplayText;
import org.quorate.election.ElectionFolder;
import org.quorate.election.Keyring;
import org.quorate.election.OfficerKeyring;
import org.quorate.election.Progress;
import org.quorate.election.ReplicaKeyring;
import org.quorate.election.SafeText;
import org.quorate.election.SetUp;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.standby.StandbyTable;

/**
 * Proves that a copy of a party's keys would bring it back. The public keys are computed afresh
 * from the copy's secrets. The mask seed and the TLS key are bound to those by the file's checksum.
 */
public final class Backup {
  /** One entry would do, since all come from one key. These are spread over the table. */
  private static final int ENTRIES_REBUILT = 8;

  private Backup() {}

  /** Copies a key file, unless the copy exists, and tests that it has the keys of this card. */
  public static void make(Path keyFile, Path copy, Card card) throws IOException {
    if (!Files.exists(copy)) {
      Require.that(
          Files.isDirectory(copy.toAbsolutePath().resolveSibling("")),
          "the folder for " + copy + " does not exist. Is its disk mounted?");
      PendingFile.replaceSecret(copy, Files.readAllBytes(keyFile));
    }
    Require.that(
        !Files.isSameFile(keyFile, copy), copy + " is the key file itself, and no backup.");
    checkAgainst(Keyring.read(copy), card);
  }

  public static void checkAgainst(Keyring keys, Card card) {
    if (!keys.card().equals(card)) {
      throw new IllegalArgumentException(
          "these are the keys of %s, but the card is that of %s. Find the right key file."
              .formatted(keys.card(), card));
    }
  }

  /** Returns who the keys' owner is in this election. */
  public static String checkAgainst(Keyring keys, Path election) throws IOException {
    SetUp setUp = SetUp.open(election, Progress.NONE);
    Definition definition = setUp.definition();
    return switch (keys) {
      case AuthorityKeyring authority -> {
        int j = authority.numberIn(definition);
        if (setUp.isFinished()) {
          rebuildPart(ElectionFolder.open(election), j, authority);
        }
        yield "authority " + j + " (" + SafeText.spelled(definition.authority(j).name()) + ")";
      }
      case ReplicaKeyring replica -> {
        int r = replica.numberIn(definition);
        yield "replica " + r + " (" + SafeText.spelled(definition.replica(r).name()) + ")";
      }
      case OfficerKeyring officer
          when definition
              .paperVoting()
              .filter(paper -> paper.key().equals(officer.signing().verifyingKey()))
              .isPresent() ->
          "the paper officer";
      case OfficerKeyring officer -> {
        requireOfficer(definition, officer);
        yield "the officer";
      }
    };
  }

  public static void requireOfficer(Definition definition, OfficerKeyring officer) {
    byte[] listed = definition.officerKey();
    if (listed == null) {
      throw new IllegalArgumentException(
          "this election names no officer. It closes by itself, at "
              + DisplayText.time(definition.closes(), definition.zone()));
    }
    checkAgainst(officer, Card.officer(listed));
  }

  private static void rebuildPart(ElectionFolder files, int j, AuthorityKeyring keys) {
    Manifest manifest = files.manifest();
    if (manifest.definition().tables() > 0) {
      rebuildEntries(files, j, keys);
    } else if (!Arrays.equals(
        keys.secrets().escrowKey(manifest.definitionHash(), j),
        manifest.draft().parts().get(j - 1))) {
      throw new IllegalArgumentException(
          "these keys do not give authority " + j + "'s escrow key. Tell the organiser.");
    }
  }

  private static void rebuildEntries(ElectionFolder files, int j, AuthorityKeyring keys) {
    Definition definition = files.definition();
    for (long i = 0; i < ENTRIES_REBUILT; i++) {
      int member = (int) (i * definition.members() / ENTRIES_REBUILT);
      byte[] entry =
          StandbyTable.entries(definition, j, keys.secrets(), member, files.rollKey(member));
      if (!Arrays.equals(entry, files.standbyEntry(j, member))) {
        throw new IllegalArgumentException(
            "these keys do not give table %d's entry for member %d. Tell the organiser."
                .formatted(j, member));
      }
    }
  }
}
