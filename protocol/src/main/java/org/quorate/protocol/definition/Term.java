package org.quorate.protocol.definition;

import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;

/**
 * One kind of field at the end of a definition, from version 2. To add one, declare it here, list
 * it in {@link #ALL}, and put its rules in {@link DefinitionRules#checkTerms}.
 *
 * @param <T> the field's value, which must be immutable and have exactly one encoding
 */
public final class Term<T> {
  /** How many ballots the log must hold before the officer may close it. */
  public static final Term<Integer> MINIMUM_TURNOUT =
      new Term<>(0x01, "minimum turnout", ByteReader::u32, (out, ballots) -> out.u32(ballots));

  /** How many registrars sign amendments. Without this term the roll cannot be amended. */
  public static final Term<Integer> REGISTRARS =
      new Term<>(0x02, "number of registrars", ByteReader::u8, (out, count) -> out.u8(count));

  /** How many inactive credentials follow the members' in the roll. */
  public static final Term<Integer> SPARES =
      new Term<>(0x03, "number of spare codes", ByteReader::u32, (out, count) -> out.u32(count));

  /** A rule for each question. Without this term, each is {@link QuestionRule#PLAIN}. */
  public static final Term<List<QuestionRule>> QUESTION_RULES =
      new Term<>(
          0x10,
          "rules of the questions",
          in -> List.copyOf(in.list(in.u16(), QuestionRule::read)),
          (out, rules) -> {
            out.u16(rules.size());
            rules.forEach(rule -> rule.write(out));
          });

  /** With fewer ballots than this, nothing is decided. */
  public static final Term<Integer> QUORUM =
      new Term<>(0x11, "quorum", ByteReader::u32, (out, ballots) -> out.u32(ballots));

  public static final Term<Languages> LANGUAGES =
      new Term<>(0x12, "languages", Languages::read, (out, languages) -> languages.write(out));

  /** From version 3. Without this term, the sections are {@link Sections#single}. */
  public static final Term<Sections> SECTIONS =
      new Term<>(0x20, "sections", Sections::read, (out, sections) -> sections.write(out));

  /** Only beside {@link #SECTIONS}. */
  public static final Term<ListColumns> LIST_COLUMNS =
      new Term<>(0x21, "member list's columns", ListColumns::read, (out, all) -> all.write(out));

  /** From version 3. With it, the log's counts alone decide nothing. */
  public static final Term<PaperVoting> PAPER_VOTING =
      new Term<>(0x22, "paper voting", PaperVoting::read, (out, paper) -> paper.write(out));

  /** From version 3: the address of the page that checks a member's device. */
  public static final Term<String> DEVICE_CHECK =
      new Term<>(0x23, "device checker's address", ByteReader::text, ByteWriter::text);

  /** From version 3: the questions, ascending, whose options each member sees in her own order. */
  public static final Term<List<Integer>> RANDOM_ORDER =
      new Term<>(
          0x24,
          "questions in random order",
          in -> List.copyOf(in.list(in.u16(), ByteReader::u16)),
          (out, questions) -> {
            out.u16(questions.size());
            questions.forEach(out::u16);
          });

  /**
   * For each authority, the number of the replica that the same organisation runs, or 0. Its
   * counter may take that replica's word that a ballot's proofs hold.
   */
  public static final Term<List<Integer>> OWN_REPLICAS =
      new Term<>(
          0x38,
          "authorities' own replicas",
          in -> List.copyOf(in.list(in.u8(), ByteReader::u8)),
          (out, replicas) -> {
            out.u8(replicas.size());
            replicas.forEach(out::u8);
          });

  static final List<Term<?>> ALL =
      List.of(
          MINIMUM_TURNOUT,
          REGISTRARS,
          SPARES,
          QUESTION_RULES,
          QUORUM,
          LANGUAGES,
          SECTIONS,
          LIST_COLUMNS,
          PAPER_VOTING,
          DEVICE_CHECK,
          RANDOM_ORDER,
          OWN_REPLICAS);

  private final int tag;
  private final String noun;
  private final Function<ByteReader, T> read;
  private final BiConsumer<ByteWriter, T> write;

  private Term(
      int tag, String noun, Function<ByteReader, T> read, BiConsumer<ByteWriter, T> write) {
    this.tag = tag;
    this.noun = noun;
    this.read = read;
    this.write = write;
  }

  int tag() {
    return tag;
  }

  T decode(byte[] bytes) {
    return ByteReader.whole(noun, bytes, read);
  }

  byte[] encode(T value) {
    ByteWriter out = new ByteWriter();
    write.accept(out, value);
    return out.bytes();
  }

  @Override
  public String toString() {
    return noun;
  }
}
