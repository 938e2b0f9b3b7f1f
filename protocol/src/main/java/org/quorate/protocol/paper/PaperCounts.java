package org.quorate.protocol.paper;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.base.Malformed;
import org.quorate.group.SigningKey;
import org.quorate.group.VerifyingKey;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.definition.Parameters;
import org.quorate.protocol.definition.QuestionRule;
import org.quorate.protocol.definition.Sections;
import org.quorate.protocol.encoding.FieldCodec;
import org.quorate.protocol.encoding.Format;
import org.quorate.protocol.encoding.Label;
import org.quorate.protocol.encoding.Sizes;
import org.quorate.tlog.Sha256;
import org.quorate.tlog.TreeHead;

/**
 * What the paper officer signs. Nobody can verify that it is what the papers said.
 *
 * @param close the log's head just after its close entry
 * @param envelopes the SHA-256 of the {@link Envelopes}
 * @param ballots how many of those are in each band that has any
 * @param appointments those of the deputy who signs, or none if the paper officer does
 */
public record PaperCounts(
    Instant signedAt,
    TreeHead close,
    byte[] envelopes,
    SortedMap<Integer, Long> ballots,
    List<Counted> groups,
    List<Appointment> appointments) {
  /** A group's votes on each of the election's questions. */
  public record Counted(List<Integer> sections, List<PaperVotes> questions) {}

  /** Room for the fields of fixed length. */
  private static final int FRAME_BYTES = 256;

  /** The paper officer's own. */
  public PaperCounts(
      Instant signedAt,
      TreeHead close,
      byte[] envelopes,
      SortedMap<Integer, Long> ballots,
      List<Counted> groups) {
    this(signedAt, close, envelopes, ballots, groups, List.of());
  }

  public static int maxBytes(Parameters parameters) {
    Sections all = parameters.sections();
    int numbers = 1 + parameters.layout().rules().size() + parameters.layout().answers();
    return FRAME_BYTES
        + parameters.threshold() * Appointment.BYTES
        + Long.BYTES * (all.bands().size() + all.sections().size() * numbers);
  }

  /** Whether these are the counts of this file of {@link Envelopes}. */
  public boolean areFor(byte[] listed) {
    return Arrays.equals(envelopes, Sha256.of(listed));
  }

  public byte[] sign(Manifest manifest, SigningKey officer) {
    ByteWriter out =
        (appointments.isEmpty() ? Format.PAPER_COUNTS : Format.DEPUTYS_PAPER_COUNTS).writer();
    appointments.forEach(one -> one.write(out));
    out.u64(signedAt.toEpochMilli())
        .raw(FieldCodec.encode(close))
        .raw(envelopes)
        .u16(ballots.size());
    ballots.forEach((band, count) -> out.u16(band).u32(count));
    out.u16(groups.size());
    for (Counted group : groups) {
      out.u16(group.sections.size());
      group.sections.forEach(out::u16);
      for (PaperVotes votes : group.questions) {
        out.u64(votes.valid());
        if (votes.valid() > 0) {
          votes.counts().forEach(out::u64);
        }
      }
    }
    return out.raw(officer.sign(Label.PAPER_COUNTS.text(), statement(manifest, out.bytes())))
        .bytes();
  }

  /** Refuses counts that she has not signed, that are for other groups, or that are impossible. */
  public static PaperCounts decode(Manifest manifest, byte[] bytes) {
    Definition definition = manifest.definition();
    int end = Math.max(0, bytes.length - Sizes.SIGNATURE);
    byte[] body = Arrays.copyOf(bytes, end);
    boolean byDeputy = Format.DEPUTYS_PAPER_COUNTS.begins(body);
    ByteReader reader = (byDeputy ? Format.DEPUTYS_PAPER_COUNTS : Format.PAPER_COUNTS).reader(body);
    List<Appointment> appointments =
        reader.list(byDeputy ? definition.threshold() : 0, in -> Appointment.read(manifest, in));
    VerifyingKey key = Appointment.signerUnder(manifest, appointments);
    if (!key.verifies(
        Label.PAPER_COUNTS.text(),
        statement(manifest, body),
        Arrays.copyOfRange(bytes, end, bytes.length))) {
      throw new Malformed("this election's paper officer has not signed them");
    }
    List<QuestionRule> rules = definition.rules();
    PaperCounts counts =
        reader.rest(
            in ->
                new PaperCounts(
                    FieldCodec.instant(in),
                    FieldCodec.head(in),
                    in.bytes32(),
                    readBands(in, definition.sections().bands()),
                    in.list(in.u16(), _ -> readGroup(in, rules)),
                    appointments));
    counts.requireFit(rules, new PaperGroups(definition, counts.ballots));
    return counts;
  }

  private static SortedMap<Integer, Long> readBands(ByteReader in, List<Sections.Band> bands) {
    SortedMap<Integer, Long> ballots = new TreeMap<>();
    int band = -1;
    for (int left = in.u16(); left > 0; left--) {
      band = Parameters.within(in.u16(), band + 1, bands.size() - 1, "the next band");
      ballots.put(
          band, (long) Parameters.within(in.u32(), 1, bands.get(band).size(), "a band's ballots"));
    }
    return ballots;
  }

  private static Counted readGroup(ByteReader in, List<QuestionRule> rules) {
    List<Integer> sections = in.list(in.u16(), ByteReader::u16);
    List<PaperVotes> questions = new ArrayList<>();
    for (QuestionRule rule : rules) {
      long valid = in.u64();
      questions.add(
          valid == 0
              ? PaperVotes.none(rule)
              : new PaperVotes(valid, in.list(rule.answers(), ByteReader::u64)));
    }
    return new Counted(sections, questions);
  }

  private void requireFit(List<QuestionRule> rules, PaperGroups right) {
    if (!groups.stream().map(Counted::sections).toList().equals(right.groups())) {
      throw new Malformed("their groups are not those that the rule gives");
    }
    for (int g = 0; g < groups.size(); g++) {
      for (int q = 0; q < rules.size(); q++) {
        if (!groups.get(g).questions.get(q).fit(rules.get(q), right.cast(g, q))) {
          throw new Malformed("the envelopes cannot give the counts of question " + (q + 1));
        }
      }
    }
  }

  private static byte[] statement(Manifest manifest, byte[] body) {
    return new ByteWriter().raw(manifest.id()).raw(body).bytes();
  }
}
