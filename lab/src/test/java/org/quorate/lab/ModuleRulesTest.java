package org.quorate.lab;

import static com.tngtech.archunit.core.domain.JavaAccess.Predicates.target;
import static com.tngtech.archunit.core.domain.JavaAccess.Predicates.targetOwner;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.type;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.nameMatching;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.library.GeneralCodingRules;
import java.net.HttpURLConnection;
import java.net.Socket;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.time.Clock;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.quorate.base.Futures;

/** Which module may use which. Maven alone would allow anything that comes in transitively. */
class ModuleRulesTest {
  private static final String ELECTION = "base group tlog net protocol election";
  private static final String BOARD = ELECTION + " boardclient";
  private static final String REGISTER = BOARD + " memberlist registrar";
  private static final String OFFICE = REGISTER + " voter audit mail setup operations results";
  private static final String ROLES = OFFICE + " desk replica authority host";

  /** No role uses another's insides, and nothing uses the lab. */
  private static final Map<String, String> MAY_USE =
      Map.ofEntries(
          Map.entry("base", ""),
          Map.entry("group", "base"),
          Map.entry("tlog", "base group"),
          Map.entry("consensus", "base"),
          Map.entry("net", "base"),
          Map.entry("protocol", "base group tlog"),
          Map.entry("election", ELECTION),
          Map.entry("boardclient", ELECTION),
          Map.entry("voter", BOARD),
          Map.entry("memberlist", ELECTION),
          Map.entry("registrar", BOARD + " memberlist"),
          Map.entry("mail", REGISTER + " voter"),
          Map.entry("setup", REGISTER + " voter"),
          Map.entry("operations", BOARD),
          Map.entry("results", REGISTER + " voter audit"),
          Map.entry("replica", BOARD + " consensus"),
          Map.entry("authority", BOARD),
          Map.entry("audit", BOARD),
          Map.entry("host", BOARD + " replica authority audit operations"),
          Map.entry("desk", OFFICE),
          Map.entry("cli", ROLES),
          Map.entry("lab", ROLES + " consensus cli"));

  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("org.quorate");

  static Set<String> modules() {
    return MAY_USE.keySet();
  }

  private static String[] packages(String modules) {
    return Arrays.stream(modules.strip().split(" ", -1))
        .map(module -> "org.quorate." + module + "..")
        .toArray(String[]::new);
  }

  @Test
  void everyModuleHasARule() {
    assertEquals(
        modules(),
        CLASSES.stream()
            .map(c -> c.getPackageName().split("\\.", -1)[2])
            .collect(Collectors.toSet()));
  }

  @ParameterizedTest
  @MethodSource("modules")
  void dependenciesPointOneWay(String module) {
    noClasses()
        .that()
        .resideInAnyPackage(packages(module))
        .should()
        .dependOnClassesThat(
            resideInAPackage("org.quorate..")
                .and(
                    DescribedPredicate.not(
                        resideInAnyPackage(packages(module + " " + MAY_USE.get(module))))))
        .check(CLASSES);
  }

  @Test
  void theProtocolsPackagesPointOneWay() {
    slices().matching("org.quorate.protocol.(*)").should().beFreeOfCycles().check(CLASSES);
  }

  @Test
  void anAuthoritysIssuingAndCountingDoNotUseEachOther() {
    String issuing = "org.quorate.authority.issuing";
    String counting = "org.quorate.authority.counting";
    for (List<String> pair : List.of(List.of(issuing, counting), List.of(counting, issuing))) {
      noClasses()
          .that()
          .resideInAPackage(pair.getFirst())
          .should()
          .dependOnClassesThat()
          .resideInAPackage(pair.getLast())
          .check(CLASSES);
    }
  }

  @Test
  void theMathematicsAndTheConsensusCoreDoNoInputOrOutput() {
    noClasses()
        .that()
        .resideInAnyPackage(packages("group protocol consensus"))
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(
            "java.net..", "java.nio.file..", "java.nio.channels..", "javax.net..", "org.slf4j..")
        .orShould()
        .dependOnClassesThat()
        .haveNameMatching("java\\.io\\.(File.*|RandomAccessFile|Console)")
        .orShould(GeneralCodingRules.ACCESS_STANDARD_STREAMS)
        .check(CLASSES);
  }

  /** The others named here make links, stamps or scratch files, or end with a synced rename. */
  @Test
  void filesAndFoldersAreMadeByTheClassesThatSyncThem() {
    noClasses()
        .that()
        .resideOutsideOfPackage("org.quorate.lab..")
        .and()
        .haveNameNotMatching(
            ".*\\.(PendingFile|SecretDraft|ElectionFolder|BirthTime|TrustStore|PostedFiles"
                + "|DiskReserve|ElectionFiles.*)")
        .should()
        .accessTargetWhere(
            targetOwner(type(Files.class))
                .and(
                    target(
                        nameMatching(
                            "write.*|create(?!Temp).*|move|copy|newOutputStream|newBufferedWriter"))))
        .check(CLASSES);
  }

  /**
   * A wait for a peer goes through {@link Futures}, with a limit. The classes named here set one of
   * their own, wait for their own organisation's work, or wait as long as a member likes.
   */
  @Test
  void noWaitOnAPeerIsWithoutALimit() {
    noClasses()
        .that()
        .resideOutsideOfPackage("org.quorate.lab..")
        .and()
        .haveNameNotMatching(
            ".*\\.(Futures|OperatorPort|Dispatcher|CertifiedLog|PublicRecord|TailCopy|WorkerStore"
                + "|Directory|DiskWatch|Follower|MailCommand|TerminalVote|GatheredEvidence"
                + "|DeskOptions)(\\$.*)?")
        .should()
        .accessTargetWhere(
            DescribedPredicate.describe("a wait with no limit", ModuleRulesTest::isUntimedWait))
        .check(CLASSES);
  }

  /** The JDK's own clients wait for ever by default. Those named here set a limit, or open none. */
  @Test
  void nothingElseCallsOutPastTheNetwork() {
    noClasses()
        .that()
        .resideOutsideOfPackage("org.quorate.lab..")
        .and()
        .haveNameNotMatching(".*\\.(WebSource|BrowserFetch|BrowserCheck|MailServer|Tls)(\\$.*)?")
        .should()
        .dependOnClassesThat()
        .belongToAnyOf(Socket.class, HttpURLConnection.class, HttpClient.class)
        .check(CLASSES);
  }

  private static boolean isUntimedWait(JavaAccess<?> access) {
    JavaClass owner = access.getTargetOwner();
    String method = access.getTarget().getFullName().substring(owner.getName().length() + 1);
    return owner.isAssignableTo(Future.class)
        ? method.equals("get()") || method.equals("join()")
        : owner.isEquivalentTo(Futures.class)
            && method.endsWith("(java.util.concurrent.Future)")
            && method.startsWith("await");
  }

  @Test
  void theConsensusCoreReadsNoClockAndStartsNoThread() {
    noClasses()
        .that()
        .resideInAnyPackage(packages("consensus"))
        .should()
        .callMethod(System.class, "currentTimeMillis")
        .orShould()
        .callMethod(System.class, "nanoTime")
        .orShould()
        .callMethod(Instant.class, "now")
        .orShould()
        .dependOnClassesThat()
        .belongToAnyOf(Clock.class, Thread.class)
        .check(CLASSES);
  }
}
