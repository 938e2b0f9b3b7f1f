package org.quorate.registrar.issue;

import java.io.IOException;
import java.net.URI;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.quorate.base.PendingFile;
import org.quorate.base.SecretDraft;
import org.quorate.election.CredentialSeed;
import org.quorate.election.ElectionFolder;
import org.quorate.election.KeyFile;
import org.quorate.election.Progress;
import org.quorate.election.RollHalves;
import org.quorate.election.SetUp;
import org.quorate.memberlist.Banding;
import org.quorate.memberlist.Census;
import org.quorate.memberlist.Header;
import org.quorate.memberlist.MemberList;
import org.quorate.memberlist.RollColumns;
import org.quorate.memberlist.SteadyList;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.roll.Credential;
import org.quorate.registrar.Details;
import org.quorate.registrar.MemberRow;
import org.quorate.registrar.migration.EarlierBackup;
import org.quorate.registrar.store.Register;
import org.quorate.registrar.store.RegisterBuilder;
import org.quorate.registrar.store.RegisterFiles;
import org.quorate.registrar.store.RegisterFormat;
import org.quorate.registrar.store.RegisterKey;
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

  /**
   * What {@code roll publish} came to.
   *
   * @param next what one of two registrars must do before there can be a roll
   */
  public record Published(MemberList.Checked list, Optional<String> next) {}

  /**
   * Makes the secret and the roll. Run again with the same secret, it writes the same roll.
   *
   * @param number 1 or 2 for one of two registrars, or 0 for the only one
   */
  public Published publishRoll(int number) throws IOException {
    SetUp setUp = SetUp.open(election, progress);
    ElectionFolder.requireOutside(election, secret);
    boolean two = setUp.definition().registrars() == 2;
    if (two ? number != 1 && number != 2 : number != 0) {
      throw new IllegalArgumentException(
          two
              ? "this election has two registrars, who each run `quorate roll publish` with --registrar 1 or --registrar 2."
              : "this election has one registrar, so leave out --registrar.");
    }
    if (setUp.hasRoll() && !Files.exists(secret)) {
      throw new IllegalStateException(
          "%s has a roll already, but there is no secret at %s. Name that roll's secret, or start again from `quorate election define`."
              .formatted(election, secret));
    }
    MemberList.Checked checked = list.check(progress);

    Banding banding = Banding.of(setUp.definition());
    if (!Files.exists(secret)) {
      banding.requireFit(list, checked, progress);
      PublishedIds.beside(secret).write(list, progress);
      CredentialSeed.generate(setUp.definition(), checked.digest()).write(secret);
    }
    CredentialSeed seed = seedFor(setUp);
    var _ = PublishedIds.beside(secret).rowsOf(list, checked, seed, progress);
    checked = checked.warning(Census.unreadWeights(list, banding.columns()));
    if (two) {
      RollHalves halves = new RollHalves(election, setUp.definition(), seed, secret, number);
      return new Published(
          checked,
          halves.publish(
              setUp, SortedIds.of(list, progress).digestWith(banding.bandsOfRows(list, progress))));
    }
    setUp.publishRoll(seed);
    return new Published(checked, Optional.empty());
  }

  /**
   * Writes the mail-merge file, and then puts a {@link Register} in place of the seed. Where the
   * roll cannot be amended it just erases the seed. Nothing is written unless the manifest is
   * signed and every code has its key in the manifest's roll. The codes work under that manifest's
   * id alone.
   *
   * @param site the address of the voting page
   */
  public MemberList.Checked issueCodes(URI site, Path out) throws IOException {
    Links.requireSafe(site);
    ElectionFolder.requireOutside(election, out);
    if (Files.exists(out) && !CodesFile.isOne(out)) {
      throw new FileAlreadyExistsException(out.toString());
    }
    SetUp setUp = SetUp.open(election, progress);
    if (!setUp.isFinished()) {
      throw new IllegalStateException(
          "codes go out only after the manifest is signed. Run `quorate election assemble` first.");
    }
    SteadyList steady = new SteadyList(list);
    steady.forEach("Reading the list", progress, _ -> {});
    MemberList.Checked checked = list.checkAgain(progress);
    CredentialSeed seed = seedFor(setUp);
    PublishedIds ids = PublishedIds.beside(secret);
    int[] rows = ids.rowsOf(list, checked, seed, progress);
    ElectionFolder folder = ElectionFolder.openAndCheck(election, progress);
    Manifest manifest = folder.manifest();
    int number = 1;
    int[] bands = Banding.of(manifest.definition()).bandsOfRows(list, progress);
    int[] rollOrder;
    if (manifest.definition().registrars() == 2) {
      number = RollHalves.numberOf(seed, folder);
      RollHalves halves = new RollHalves(election, manifest.definition(), seed, secret, number);
      SortedIds sorted = SortedIds.of(list, progress);
      halves.checkRoll(folder, sorted.digestWith(bands));
      rows = sorted.ranks();
      rollOrder = halves.rollOrder(folder, SortedIds.moved(bands, rows));
    } else {
      setUp.checkRollMatches(seed);
      rollOrder = seed.rollOrder(SortedIds.moved(bands, rows));
    }
    int[] places = Arrays.stream(rows).map(row -> rollOrder[row]).toArray();
    Path real = secret.toRealPath();
    boolean amendable = manifest.definition().registrars() > 0;
    Header header = list.header();
    Details.Columns columns =
        Details.Columns.of(
            header, checked.filledColumns(), Banding.of(manifest.definition()).columns());
    RollColumns read =
        new RollColumns(header.idHeading(), header.emailHeading(), columns.headings());
    try (SecretDraft file = SecretDraft.open(out);
        SecretDraft successor = SecretDraft.open(real);
        RegisterBuilder register = amendable ? newRegister(manifest, seed, number, read) : null) {
      if (register != null && manifest.definition().makesBallots()) {
        register.addTransactions();
      }
      Links links = new Links(site, manifest.definition().wordings());
      boolean two = manifest.definition().registrars() == 2;
      CodesFile codes = new CodesFile(file.stream(), columns.headings(), links, two ? number : 0);
      Issue issue =
          new Issue(
              seed,
              manifest,
              places,
              (holder, code) -> {
                codes.add(holder, code, holder.details().cells());
                if (register != null) {
                  register.member(holder);
                }
              });
      steady.forEach("Writing the codes", progress, row -> issue.add(MemberRow.of(row, columns)));
      issue.finish(checked.digest());
      codes.flush();
      if (register != null) {
        register.spares(manifest.definition(), seed);
        register.writeTo(successor);
      }
      // A run that died after this step left the very same file, and the seed.
      file.commitAgain();
      if (amendable) {
        CredentialSeed.replace(real, successor);
      } else {
        CredentialSeed.erase(real);
      }
    }
    PendingFile.delete(ids.file());
    PendingFile.delete(RollHalves.noteBeside(secret));
    return checked;
  }

  private RegisterBuilder newRegister(
      Manifest manifest, CredentialSeed seed, int number, RollColumns columns) throws IOException {
    Credential key = seed.credential(manifest.definition().registrarIndex(number));
    // An earlier release's rehearsal may have left notes under this name.
    EarlierBackup.forget(secret.toRealPath());
    return new RegisterBuilder(
        secret.toRealPath(),
        RegisterFormat.head(manifest, key, columns),
        RegisterKey.generate(KeyFile.passphraseOf(secret)));
  }

  private CredentialSeed seedFor(SetUp setUp) throws IOException {
    if (!Files.exists(secret)) {
      throw new IllegalStateException(
          secret
              + " does not exist. Name the secret that `quorate roll publish` made, or its backup. If the codes were issued already, it was erased then: use that file of codes.");
    }
    if (RegisterFiles.isRegister(secret)) {
      throw new IllegalStateException(
          "the codes were issued already, and cannot be made again: use that file of codes. For a"
              + " member who has lost hers, use `quorate roll replace`.");
    }
    return CredentialSeed.read(secret, setUp.definition());
  }

  /** Gives each row of the list the code of its place in the roll. */
  private static final class Issue {
    private final CredentialSeed seed;
    private final Manifest manifest;
    private final int[] places;
    private final Output out;
    private final MessageDigest digest = Sha256.digest();
    private final List<MemberRow> waiting = new ArrayList<>();
    private int written;

    interface Output {
      void write(MemberRow holder, String code) throws IOException;
    }

    Issue(CredentialSeed seed, Manifest manifest, int[] places, Output out) {
      this.seed = seed;
      this.manifest = manifest;
      this.places = places;
      this.out = out;
    }

    void add(MemberRow member) throws IOException {
      MemberList.addTo(digest, member.id());
      waiting.add(member);
      if (waiting.size() == ROWS_AT_ONCE) {
        write();
      }
    }

    /** The list was read a second time, so this checks that it did not change in between. */
    void finish(byte[] checkedDigest) throws IOException {
      if (!Arrays.equals(digest.digest(), checkedDigest)) {
        throw new IllegalStateException("the list changed while it was read. Try again.");
      }
      write();
    }

    private void write() throws IOException {
      List<Credential> credentials =
          seed.credentials(Arrays.copyOfRange(places, written, written + waiting.size()));
      for (int i = 0; i < waiting.size(); i++) {
        out.write(waiting.get(i).at(places[written + i]), credentials.get(i).code(manifest));
      }
      written += waiting.size();
      waiting.clear();
    }
  }
}
