package org.quorate.mail;

import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.quorate.election.Progress;
import org.quorate.mail.Messages.Kind;
import org.quorate.mail.Messages.Version;
import org.quorate.memberlist.Banding;
import org.quorate.memberlist.Headings;
import org.quorate.memberlist.Member;
import org.quorate.memberlist.MemberList;
import org.quorate.memberlist.PostalColumns;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.roll.EnvelopeCode;
import org.quorate.registrar.issue.Links;
import org.quorate.voter.site.HtmlFile;

/** Samples of every mail and letter, for one member and with a code that cannot vote. */
public final class MailPreview {
  private final Definition definition;
  private final Links links;
  private final Set<String> languages = new LinkedHashSet<>();
  private @Nullable Set<String> keys;
  private UnaryOperator<String> member = key -> "[" + key + "]";
  private List<String> address = List.of("[postal address]");

  /** Until a list is given, a member's values are shown by their names, in brackets. */
  public MailPreview(Definition definition, URI site) {
    this.definition = definition;
    links = new Links(site, definition.wordings());
  }

  /** Shows the first member of this list, in each language that any member has. */
  public void use(MemberList list, List<String> addressLines) throws IOException {
    List<Member> first = new ArrayList<>();
    list.forEach(
        "",
        Progress.NONE,
        row -> {
          if (first.isEmpty()) {
            first.add(row);
          }
          languages.add(row.language());
        });
    if (first.isEmpty()) {
      throw new IllegalArgumentException(list.file() + " has no member.");
    }
    Columns columns = new Columns(list.headings());
    keys = columns.keys();
    keys.addAll(List.of("code", "link", "email"));
    member =
        key ->
            key.equals("email") ? first.getFirst().email() : columns.value(first.getFirst(), key);
    address = PostalColumns.of(list.headings(), addressLines).of(first.getFirst());
  }

  /**
   * The files by their names: index.html with the mails, letters.html, and each template.
   *
   * @param all one of each kind
   */
  public Map<String, String> files(List<Messages> all) throws IOException {
    Map<String, String> files = new LinkedHashMap<>();
    List<Map<String, String>> mails = new ArrayList<>();
    StringBuilder letters = new StringBuilder(LetterPage.head(all.getFirst()));
    for (Messages messages : all) {
      if (keys != null) {
        messages.requireOnly(keys);
      }
      Set<Version> versions = new LinkedHashSet<>(messages.intended());
      languages.forEach(cell -> messages.find(cell).ifPresent(versions::add));
      String kind = messages.kind.name().toLowerCase(Locale.ROOT);
      for (Version version : versions) {
        String tag = version.language().toLanguageTag();
        String link = links.to(Messages.SAMPLE_CODE, tag);
        MessageText words = messages.words(version, definition.closes(), key -> value(key, link));
        String template = "templates/%s.%s.txt".formatted(kind, tag);
        files.put(template, version.template().text());
        if (messages.kind == Kind.LETTER) {
          letters.append(LetterPage.of(words, member.apply("name"), address, link));
          if (definition.paperVoting().isPresent()) {
            letters.append(
                new PaperSheets(messages)
                    .of(version.language(), band(), EnvelopeCode.specimen(definition)));
          }
        } else {
          mails.add(mail(messages.kind, words, template));
        }
      }
    }
    files.put(
        "index.html",
        HtmlFile.template(MailPreview.class, "preview").execute(Map.of("mails", mails)));
    files.put("letters.html", letters.toString());
    return files;
  }

  /** The band of the member who is shown, or else the first. */
  private int band() {
    try {
      return Banding.of(definition).bandOf(heading -> member.apply(Headings.key(heading)));
    } catch (IllegalArgumentException noListOrUnplaced) {
      return 0;
    }
  }

  private String value(String key, String link) {
    return switch (key) {
      case "code" -> Messages.SAMPLE_CODE;
      case "link" -> link;
      case "site" -> link.substring(0, link.indexOf('#'));
      case "registrar" -> "1";
      default -> member.apply(key);
    };
  }

  private static Map<String, String> mail(Kind kind, MessageText words, String template) {
    return Map.of(
        "kind", kind == Kind.CODE ? "The mail with her code" : "The reminder",
        "languageName", words.language().getDisplayName(Locale.ENGLISH),
        "template", template,
        "language", words.language().toLanguageTag(),
        "subject", MailServer.headerText(words.subject()),
        "body", words.body().strip());
  }
}
