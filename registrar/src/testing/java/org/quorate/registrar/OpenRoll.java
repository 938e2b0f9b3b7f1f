package org.quorate.registrar;

import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.function.Executable;
import org.quorate.boardclient.addresses.Endpoints;
import org.quorate.boardclient.journal.JournalReader;
import org.quorate.election.ElectionFolder;
import org.quorate.election.Progress;
import org.quorate.election.SetUp;
import org.quorate.lab.fixture.LocalElection;
import org.quorate.lab.fixture.MemoryJournals;
import org.quorate.memberlist.MemberList;
import org.quorate.net.Network;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.ListColumns;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.definition.Sections;
import org.quorate.protocol.definition.Term;
import org.quorate.protocol.journal.JournalAuthor;
import org.quorate.registrar.changes.Amender;
import org.quorate.registrar.changes.Corrector;
import org.quorate.registrar.changes.RollRecovery;
import org.quorate.registrar.issue.Registrar;
import org.quorate.registrar.store.Register;
import org.quorate.registrar.store.RegisterTurns;

/**
 * An election whose codes are out, on a {@link MemoryBoard}. Member i is Mi, "Member i", at
 * mi@example.org and i Pear Lane. The first half are in the North, and the rest in the South.
 */
public final class OpenRoll {
  public static final URI SITE = URI.create("https://vote.example.org/");

  /** Any two of them are a threshold. */
  public static final int AUTHORITIES = 3;

  public final MemoryBoard board;
  public final MemoryJournals authorities;
  public final Network network;
  public final Manifest manifest;
  public final List<String> notes = new CopyOnWriteArrayList<>();
  public volatile Instant now;

  /** Every code that a command has handed out. */
  public final List<Amender.NewCode> handed = new ArrayList<>();

  private final Path dir;
  private final Path election;

  /** Each section has {@code spares}. */
  public OpenRoll(Path dir, int registrars, int members, int spares) throws IOException {
    this(dir, registrars, members, spares, "Branch");
  }

  OpenRoll(Path dir, int registrars, int members, int spares, String sectionHeading)
      throws IOException {
    this(dir, registrars, members, spares, sectionHeading, UnaryOperator.identity());
  }

  public OpenRoll(
      Path dir,
      int registrars,
      int members,
      int spares,
      String sectionHeading,
      UnaryOperator<Definition> withTerms)
      throws IOException {
    this(
        dir,
        registrars,
        List.of(
            new Sections.Band(0, 1, members / 2, spares, false),
            new Sections.Band(1, 1, members / 2, spares, false)),
        new ListColumns(sectionHeading, ""),
        withTerms);
  }

  /** Sections are states. M1 and M2 have one vote, M3 and M4 two, and the South's M5 and M6 one. */
  static OpenRoll weighted(Path dir) throws IOException {
    return new OpenRoll(
        dir,
        1,
        List.of(
            new Sections.Band(0, 1, 2, 2, false),
            new Sections.Band(0, 2, 2, 2, false),
            new Sections.Band(1, 1, 2, 2, false)),
        new ListColumns("State", "Votes"),
        UnaryOperator.identity());
  }

  private OpenRoll(
      Path dir,
      int registrars,
      List<Sections.Band> bands,
      ListColumns columns,
      UnaryOperator<Definition> withTerms)
      throws IOException {
    this.dir = dir;
    Sections halves =
        new Sections(
            2,
            List.of(1),
            List.of(
                new Sections.Section("North", List.of(0)),
                new Sections.Section("South", List.of(0))),
            bands,
            1);
    LocalElection parties =
        LocalElection.offline(AUTHORITIES, 1)
            .threshold(2)
            .grace(Duration.ofMinutes(5))
            .questions(1)
            .sections(halves)
            .begin(dir.resolve("parties"));
    election = parties.electionDir();
    Definition definition =
        withTerms
            .apply(SetUp.readDefinition(election))
            .with(Term.REGISTRARS, registrars)
            .with(Term.LIST_COLUMNS, columns);
    Files.move(election, dir.resolve("draft"));
    SetUp.define(election, definition, Progress.NONE);
    boolean weighs = !columns.weight().isEmpty();
    List<String> rows = new ArrayList<>();
    rows.add(
        "member_id,name,email,Street,Town,"
            + columns.section()
            + (weighs ? "," + columns.weight() : ""));
    for (Sections.Band band : bands) {
      for (int i = 0; i < band.members(); i++) {
        rows.add(
            "M%d,Member %1$d,m%1$d@example.org,%1$d Pear Lane,Leeds,%s%s"
                .formatted(
                    rows.size(), halves.name(band.section()), weighs ? "," + band.weight() : ""));
      }
    }
    MemberList list = MemberList.of(Files.write(dir.resolve("members.csv"), rows));
    for (int k : registrars == 1 ? List.of(1) : List.of(1, 2, 1)) {
      new Registrar(list, election, secret(k), Progress.NONE).publishRoll(registrars == 1 ? 0 : k);
    }
    SetUp setUp = SetUp.open(election, Progress.NONE);
    for (int j = 1; j <= AUTHORITIES; j++) {
      setUp.publishPart(parties.authorityKeys(j));
    }
    for (int j = 1; j <= AUTHORITIES; j++) {
      setUp.sign(parties.authorityKeys(j));
    }
    manifest = setUp.assemble();
    for (int k = 1; k <= registrars; k++) {
      new Registrar(list, election, secret(k), Progress.NONE).issueCodes(SITE, codes(k));
    }
    board = new MemoryBoard(parties);
    authorities = new MemoryJournals(manifest, parties.folder());
    network = authorities.around(board);
    now = definition.opens();
  }

