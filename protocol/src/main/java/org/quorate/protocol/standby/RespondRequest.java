package org.quorate.protocol.standby;

import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.protocol.ballot.Responses;
import org.quorate.protocol.definition.Parameters;
import org.quorate.protocol.encoding.Format;
import org.quorate.protocol.masking.VoterChallenge;

/** The body of step 4: f~, z1~ and z2~, and the opening of her own challenge c. */
record RespondRequest(Responses responses, VoterChallenge challenge) {
  static RespondRequest decode(Parameters parameters, byte[] body) {
    return ByteReader.whole(
        "response",
        body,
        in ->
            new RespondRequest(
                Responses.read(parameters.allPapers(), in), VoterChallenge.read(in)));
  }

  byte[] encode() {
    return challenge.write(responses.write(new ByteWriter(Format.REQUEST.typicalBytes()))).bytes();
  }
}
