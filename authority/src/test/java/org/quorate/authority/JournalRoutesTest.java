package org.quorate.authority;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.authority.counting.Erasure;
import org.quorate.election.NotYetNote;
import org.quorate.net.Caller;
import org.quorate.net.Pin;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.protocol.entries.Amendment;
import org.quorate.protocol.journal.Contents;
import org.quorate.protocol.journal.JournalKey;
import org.quorate.protocol.journal.JournalReply;
import org.quorate.protocol.journal.JournalReply.Result;
import org.quorate.protocol.journal.JournalRequest;
import org.quorate.protocol.journal.TermClaim;
import org.quorate.protocol.journal.Transaction;
import org.quorate.protocol.journal.TransactionHeader;

/** What one real authority does for the registrar. */
class JournalRoutesTest {
  private static final int MEMBERS = 5;

  @TempDir Path folder;
  private final MemoryNetwork network = new MemoryNetwork();
  private final TestClock clock = new TestClock(Fixture.OPENS);
  private Fixture fixture;
  private JournalKey key;
  private AuthorityNode node;
  private Path file;

  @BeforeEach
  void begin() throws IOException {
    fixture = new Fixture(folder.resolve("set-up"), e -> e.members(MEMBERS).spares(2));
    key =
        new JournalKey(
            fixture.manifest, fixture.key(fixture.definition.registrarIndex(1)), new byte[32]);
    file = folder.resolve("data/journals/registrar-1");
    NotYetNote.writeBesideKeys(fixture.election.authorityKeyFile(1), fixture.definition);
    start();
  }

  @AfterEach
  void stop() {
    node.close();
    network.close();
  }

  private void start() throws IOException {
    var config = fixture.config(1, folder.resolve("data"), clock);
    node = AuthorityNode.start(config.withKeyFile(fixture.election.authorityKeyFile(1)), network);
  }

  private void restart() throws IOException {
    node.close();
    start();
  }

  private Response send(Request request) {
    return network.handlers.get(fixture.definition.authority(1).counter()).handle(request).join();
  }

  private Response send(JournalRequest request) {
    return send(Request.post(JournalRequest.PATH, request.sign(key, 1)));
  }

  private JournalReply ask(JournalRequest request) {
    return JournalReply.decode(key.author(), send(request).body());
  }

  private Result claim(long term) {
    return ask(new JournalRequest.Claim(TermClaim.sign(key, term))).result();
  }

  private JournalRequest append(long term, Transaction... chain) {
    return new JournalRequest.Append(TermClaim.sign(key, term), List.of(chain));
  }

  private Transaction after(Transaction last, long term, Contents contents) {
    return last == null
        ? Transaction.sign(key, term, 1, TransactionHeader.START, contents)
        : Transaction.sign(key, term, last.header().number() + 1, last.header().hash(), contents);
  }

  private Contents revocation() {
    return new Contents(
        List.of(fixture.election.amendment(1, Amendment.NONE)), List.of(), new byte[9]);
  }

  @Test
  void theTermTheChainAndAReplacedTailOutlastARestart() throws IOException {
    Transaction first = after(null, 5, Contents.NONE);
    Transaction replaced = after(first, 5, revocation());
    Transaction second = after(first, 7, Contents.NONE);
    assertEquals(Result.UNCLAIMED, ask(append(5, first)).result());
    assertEquals(Result.DONE, claim(5));
    assertEquals(Result.GAP, ask(append(5, replaced)).result());
    assertEquals(2, ask(append(5, first, replaced)).size());
    assertEquals(2, ask(append(5, first)).size());
    assertEquals(Result.DONE, ask(append(7, second)).result());
    restart();

    assertEquals(Result.SUPERSEDED, claim(7));
    assertEquals(Result.SUPERSEDED, ask(append(5, replaced)).result());
    JournalReply reply = ask(new JournalRequest.Read(2));
    assertTrue(reply.isWitness());
    assertEquals(1, reply.transactions().size());
    assertArrayEquals(second.encode(), reply.transactions().getFirst().encode());
  }

  @Test
  void aStoreWithARottenRecordIsNoWitnessUntilItIsRefilled() throws IOException {
    Transaction first = after(null, 5, revocation());
    Transaction second = after(first, 5, Contents.NONE);
    claim(5);
    ask(append(5, first, second));
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length / 2] ^= 1;
    Files.write(file, bytes);

