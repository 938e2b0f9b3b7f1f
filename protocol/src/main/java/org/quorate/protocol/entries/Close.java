package org.quorate.protocol.entries;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.base.Malformed;
import org.quorate.group.SigningKey;
import org.quorate.group.VerifyingKey;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.encoding.FieldCodec;
import org.quorate.protocol.encoding.Format;
import org.quorate.protocol.encoding.Label;
import org.quorate.tlog.TreeHead;

/** The entry that ends the ballots. */
public sealed interface Close {
  byte[] encode(Manifest manifest);

  boolean byOfficer();

  /** The heads that its signers named. It is valid only in a log that extends them all. */
  List<TreeHead> heads();

  /** The deadline has passed, as t authorities saw. */
  record Scheduled(Instant deadline, List<CloseSignature> signatures) implements Close {
    public Scheduled {
      signatures = List.copyOf(signatures);
    }

    @Override
    public byte[] encode(Manifest manifest) {
      ByteWriter out = Format.SIGNED_CLOSE.writer().u8(0).u64(deadline.toEpochMilli());
      signatures.forEach(signature -> signature.write(out));
      return out.bytes();
    }

    @Override
    public boolean byOfficer() {
      return false;
    }

    @Override
    public List<TreeHead> heads() {
      return signatures.stream().map(CloseSignature::head).toList();
    }
  }

  /** The officer's order, with the time on her clock and the highest head that she saw. */
  record Ordered(Instant time, TreeHead head, byte[] signature) implements Close {
    @Override
    public byte[] encode(Manifest manifest) {
      ByteWriter out = Format.SIGNED_CLOSE.writer().u8(1).u64(time.toEpochMilli());
      return out.raw(FieldCodec.encode(head)).raw(signature).bytes();
    }

    @Override
    public boolean byOfficer() {
      return true;
    }

    @Override
    public List<TreeHead> heads() {
      return List.of(head);
    }
  }

  /**
   * The close of a version 1 election, which names no time and no head.
   *
   * @param order the officer's signature, or null where the replicas' clocks closed the election
   */
  record Version1(byte @Nullable [] order) implements Close {
    @Override
    public byte[] encode(Manifest manifest) {
      ByteWriter out = Format.CLOSE.writer().raw(manifest.id());
      return (order == null ? out.u8(0) : out.u8(1).raw(order)).bytes();
    }

    @Override
    public boolean byOfficer() {
      return order != null;
    }

    @Override
    public List<TreeHead> heads() {
      return List.of();
    }
  }

  /** Takes the first t of some distinct authorities' signatures on one deadline. */
  static Close scheduled(Manifest manifest, List<CloseSignature> signatures) {
    return new Scheduled(signatures.getFirst().deadline(), Signers.threshold(manifest, signatures));
  }

  /**
   * Signs the order to close now. Version 1 has no place for the time and the head.
   *
   * @throws IllegalArgumentException unless the manifest names this key as the officer's
   */
  static Close ordered(Manifest manifest, SigningKey officer, Instant now, TreeHead head) {
    Instant time = now.truncatedTo(ChronoUnit.MILLIS);
    Close close =
        manifest.definition().version() == 1
            ? new Version1(officer.sign(Label.CLOSE.text(), manifest.id()))
            : new Ordered(
                time,
                head,
                officer.sign(Label.ORDER.text(), CloseSignature.statement(manifest, time, head)));
    return decode(manifest, close.encode(manifest));
  }

  /** The time in an entry that claims to be a version 2 order. No signature is checked. */
  static Optional<Instant> timeOfOrder(byte[] entry) {
    if (!Format.SIGNED_CLOSE.begins(entry)) {
      return Optional.empty();
    }
    ByteReader in = Format.SIGNED_CLOSE.reader(entry);
    return in.flag() ? Optional.of(FieldCodec.instant(in)) : Optional.empty();
  }

  /** Reads a close entry of this election, and checks its signatures but not its heads. */
  static Close decode(Manifest manifest, byte[] entry) {
    return manifest.definition().version() == 1
        ? Format.CLOSE.read(entry, in -> readVersion1(manifest, in))
        : Format.SIGNED_CLOSE.read(entry, in -> read(manifest, in));
  }

  private static Close read(Manifest manifest, ByteReader in) {
    boolean byOfficer = in.flag();
    Instant time = FieldCodec.instant(in);
    if (!byOfficer) {
      return new Scheduled(
          time,
          Signers.readThreshold(manifest, in, one -> CloseSignature.read(manifest, time, one)));
    }
    Ordered order = new Ordered(time, FieldCodec.head(in), FieldCodec.signature(in));
    checkOrder(
        manifest,
        Label.ORDER,
        CloseSignature.statement(manifest, time, order.head),
        order.signature);
    return order;
  }

  private static Close readVersion1(Manifest manifest, ByteReader in) {
    if (!Arrays.equals(in.bytes32(), manifest.id())) {
      throw in.malformed("it is for another election");
    }
    if (!in.flag()) {
      return new Version1(null);
    }
    byte[] order = FieldCodec.signature(in);
    checkOrder(manifest, Label.CLOSE, manifest.id(), order);
    return new Version1(order);
  }

  private static void checkOrder(Manifest manifest, Label label, byte[] statement, byte[] order) {
    byte[] key = manifest.definition().officerKey();
    if (key == null) {
      throw new Malformed("this election names no officer: it closes at its closing time");
    }
    if (!VerifyingKey.decode(key).verifies(label.text(), statement, order)) {
      throw new Malformed("the order to close is not signed by the officer's key");
    }
  }
}
