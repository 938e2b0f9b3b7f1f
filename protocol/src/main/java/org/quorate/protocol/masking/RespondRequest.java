package org.quorate.protocol.masking;

import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.group.Scalar;
import org.quorate.protocol.ballot.Responses;
import org.quorate.protocol.definition.Parameters;
import org.quorate.protocol.encoding.FieldCodec;
import org.quorate.protocol.encoding.Format;
import org.quorate.protocol.encoding.Sizes;

/** The body of step 4: f~, z1~ and z2~, and the opening of her own challenge c. */
record RespondRequest(Responses responses, Scalar c, byte[] salt) {
  static RespondRequest decode(Parameters parameters, byte[] body) {
    return ByteReader.whole(
        "response",
        body,
        in ->
            new RespondRequest(
                Responses.read(parameters, in), FieldCodec.scalar(in), in.bytes32()));
  }

  static int bytes(Parameters parameters) {
    return (parameters.layout().sent() + 3) * Sizes.SCALAR + Sizes.HASH;
  }

  byte[] encode() {
    return responses
        .write(new ByteWriter(Format.REQUEST.typicalBytes()))
        .raw(c.encode())
        .raw(salt)
        .bytes();
  }
}
