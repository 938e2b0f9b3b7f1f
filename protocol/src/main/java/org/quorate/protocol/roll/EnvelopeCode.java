package org.quorate.protocol.roll;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.quorate.base.ByteWriter;
import org.quorate.group.Point;
import org.quorate.group.SigningKey;
import org.quorate.group.VerifyingKey;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.encoding.Hashes;
import org.quorate.protocol.encoding.Label;
import org.quorate.protocol.encoding.Sizes;

/**
 * What stands on a paper ballot's outer envelope: her roll index, and letters that only her voting
 * code can give. So nobody else can send paper in her name, and whoever reads the envelope cannot
 * vote online. They are her signature. In version 1 of paper voting they are a short hash, which
 * the paper officer's key gives too.
 */
public record EnvelopeCode(int member, String letters, Rule rule) {
  /**
   * What its letter says that a new voting code does to the envelope. Each rule gives other
   * letters, so whoever copies a label cannot change its rule.
   */
  public enum Rule {
    /** It no longer counts. Only earlier releases print this. */
    LAPSING(Label.ENVELOPE),
    /** It still counts. */
    LASTING(Label.LASTING_ENVELOPE);

    private final Label label;

    Rule(Label label) {
      this.label = label;
    }
  }

  private static final int BYTES = 5;

  private static final int SHORT_LETTERS = 8;

  /** A signature and a zero, which make 104 letters. */
  private static final int SIGNED_BYTES = Sizes.SIGNATURE + 1;

  private static final Pattern HASHED = Pattern.compile("E([0-9]{1,10})([0-9A-Z]{8})");
  private static final Pattern SIGNED = Pattern.compile("E([0-9]{1,10})([0-9A-Z]{104})");

  /** As the registrar makes it, for a letter. A signed one is always lasting. */
  public static EnvelopeCode of(Manifest manifest, Credential credential, Rule rule) {
    MemberKey key = MemberKey.derive(manifest, List.of(credential)).getFirst();
    if (areSigned(manifest.definition())) {
      return signed(
          key.member(),
          key.signing()
              .signRepeatably(Label.SIGNED_ENVELOPE.text(), statement(manifest, key.member())));
    }
    Point officer = manifest.definition().paperVoting().orElseThrow().key().point();
    return of(manifest, key.member(), officer.multiply(key.signing().scalar()), rule);
  }

  /** One of the right length that is nobody's, for a preview. */
  public static EnvelopeCode specimen(Definition definition) {
    return areSigned(definition)
        ? signed(0, new byte[0])
        : new EnvelopeCode(0, "0".repeat(SHORT_LETTERS), Rule.LASTING);
  }

  public static boolean areSigned(Definition definition) {
    return definition.paperVersion() > 1;
  }

  private static EnvelopeCode signed(int member, byte[] signature) {
    return new EnvelopeCode(
        member,
        TypedCode.plain(TypedCode.format(Arrays.copyOf(signature, SIGNED_BYTES))),
        Rule.LASTING);
  }

  private static byte[] statement(Manifest manifest, int member) {
    return manifest.statement(new ByteWriter().u32(member).bytes());
  }

  /** Only a signed code has one. */
  public byte[] signature() {
    return Arrays.copyOf(TypedCode.parse(letters, SIGNED_BYTES), Sizes.SIGNATURE);
  }

  /** Whether this is the signature on an envelope of that roll index. Anyone can tell. */
  public static boolean isSignedBy(
      Manifest manifest, PublicFiles roll, int member, byte[] signature) {
    return VerifyingKey.decode(roll.rollKey(member))
        .verifies(Label.SIGNED_ENVELOPE.text(), statement(manifest, member), signature);
  }

  private static EnvelopeCode of(Manifest manifest, int member, Point shared, Rule rule) {
    byte[] hash =
        Hashes.hash(rule.label.begin().raw(manifest.id()).u32(member).raw(shared.encode()));
    return new EnvelopeCode(
        member, TypedCode.plain(TypedCode.format(Arrays.copyOf(hash, BYTES))), rule);
  }

  /** Whether it has the form of this election's codes, right or wrong. */
  public static boolean isWellFormed(Definition definition, String typed) {
    return parts(definition, typed).matches();
  }

  private static Matcher parts(Definition definition, String typed) {
    return (areSigned(definition) ? SIGNED : HASHED).matcher(TypedCode.plain(typed));
  }

  /** As the paper officer reads it. Empty if it is mistyped, made up, or of another election. */
  public static Optional<EnvelopeCode> check(
      Manifest manifest, PublicFiles roll, SigningKey officer, String typed) {
    Matcher parts = parts(manifest.definition(), typed);
    if (!parts.matches() || Long.parseLong(parts.group(1)) >= manifest.parameters().voters()) {
      return Optional.empty();
    }
    int member = Integer.parseInt(parts.group(1));
    if (areSigned(manifest.definition())) {
      return Optional.of(new EnvelopeCode(member, parts.group(2), Rule.LASTING))
          .filter(code -> code.equals(signed(member, code.signature())))
          .filter(code -> isSignedBy(manifest, roll, member, code.signature()));
    }
    Point shared = Point.decode(roll.rollKey(member)).multiply(officer.scalar());
    return Arrays.stream(Rule.values())
        .map(rule -> of(manifest, member, shared, rule))
        .filter(right -> right.letters.equals(parts.group(2)))
        .findFirst();
  }

  /** How it begins, which is enough to find the envelope. */
  public String shortly() {
    return "E" + member + "-" + letters.substring(0, 4) + "-" + letters.substring(4, SHORT_LETTERS);
  }

  @Override
  public String toString() {
    return shortly() + letters.substring(SHORT_LETTERS).replaceAll(".{4}", "-$0");
  }
}
