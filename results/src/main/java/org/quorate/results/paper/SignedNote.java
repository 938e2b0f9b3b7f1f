package org.quorate.results.paper;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.quorate.audit.PaperFiles;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.base.PendingFile;
import org.quorate.boardclient.reading.RecordSource;
import org.quorate.election.HexFields;
import org.quorate.election.SigningRecord;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.encoding.FieldCodec;
import org.quorate.protocol.paper.Envelopes;
import org.quorate.protocol.roll.EnvelopeCode;
import org.quorate.tlog.Sha256;

/**
 * What the paper officer has signed in one election, noted beside her key file. Two counts of
 * different envelopes would show the papers by which they differ, whichever folders they are in.
 * The record's own counts are heeded too, since they may have been signed elsewhere.
 */
final class SignedNote {
  private static final String KIND = "paper-signed";

  /** In place of the codes' hash, for counts that are known only from a record. */
  private static final byte[] UNKNOWN = {0};

  /**
   * The envelopes of one count. In version 1 a record lists only their owners, and one member may
   * have several letters.
   *
   * @param toldByOwners whether the record alone tells which letters these are
   */
  record Opened(Envelopes owners, List<EnvelopeCode> codes, boolean toldByOwners) {
    private byte[] codesHash() {
      return Sha256.of(
          codes.stream().map(code -> code + "\n").collect(joining()).getBytes(US_ASCII));
    }
  }

  /** {@code envelopes} is the SHA-256 of their file, and {@code codes} that of their codes. */
  private record Signed(byte[] envelopes, byte[] codes, Instant at) {
    boolean lists(Envelopes owners) {
      return Arrays.equals(envelopes, Sha256.of(owners.encode()));
    }

    boolean lacksCodes() {
      return Arrays.equals(codes, UNKNOWN);
    }

    boolean bars(Opened next) {
      boolean same =
          lists(next.owners)
              && (lacksCodes() ? next.toldByOwners : Arrays.equals(codes, next.codesHash()));
      return !same && !lists(new Envelopes(List.of()));
    }
  }

  private final Path file;
  private final Path record;
  private final PaperFiles published;

  SignedNote(Manifest manifest, Path keyFile, Path record) throws IOException {
    file = SigningRecord.folder(keyFile).resolve("paper-" + manifest.idHex());
    this.record = record;
    published = new PaperFiles(manifest, RecordSource.folder(record));
  }

  void requireNoOther(Opened next) throws IOException {
    requireNoOther(next, noted());
  }

  private void requireNoOther(Opened next, Optional<Signed> noted) throws IOException {
    if (noted.isPresent() && noted.get().bars(next)) {
      throw refusal(noted.get(), next);
    }
    Optional<Signed> elsewhere =
        inRecord()
            .filter(
                theirs ->
                    noted.stream()
                        .noneMatch(hers -> Arrays.equals(hers.envelopes, theirs.envelopes)))
            .filter(theirs -> theirs.bars(next));
    if (elsewhere.isPresent()) {
      write(elsewhere.get(), noted); // Her next try may be in a fresh folder.
      throw refusal(elsewhere.get(), next);
    }
  }

  private IllegalArgumentException refusal(Signed earlier, Opened next) {
    String what =
        earlier.lacksCodes() && earlier.lists(next.owners)
            ? "counts have been signed for these members, but some had several letters, and the note of which were counted is not here. Copy it to %s from beside the key file that signed. Without it, these may be other envelopes."
                .formatted(file)
            : "counts have been signed for other envelopes.";
    return new IllegalArgumentException(
        "%s Whoever saw both could subtract them, and learn how the few that differ voted. Only if nobody else has seen the earlier counts, delete %s, and any %s, %s and %s, and try again."
            .formatted(
                what,
                file,
                record.resolve(PaperFiles.COUNTS),
                record.resolve(PaperFiles.ENVELOPES),
                record.resolve(PaperFiles.SPARE)));
  }

  /** Mirrors keep the counts with the later time, so a recount gets one whatever the clock says. */
  Instant timeOfNext(Instant now) throws IOException {
    return Stream.concat(
            Stream.of(now.truncatedTo(ChronoUnit.SECONDS)),
            Stream.concat(noted().stream(), inRecord().stream()).map(one -> one.at.plusSeconds(1)))
        .max(Comparator.naturalOrder())
        .orElseThrow();
  }

  /** Notes durably that counts of these are about to be written, or refuses them. */
  void claim(Opened envelopes, Instant at) throws IOException {
    Optional<Signed> noted = noted();
    requireNoOther(envelopes, noted);
    write(new Signed(Sha256.of(envelopes.owners.encode()), envelopes.codesHash(), at), noted);
  }

  private Optional<Signed> inRecord() throws IOException {
    return published
        .signed()
        .map(counts -> new Signed(counts.envelopes(), UNKNOWN, counts.signedAt()));
  }

  private Optional<Signed> noted() throws IOException {
    if (Files.notExists(file)) {
      return Optional.empty();
    }
    return Optional.of(
        HexFields.read(
            file,
            fields ->
                new Signed(
                    fields.expect(KIND).get("envelopes"),
                    fields.get("codes"),
                    FieldCodec.instant(new ByteReader(fields.get("time"))))));
  }

  /** Of two commands that both found no note, only one can write it. */
  private void write(Signed signed, Optional<Signed> found) throws IOException {
    HexFields fields =
        new HexFields(KIND)
            .put("envelopes", signed.envelopes)
            .put("codes", signed.codes)
            .put("time", new ByteWriter().u64(signed.at.toEpochMilli()).bytes());
    if (found.isEmpty()) {
      fields.writeSecret(file);
    } else {
      PendingFile.replaceSecret(file, fields.encode());
    }
  }
}