  public Path secret(int registrar) {
    return dir.resolve("secret-" + registrar);
  }

  /** A copy of her file as it is now, for another machine. */
  public Path copyOf(int registrar, String name) throws IOException {
    return Files.copy(secret(registrar), dir.resolve(name), StandardCopyOption.COPY_ATTRIBUTES);
  }

  public void stopAuthorities() {
    IntStream.rangeClosed(1, AUTHORITIES).forEach(authorities::stop);
  }

  public void startAuthorities() {
    IntStream.rangeClosed(1, AUTHORITIES).forEach(authorities::start);
  }

  public void emptyAuthorities() {
    IntStream.rangeClosed(1, AUTHORITIES).forEach(authorities::empty);
  }

  /** The entries that a restore gets from the authorities. */
  public List<byte[]> stored() throws IOException {
    JournalReader reader =
        new JournalReader(
            JournalAuthor.of(
                manifest, ElectionFolder.open(election), manifest.definition().registrars()),
            network,
            Duration.ofMinutes(1));
    for (int j = 1; j <= AUTHORITIES; j++) {
      var answer =
          network.send(
              Endpoints.counter(manifest.definition(), j),
              reader.question(),
              Duration.ofMinutes(1));
      if (answer.state() == Future.State.SUCCESS) {
        assertTrue(reader.take(j, answer.resultNow()));
      }
    }
    return reader.amendments();
  }

  /** The board loses its disks, and is restored with no help from the registrar. */
  public void restoreBoard() throws IOException {
    board.restore(stored());
  }

  public RollRecovery.Reposted repost(int registrar) throws IOException {
    return new RollRecovery(desk(registrar)).repost(List.of(), Set.of());
  }

  public Path codes(int registrar) {
    return dir.resolve("codes-" + registrar + ".csv");
  }

  /** As a program that has just started has it. */
  public RegisterSession desk(int registrar) throws IOException {
    return desk(secret(registrar));
  }

  public RegisterSession desk(Path file) throws IOException {
    return RegisterSession.of(election, file, network, Duration.ofMinutes(1), notes::add)
        .withClock(() -> now);
  }

  public Amender amender(int registrar, Amender.Action action, Amender.Permit permit)
      throws IOException {
    Path request = manifest.definition().registrars() == 1 ? null : dir.resolve("request");
    return new Amender(desk(registrar), action, permit, request);
  }

  public Amender.Report amend(Amender.Action action, MemberRow... members) throws IOException {
    return amender(1, action, Amender.Permit.NONE).run(List.of(members), handed::addAll);
  }

  public void correct(MemberRow member) throws IOException {
    var _ = new Corrector(desk(1), null).run(member);
  }

  public Optional<MemberRow> find(String id) throws IOException {
    try (Register register = desk(1).open()) {
      return register.find(id);
    }
  }

  public MemberRow member(String id) throws IOException {
    return find(id).orElseThrow();
  }

  /** For a register that is used with every authority out of reach. */
  public static RegisterTurns offline(Path file, Manifest manifest, Consumer<String> tell) {
    return new RegisterTurns(file, manifest, new NoNodes(), Duration.ofMinutes(1), tell);
  }

  public static List<String> hex(List<byte[]> entries) {
    return entries.stream().map(HexFormat.of()::formatHex).toList();
  }

  public static MemberRow id(String id) {
    return MemberRow.named(id, "", "");
  }

  public static void assertHolds(String wanted, Object said) {
    assertTrue(said.toString().contains(wanted), () -> "no \"" + wanted + "\" in " + said);
  }

  public static void assertRefused(String why, Executable step) {
    Exception refusal = assertThrows(Exception.class, step);
    assertHolds(why, refusal instanceof DeskRefusal known ? known.reason + " " + known : refusal);
  }
}
