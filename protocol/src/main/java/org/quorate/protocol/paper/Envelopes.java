package org.quorate.protocol.paper;

import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.base.Malformed;
import org.quorate.protocol.definition.Parameters;
import org.quorate.protocol.encoding.FieldCodec;
import org.quorate.protocol.encoding.Format;
import org.quorate.protocol.encoding.Sizes;

/**
 * The roll indexes whose paper ballots were accepted, ascending.
 *
 * @param letters what stood on each one's envelope, or nothing in version 1 of paper voting
 */
public record Envelopes(List<Integer> members, List<Letter> letters) {
  /** The index that she had when her letter was printed, and its signature. */
  public record Letter(int index, byte[] signature) {}

  public Envelopes(List<Integer> members) {
    this(members, List.of());
  }

  public Envelopes {
    members = List.copyOf(members);
    letters = List.copyOf(letters);
    for (int i = 1; i < members.size(); i++) {
      if (members.get(i - 1) >= members.get(i)) {
        throw new Malformed("envelope " + members.get(i) + " is listed twice, or out of order");
      }
    }
  }

  public static int maxBytes(Parameters parameters) {
    return (int)
        Math.min(
            1 << 30,
            Sizes.HEADER + (2 * Integer.BYTES + Sizes.SIGNATURE) * (1L + parameters.voters()));
  }

  public static Envelopes decode(byte[] bytes) {
    return Format.ENVELOPES.read(
        bytes,
        in -> {
          List<Integer> members = in.countedList(bytes.length / Integer.BYTES, ByteReader::u32);
          return new Envelopes(
              members,
              in.list(
                  in.remaining() == 0 ? 0 : members.size(),
                  _ -> new Letter(in.u32(), FieldCodec.signature(in))));
        });
  }

  public byte[] encode() {
    ByteWriter out = Format.ENVELOPES.writer().countedList(members, (member, to) -> to.u32(member));
    letters.forEach(letter -> out.u32(letter.index).raw(letter.signature));
    return out.bytes();
  }

  /** How many there are in each band that has any. */
  public SortedMap<Integer, Long> byBand(Parameters parameters) {
    return members.stream()
        .collect(Collectors.groupingBy(parameters::band, TreeMap::new, Collectors.counting()));
  }
}
