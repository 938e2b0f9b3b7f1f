package org.quorate.mail;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.quorate.base.Require;
import org.quorate.election.DisplayText;
import org.quorate.election.Progress;
import org.quorate.mail.Messages.Kind;
import org.quorate.mail.Messages.Version;
import org.quorate.memberlist.Member;
import org.quorate.memberlist.MemberIds;
import org.quorate.memberlist.MemberList;
import org.quorate.memberlist.SteadyList;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.roll.Credential;
import org.quorate.registrar.CorrectedAddresses;
import org.quorate.registrar.Details;
import org.quorate.registrar.changes.LaterList;
import org.quorate.registrar.issue.AddressCheck;
import org.quorate.registrar.issue.Links;

/** Joins a file of members with their messages. Once it is checked, any thread may use it. */
public final class MailMerge {
  /** What has become of the code in a row. */
  enum Use {
    LIVE,
    REVOKED,
    VOTED,
    /** She has not been sent a code, so a reminder would be of no use to her. */
    NOT_SENT,
    /** The code is good, but the register has another address for it. */
    MISADDRESSED
  }

  /** A code, with its place in the roll and its row's {@link AddressCheck}. */
  record Issued(int index, String code, String check) {}

  final MemberList list;
  public final Manifest manifest;
  private final SteadyList steady;
  final Messages messages;
  private final Supplier<VotingState> voting;
  private final List<String> headings;
  private final Columns columns;
  private final Set<Version> used = new LinkedHashSet<>();
  private final Set<String> withoutCode = new HashSet<>();
  private @Nullable Predicate<Member> only;
  private long rows;
  private @Nullable Links links;
  private @Nullable ReminderCodes reminderCodes;
  private @Nullable CorrectedAddresses corrections;
  private @Nullable Member first;

  /** The column that has the place of her code in the roll, or -1. */
  private int placeColumn = -1;

  private String registrar = "";

  /** Fails if voting is over, since every message asks its reader to vote. */
  public MailMerge(
      MemberList list, Manifest manifest, Messages messages, Supplier<VotingState> voting)
      throws IOException {
    this.list = list;
    this.steady = new SteadyList(list);
    this.manifest = manifest;
    this.messages = messages;
    this.voting = voting;
    Optional<String> over = whyOver();
    if (over.isPresent()) {
      throw new IllegalStateException(over.get());
    }
    headings = list.headings();
    columns = new Columns(headings);
    if (kind() != Kind.REMINDER && !hasCodes()) {
      throw new IllegalArgumentException(
          list.file() + " has no codes and links. Name the file that `quorate roll issue` wrote.");
    }
  }

  public boolean hasCodes() {
    return columns.has("code") && columns.has("link");
  }

  /** Leaves out everyone else. Fails if an id names nobody. */
  public void restrictTo(List<String> ids) throws IOException {
    choose(Selection.in(list, ids));
  }

  /** The same, for those of a list too. Fails on any doubt about whom the list means. */
  public void restrictTo(List<String> ids, MemberList some, Consumer<String> tell)
      throws IOException {
    LaterList later = new LaterList(some, tell);
    List<String> all = new ArrayList<>(ids);
    all.addAll(later.ids());
    Map<String, Member> chosen = Selection.in(list, all);
    later.requireSameMembers(id -> Objects.requireNonNull(chosen.get(id)).name());
    choose(chosen);
  }

  private void choose(Map<String, Member> chosen) {
    Set<String> ids = chosen.values().stream().map(Member::id).collect(Collectors.toSet());
    only = member -> ids.contains(member.id());
  }

  /** Leaves out everyone else, by the places of their codes in the roll. */
  public void restrictTo(BitSet codes) {
    only = member -> codes.get(index(member));
  }

  boolean isRestricted() {
    return only != null;
  }

  /** Whether it has as many codes as {@code roll issue} made. Call {@link #check} first. */
  public boolean hasEveryCode() {
    return hasCodes() && rows >= definition().members();
  }

  /** Sends this member no reminder, unless that holds her code. */
  void leaveOut(String id, String email) {
    withoutCode.add(idAndAddress(id, email));
  }

  private static String idAndAddress(String id, String email) {
    return MemberIds.likeness(id) + " " + AddressCheck.hashOf(email);
  }

  /** The voting page, for a list with no links. */
  public void useSite(URI site) {
    links = new Links(site, definition().wordings());
  }

  /** Makes each reminder's link her own, if one of these files has her code. */
  public void useCodes(List<Path> files) throws IOException {
    Require.that(
        !hasCodes(),
        "with --codes, remind from a fresh `quorate roll waiting`, which has the present addresses.");
    Require.that(
        !messages.subjectAsksFor("site"),
        "with --codes, no subject may have {{site}}, which then holds her code.");
    reminderCodes = new ReminderCodes(files, manifest, state());
  }

