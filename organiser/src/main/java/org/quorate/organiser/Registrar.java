package org.quorate.organiser;

import java.io.IOException;
import java.net.URI;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.quorate.base.PendingFile;
import org.quorate.election.CredentialSeed;
import org.quorate.election.ElectionFolder;
import org.quorate.election.Progress;
import org.quorate.election.SetUp;
import org.quorate.organiser.MemberRows.Row;
import org.quorate.protocol.Credential;
import org.quorate.protocol.Manifest;
import org.quorate.tlog.Sha256;

/**
 * The registrar's two steps: publish the roll, and, once the manifest is signed, issue the codes.
 *
 * @param election the election's folder
 * @param secret the private file that holds the {@link CredentialSeed} between the steps
 */
public record Registrar(MemberList list, Path election, Path secret, Progress progress) {
  /** Rows whose credentials are derived in one call. */
  private static final int ROWS_AT_ONCE = 1024;

  private static final Set<String> LOOPBACK = Set.of("localhost", "127.0.0.1", "[::1]");

  /** Makes the secret and the roll. Run again with the same secret, it writes the same roll. */
  public MemberList.Checked publishRoll() throws IOException {
    SetUp setUp = SetUp.open(election, progress);
    ElectionFolder.requireOutside(election, secret);
    if (setUp.hasRoll() && !Files.exists(secret)) {
      throw new IllegalStateException(
          "%s has a roll already, but there is no secret at %s. Name that roll's secret, or start again from `quorate election define`."
              .formatted(election, secret));
    }
    MemberList.Checked checked = list.check(progress);
    if (checked.members() != setUp.definition().members()) {
      throw new IllegalArgumentException(
          "%s has %d members, but the election is defined for %d. Correct the list, or set members in the election file and define it again."
              .formatted(list.file(), checked.members(), setUp.definition().members()));
    }
    if (!Files.exists(secret)) {
      CredentialSeed.generate(setUp.definition(), checked.digest()).write(secret);
    }
    setUp.publishRoll(seedFor(checked, setUp));
    return checked;
  }

  /**
   * Writes the mail-merge file and then erases the secret. Nothing is written unless the manifest
   * is signed and every code has its key in the manifest's roll. The codes work under that
   * manifest's id alone.
   *
   * @param site the address of the voting page
   */
  public MemberList.Checked issueCodes(URI site, Path out) throws IOException {
    requireSafe(site);
    ElectionFolder.requireOutside(election, out);
    if (Files.exists(out)) {
      throw new FileAlreadyExistsException(out.toString());
    }
    SetUp setUp = SetUp.open(election, progress);
    if (!setUp.isFinished()) {
      throw new IllegalStateException(
          "codes go out only after the manifest is signed. Run `quorate election assemble` first.");
    }
    MemberList.Checked checked = list.check(progress);
    CredentialSeed seed = seedFor(checked, setUp);
    Manifest manifest = ElectionFolder.openAndCheck(election, progress).manifest();
    setUp.checkRollMatches(seed);
    try (PendingFile file = PendingFile.openSecret(out)) {
      Letters letters =
          new Letters(
              seed,
              manifest,
              site,
              new Csv(file.stream(), "member_id", "name", "email", "code", "link"));
      list.forEach("Writing the codes", progress, letters::add);
      letters.finish();
      file.commitNew();
    }
    CredentialSeed.erase(secret);
    return checked;
  }

  private CredentialSeed seedFor(MemberList.Checked checked, SetUp setUp) throws IOException {
    if (!Files.exists(secret)) {
      throw new IllegalStateException(
          secret
              + " does not exist. Name the secret that `quorate roll publish` made, or its backup. If the codes were issued already, it was erased then: use that file of codes.");
    }
    CredentialSeed seed = CredentialSeed.read(secret, setUp.definition());
    if (!seed.isForList(checked.digest())) {
      throw listChanged();
    }
    return seed;
  }

  private static IllegalArgumentException listChanged() {
    return new IllegalArgumentException(
        "the list's ids, or their order, differ from when the roll was made. Use that list;"
            + " only names and e-mail addresses may change.");
  }

  private static void requireSafe(URI site) {
    boolean secure =
        site.getHost() != null
            && ("https".equals(site.getScheme())
                || ("http".equals(site.getScheme()) && LOOPBACK.contains(site.getHost())));
    if (!secure || site.getRawFragment() != null) {
      throw new IllegalArgumentException(
          "the voting page's address must start with https:// and hold no #, as in"
              + " https://vote.example.org/");
    }
  }

  /** Gives each row of the list the code of its place in the roll. */
  private static final class Letters {
    private final CredentialSeed seed;
    private final Manifest manifest;
    private final String linkStart;
    private final Csv out;
    private final int[] order;
    private final MessageDigest digest = Sha256.digest();
    private final List<Row> waiting = new ArrayList<>();
    private int written;

    Letters(CredentialSeed seed, Manifest manifest, URI site, Csv out) {
      this.seed = seed;
      this.manifest = manifest;
      this.linkStart = site.toASCIIString() + "#";
      this.out = out;
      this.order = seed.rollOrder();
    }

    void add(Row row) throws IOException {
      MemberList.addTo(digest, row);
      waiting.add(row);
      if (waiting.size() == ROWS_AT_ONCE) {
        write();
      }
    }

    /** The list was read a second time, so this checks that it did not change in between. */
    void finish() throws IOException {
      write();
      out.flush();
      if (!seed.isForList(digest.digest())) {
        throw listChanged();
      }
    }

    private void write() throws IOException {
      List<Credential> credentials =
          seed.credentials(Arrays.copyOfRange(order, written, written + waiting.size()));
      for (int i = 0; i < waiting.size(); i++) {
        Row row = waiting.get(i);
        String code = credentials.get(i).code(manifest);
        out.row(row.id(), row.name(), row.email(), code, linkStart + code);
      }
      written += waiting.size();
      waiting.clear();
    }
  }
}
