package org.quorate.protocol.entries;

import java.time.Instant;
import java.util.List;
import org.quorate.base.ByteWriter;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.encoding.FieldCodec;
import org.quorate.protocol.encoding.Format;

/** The entry that moves the deadline later: t authorities' signatures on the new one. */
public record Extension(Instant deadline, List<ExtensionSignature> signatures) {
  public Extension {
    signatures = List.copyOf(signatures);
  }

  /** Takes the first t of some distinct authorities' signatures on one deadline. */
  public static Extension of(Manifest manifest, List<ExtensionSignature> signatures) {
    return new Extension(signatures.getFirst().deadline(), Signers.threshold(manifest, signatures));
  }

  /** Reads an extension, and checks that t authorities signed it for this election. */
  public static Extension decode(Manifest manifest, byte[] entry) {
    return Format.EXTENSION.read(
        entry,
        in -> {
          Instant deadline = FieldCodec.instant(in);
          return new Extension(
              deadline,
              Signers.readThreshold(
                  manifest, in, one -> ExtensionSignature.read(manifest, deadline, one)));
        });
  }

  static LogEvent event(byte[] entry) {
    return new LogEvent.Extended(FieldCodec.instant(Format.EXTENSION.reader(entry)).toEpochMilli());
  }

  public byte[] encode() {
    ByteWriter out = Format.EXTENSION.writer().u64(deadline.toEpochMilli());
    signatures.forEach(signature -> signature.write(out));
    return out.bytes();
  }
}