  /** Leaves out those who vote meanwhile, by the places of their codes in the last column. */
  public void skipVoters() throws IOException {
    placeColumn = headings.size() - 1;
  }

  /** From now on no code goes to an address that the register has corrected. */
  public void follow(CorrectedAddresses corrected) throws IOException {
    // A register that cannot be read must show before anything is sent.
    var _ = corrected.changes();
    corrections = corrected;
  }

  /** By this log of mails and the log of letters beside it. Empty unless it follows a register. */
  public Optional<CodeDeliveries> deliveries(Path sentLog) throws IOException {
    if (corrections == null) {
      return Optional.empty();
    }
    SentCodes mails = SentCodes.in(sentLog, manifest);
    return Optional.of(
        new CodeDeliveries(
            definition().members(),
            mails,
            SentCodes.in(SentCodes.lettersBeside(sentLog), manifest),
            mails.knowsEveryone(),
            corrections,
            state()));
  }

  /** Which of two registrars sends these, for a list that does not say. */
  public void useRegistrar(int number) {
    if (definition().registrars() != 2 || (number != 1 && number != 2)) {
      throw new IllegalArgumentException(
          "--registrar is 1 or 2, and only for an election with two registrars.");
    }
    registrar = Integer.toString(number);
  }

  void forEach(String what, Progress progress, MemberList.Visitor visitor) throws IOException {
    Predicate<Member> wanted = only;
    steady.forEach(
        what,
        progress,
        member -> {
          if (wanted == null || wanted.test(member)) {
            visitor.visit(member);
          }
        });
  }

  /** Checks the templates and the whole file before anything goes out, and returns warnings. */
  public List<String> check(Progress progress) throws IOException {
    if (messages.asksFor("site") && !hasCodes() && links == null) {
      throw new IllegalArgumentException(
          "the messages need the voting page's address. Give it with --site.");
    }
    Set<String> keys = columns.keys();
    if (reminderCodes != null) {
      keys.addAll(List.of("code", "link"));
    }
    messages.requireOnly(keys);
    var _ = list.checkAgain(progress);
    boolean numbered = definition().registrars() == 2 && messages.asksFor("registrar");
    Map<String, Integer> unserved = new LinkedHashMap<>();
    used.addAll(messages.intended());
    rows = 0;
    forEach(
        "Checking the codes",
        progress,
        member -> {
          first = first == null ? member : first;
          rows++;
          requireOwnCode(member);
          requireUnedited(member);
          if (numbered && !registrar(member).matches("[12]")) {
            throw new IllegalArgumentException(
                "this election has two registrars, and %s does not say whose codes it holds. Give --registrar 1 or --registrar 2."
                    .formatted(list.file()));
          }
          used.add(version(member));
          if (!member.language().isEmpty() && messages.find(member.language()).isEmpty()) {
            unserved.merge(member.language(), 1, Integer::sum);
          }
        });
    return unserved.entrySet().stream()
        .limit(20)
        .map(
            e ->
                "%s %s with the language %s %s %s"
                    .formatted(
                        DisplayText.count(e.getValue()),
                        e.getValue() == 1 ? "member" : "members",
                        DisplayText.quoted(e.getKey()),
                        e.getValue() == 1 ? "gets" : "get",
                        messages.usual().template().source()))
        .toList();
  }

  /** Refuses a file of codes in which an edited address could go unnoticed. */
  public void requireAddressChecks() {
    Require.that(
        !hasCodes() || columns.has(AddressCheck.KEY) || definition().registrars() == 0,
        "%s has no column %s, which ties its addresses to the registrar's file. Add it with `quorate roll correct --codes %1$s`."
            .formatted(list.file(), AddressCheck.HEADING));
  }

  /** Only the register holds addresses. A mail needs only her e-mail address to be that one. */
  private void requireUnedited(Member member) {
    if (!hasCodes() || !columns.has(AddressCheck.KEY)) {
      return;
    }
    String code = cell(member, "code");
    String email = DisplayText.fromCell(member.email());
    String check =
        kind() == Kind.LETTER
            ? AddressCheck.of(code, email, details(member))
            : AddressCheck.ofEmail(code, email);
    if (!cell(member, AddressCheck.KEY).startsWith(check)) {
      throw new IllegalArgumentException(
          member.about(
              "has an address that was changed in this file, where the help desk cannot see it. Give it with `quorate roll correct --codes %s`."
                  .formatted(list.file())));
    }
  }

  private Details details(Member member) {
    return new Details(
        headings, IntStream.range(0, headings.size()).mapToObj(member::cell).toList());
  }

