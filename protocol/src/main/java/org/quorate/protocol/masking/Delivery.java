package org.quorate.protocol.masking;

import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.quorate.base.ByteWriter;
import org.quorate.protocol.definition.AuthoritySet;
import org.quorate.protocol.definition.Parameters;
import org.quorate.protocol.encoding.Format;

/**
 * The reply to an open or a mask request.
 *
 * @param openReply an encoded {@link OpenReply}; empty in the reply to a mask request
 * @param notes each authority's {@link MaskNote}, wrapped if she asked for that
 */
public record Delivery(byte[] openReply, SortedMap<Integer, byte[]> notes) {
  /** Reads the reply to a request of this step. */
  public static Delivery decode(Parameters parameters, CastingRequest.Step step, byte[] bytes) {
    boolean open = step == CastingRequest.Step.OPEN;
    return (open ? Format.OPEN_DELIVERY : Format.DELIVERY)
        .read(
            bytes,
            in -> {
              byte[] openReply = open ? in.raw(in.u16()) : new byte[0];
              SortedMap<Integer, byte[]> notes = new TreeMap<>();
              List<Integer> order = new ArrayList<>();
              for (int left = in.u8(); left > 0; left--) {
                order.add(parameters.checkAuthority(in.u8()));
                notes.put(order.getLast(), in.raw(in.u16()));
              }
              var _ = AuthoritySet.ascending(in, order);
              if (open && openReply.length == 0) {
                throw in.malformed("it has no open reply");
              }
              if (in.u16() != 0) {
                throw in.malformed("its last field is not empty");
              }
              return new Delivery(openReply, notes);
            });
  }

  public byte[] encode() {
    int bytes = notes.values().stream().mapToInt(note -> 3 + note.length).sum();
    bytes += 5 + openReply.length;
    ByteWriter out =
        openReply.length == 0
            ? Format.DELIVERY.sized(bytes)
            : Format.OPEN_DELIVERY.sized(bytes).u16(openReply.length).raw(openReply);
    out.u8(notes.size());
    notes.forEach((authority, note) -> out.u8(authority).u16(note.length).raw(note));
    return out.u16(0).bytes();
  }
}
