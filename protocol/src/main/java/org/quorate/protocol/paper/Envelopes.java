package org.quorate.protocol.paper;

import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.quorate.base.ByteReader;
import org.quorate.base.Malformed;
import org.quorate.protocol.definition.Parameters;
import org.quorate.protocol.encoding.Format;
import org.quorate.protocol.encoding.Sizes;

/** The roll indexes whose paper ballots were accepted, ascending. */
public record Envelopes(List<Integer> members) {
  public Envelopes {
    members = List.copyOf(members);
    for (int i = 1; i < members.size(); i++) {
      if (members.get(i - 1) >= members.get(i)) {
        throw new Malformed("envelope " + members.get(i) + " is listed twice, or out of order");
      }
    }
  }

  public static int maxBytes(Parameters parameters) {
    return (int) Math.min(1 << 30, Sizes.HEADER + Integer.BYTES * (1L + parameters.voters()));
  }

  public static Envelopes decode(byte[] bytes) {
    return Format.ENVELOPES.read(
        bytes, in -> new Envelopes(in.countedList(bytes.length / Integer.BYTES, ByteReader::u32)));
  }

  public byte[] encode() {
    return Format.ENVELOPES.writer().countedList(members, (member, out) -> out.u32(member)).bytes();
  }

  /** How many there are in each band that has any. */
  public SortedMap<Integer, Long> byBand(Parameters parameters) {
    return members.stream()
        .collect(Collectors.groupingBy(parameters::band, TreeMap::new, Collectors.counting()));
  }
}
