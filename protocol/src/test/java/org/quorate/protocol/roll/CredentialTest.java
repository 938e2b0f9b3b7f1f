package org.quorate.protocol.roll;

import static org.junit.jupiter.api.Assertions.assertThrows;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.quorate.base.ByteWriter;
import org.quorate.protocol.encoding.Hashes;
import org.quorate.protocol.standby.Fixtures;

class CredentialTest {
  @Test
  void aCodeThatIsTiedToNoElectionIdIsRefused() {
    byte[] secret = Fixtures.ELECTION.credential(5).secret();
    byte[] check =
        Hashes.hash(
            new ByteWriter()
                .u8(26)
                .raw("quorate/1/credential-check".getBytes(StandardCharsets.US_ASCII))
                .raw(Fixtures.MANIFEST.definition().hash())
                .u32(5)
                .raw(secret));
    String code =
        TypedCode.format(new ByteWriter().u32(5).raw(secret).raw(Arrays.copyOf(check, 5)).bytes());
    assertThrows(IllegalArgumentException.class, () -> Credential.parse(Fixtures.MANIFEST, code));
  }
}