    assertEquals(503, send(new JournalRequest.Read(1)).status());
    assertFalse(ask(new JournalRequest.Read(1)).isWitness());
    claim(6);
    assertFalse(ask(append(6, first, second)).isWitness());
    assertTrue(ask(append(6, after(second, 6, Contents.NONE))).isWitness());
  }

  @Test
  void aStoreThatIsPutBackFromACopyKeepsItsChainAndIsNoWitness() throws Exception {
    Transaction first = after(null, 5, revocation());
    Transaction second = after(first, 5, Contents.NONE);
    claim(5);
    ask(append(5, first));
    copy(file.getParent(), folder.resolve("backup"));
    ask(append(5, second));
    node.close();
    copy(folder.resolve("backup"), file.getParent());
    start();

    assertFalse(ask(new JournalRequest.Read(0)).isWitness());
    restart();
    assertEquals(1, ask(new JournalRequest.Read(1)).transactions().size());
    assertEquals(Result.UNCLAIMED, ask(append(5, second)).result());
    claim(6);
    assertTrue(ask(append(6, second, after(second, 6, Contents.NONE))).isWitness());
    restart();
    assertTrue(ask(new JournalRequest.Read(0)).isWitness());
  }

  private static void copy(Path from, Path to) throws Exception {
    assertEquals(
        0, new ProcessBuilder("cp", "-aT", from.toString(), to.toString()).start().waitFor());
  }

  @Test
  void aFullStoreRefusesMoreAndStillGivesWhatItHas() {
    Contents longest = new Contents(List.of(), List.of(), new byte[Contents.MAX_BYTES]);
    claim(5);
    Transaction next = after(null, 5, longest);
    while (next.header().number() < 100 && send(append(5, next)).status() == 200) {
      next = after(next, 5, longest);
    }

    assertEquals(503, send(append(5, next)).status());
    assertEquals(64, ask(new JournalRequest.Read(64)).size());
    assertEquals(200, send(Request.get("/status")).status());
  }

  @Test
  void onlyANodeReadsWithNoSignature() {
    byte[] read = JournalRequest.unsigned(1, new JournalRequest.Read(1));
    Map<Pin, Integer> statuses =
        Map.of(
            Pin.of(fixture.definition.replica(2).pin()),
            200,
            Pin.of(fixture.definition.authority(2).pin()),
            200,
            Pin.of(new byte[32]),
            422);

    statuses.forEach(
        (pin, status) -> {
          var post = new Request("POST", JournalRequest.PATH, read, Map.of(), new Caller(1, pin));
          assertEquals(status, send(post).status());
        });
    assertEquals(422, send(Request.post(JournalRequest.PATH, read)).status());
    assertEquals(422, send(Request.post(JournalRequest.PATH, new byte[] {1, 0x52, 1, 1})).status());
  }

  @Test
  void aStoredAmendmentEndsBothNotesThoughTheDataFolderIsThenLost() throws IOException {
    Transaction first = after(null, 5, Contents.NONE);
    claim(5);
    assertTrue(send(append(5, first)).headers().containsKey(NotYetNote.NO_AMENDMENT_HEADER));
    assertEquals(200, send(Request.get(NotYetNote.NO_LOG_PATH)).status());
    ask(append(5, after(first, 5, revocation())));
    assertEquals(409, send(Request.get(NotYetNote.NO_LOG_PATH)).status());
    node.close();
    Files.move(folder.resolve("data"), folder.resolve("lost"));
    start();

    assertEquals(404, send(Request.get(NotYetNote.NO_LOG_PATH)).status());
    assertFalse(
        send(new JournalRequest.Read(0)).headers().containsKey(NotYetNote.NO_AMENDMENT_HEADER));
  }

  @Test
  void erasingAnAuthorityDeletesTheJournal() throws IOException {
    claim(5);
    node.close();
    assertTrue(Files.exists(file));

    Path keys = fixture.election.authorityKeyFile(1);
    Erasure.erase(fixture.election.folder(), keys, folder.resolve("data"), true, List.of());
    assertFalse(Files.exists(file));
  }
}
