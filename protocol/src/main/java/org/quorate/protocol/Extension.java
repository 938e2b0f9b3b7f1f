package org.quorate.protocol;

import java.time.Instant;
import java.util.List;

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
    return Reader.whole(
        Format.EXTENSION,
        entry,
        in -> {
          Instant deadline = in.instant();
          return new Extension(
              deadline,
              Signers.readThreshold(
                  manifest, in, one -> ExtensionSignature.read(manifest, deadline, one)));
        });
  }

  static LogEvent event(byte[] entry) {
    return new LogEvent.Extended(Reader.of(Format.EXTENSION, entry).instant().toEpochMilli());
  }

  public byte[] encode() {
    Writer out = Writer.of(Format.EXTENSION).u64(deadline.toEpochMilli());
    signatures.forEach(signature -> signature.write(out));
    return out.bytes();
  }
}
