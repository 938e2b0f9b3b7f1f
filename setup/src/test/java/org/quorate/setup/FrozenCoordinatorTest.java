package org.quorate.setup;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.setup.InvitedParties.Seat;

/** A set-up that was begun can be taken up again, with the invitations that were sent. */
class FrozenCoordinatorTest {
  private static final String TOKEN = "0123456789abcdef".repeat(2);

  @Test
  void theInvitedParties(@TempDir Path folder) throws IOException {
    String frozen =
        """
        {"version":1,"seats":[{"role":"replica","number":2,"name":"North","address":"n.example:443",\
        "token":"%s","card":"its card","done":"ab"}],"definition":"cd"}"""
            .formatted(TOKEN);
    Path file = Files.writeString(folder.resolve("parties"), frozen);
    var parties =
        new InvitedParties(
            file, List.of(Seat.open("replica", 2, "North", "n.example:443")), List.of());
    Files.delete(file);
    parties.setDefinition(parties.definition());
    assertEquals(frozen, Files.readString(file));
  }

  @Test
  void anInvitation() {
    String frozen = "quorate://c.example:8443/replica/" + "ef".repeat(32) + "/" + TOKEN;
    assertEquals(TOKEN, Invitation.parse(frozen).token());
    assertEquals(frozen, Invitation.parse(frozen).text());
  }
}