  /** Her code, and the address that this kind of message takes it to. */
  SentCodes.Code sentCode(Member member) {
    return new SentCodes.Code(
        index(member),
        kind() == Kind.LETTER
            ? AddressCheck.hashOf(details(member))
            : AddressCheck.hashOf(DisplayText.fromCell(member.email())));
  }

  private void requireOwnCode(Member member) {
    if (hasCodes()) {
      String code = cell(member, "code");
      try {
        var _ = Credential.parse(manifest, code);
      } catch (IllegalArgumentException e) {
        throw new IllegalArgumentException(
            member.about("has a code that is not of this election."), e);
      }
      if (!cell(member, "link").endsWith("#" + code)) {
        throw new IllegalArgumentException(member.about("has a link that does not hold her code."));
      }
    }
  }

  Kind kind() {
    return messages.kind;
  }

  Definition definition() {
    return manifest.definition();
  }

  public VotingState state() {
    return voting.get();
  }

  Optional<String> whyOver() {
    return state().whyOver(definition());
  }

  Use use(Member member) throws IOException {
    VotingState state = state();
    if (!hasCodes()) {
      Optional<Issued> linked =
          reminderCodes == null ? Optional.empty() : reminderCodes.of(member, state);
      if (linked.isPresent()) {
        return state.voted().get(linked.get().index()) ? Use.VOTED : byAddress(linked.get());
      }
      if (place(member).filter(state.voted()::get).isPresent()) {
        return Use.VOTED;
      }
      return wasSentNoCode(member) ? Use.NOT_SENT : Use.LIVE;
    }
    int index = index(member);
    if (state.revoked().get(index) || (corrections != null && corrections.isRevoked(index))) {
      return Use.REVOKED;
    }
    if (state.voted().get(index)) {
      return Use.VOTED;
    }
    return wasSentNoCode(member) && !messages.asksFor("code") && !messages.asksFor("link")
        ? Use.NOT_SENT
        : byAddress(new Issued(index, cell(member, "code"), cell(member, AddressCheck.KEY)));
  }

  private boolean wasSentNoCode(Member member) {
    return !withoutCode.isEmpty()
        && withoutCode.contains(
            idAndAddress(DisplayText.fromCell(member.id()), DisplayText.fromCell(member.email())));
  }

  private Use byAddress(Issued row) throws IOException {
    return corrections != null
            && corrections.outdate(row.index(), row.code(), row.check(), kind() == Kind.LETTER)
        ? Use.MISADDRESSED
        : Use.LIVE;
  }

  /** Her code's place in the roll. */
  int index(Member member) {
    return Credential.parse(manifest, cell(member, "code")).member();
  }

  /** The same, if the list tells it. */
  Optional<Integer> place(Member member) {
    if (hasCodes()) {
      return Optional.of(index(member));
    }
    return placeColumn < 0
        ? Optional.empty()
        : Optional.of(Integer.valueOf(member.cell(placeColumn)));
  }

  /** The voting page's address as the codes give it, for no language in particular. Or empty. */
  String site() {
    return first == null || !hasCodes()
        ? ""
        : site(first, "").replaceFirst("[?&]lang=[\\w-]+$", "").replaceAll("[^!-~]", "");
  }

  private synchronized String site(Member member, String language) {
    String link = links == null || hasCodes() ? cell(member, "link") : links.to("", language);
    return link.split("#", 2)[0];
  }

  private String registrar(Member member) {
    String own = cell(member, "registrar");
    return own.matches("[12]") || registrar.isEmpty() ? own : registrar;
  }

  private Version version(Member member) {
    return messages.find(member.language()).orElse(messages.usual());
  }

  MessageText words(Member member) {
    return words(version(member), member, cell(member, "code"));
  }

  /** The first member's words in every language in use, with a code that cannot vote. */
  List<MessageText> samples() {
    List<MessageText> samples = new ArrayList<>();
    for (Version version : used) {
      if (first != null) {
        samples.add(words(version, first, Messages.SAMPLE_CODE));
      }
    }
    return samples;
  }

  private MessageText words(Version version, Member member, String code) {
    String site = site(member, member.language());
    Optional<String> own =
        reminderCodes == null || code.equals(Messages.SAMPLE_CODE)
            ? Optional.empty()
            : reminderCodes.of(member, state()).map(Issued::code);
    return messages.words(
        version,
        state().deadline(),
        key ->
            switch (key) {
              case "code" -> own.orElse(code);
              case "link" -> own.orElse(code).isEmpty() ? site : site + "#" + own.orElse(code);
              case "site" -> site + own.map(hers -> "#" + hers).orElse("");
              case "registrar" -> registrar(member);
              default -> cell(member, key);
            });
  }

  static String name(Member member) {
    return DisplayText.fromCell(member.name());
  }

  String cell(Member member, String key) {
    return columns.value(member, key);
  }
}
