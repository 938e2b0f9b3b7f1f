package org.quorate.protocol.ballot;

import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.protocol.definition.Parameters;

/**
 * What ties masks, challenges and the seal to one attempt by one member.
 *
 * @param id the session id E
 */
public record SessionName(int member, int sealer, byte[] id) {
  public static SessionName read(Parameters parameters, ByteReader in) {
    return new SessionName(
        parameters.checkMember(in.u32()), parameters.checkAuthority(in.u8()), in.bytes32());
  }

  public ByteWriter write(ByteWriter out) {
    return out.u32(member).u8(sealer).raw(id);
  }
}
