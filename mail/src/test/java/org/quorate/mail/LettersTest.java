package org.quorate.mail;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.registrar.OpenRoll.assertHolds;

import com.google.zxing.common.BitMatrix;
import com.google.zxing.qrcode.decoder.Decoder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.election.Progress;
import org.quorate.mail.Messages.Kind;
import org.quorate.memberlist.MemberList;
import org.quorate.registrar.CorrectedAddresses;
import org.quorate.registrar.OpenRoll;
import org.quorate.registrar.changes.Amender;

class LettersTest extends MailFixture {
  private String write(boolean everyone, String... address) throws IOException {
    return Letters.write(
        merge(Kind.LETTER), everyone, List.of(address), dir.resolve("letters"), Progress.NONE);
  }

  private String html() throws IOException {
    return Files.readString(dir.resolve("letters/letters-0001.html"));
  }

  /** Under these headings each member has the cells a, b, c and so on. */
  private void columns(String more) {
    headings = headings.replace("Street", more);
    String cells =
        IntStream.range(0, more.split(",", -1).length)
            .mapToObj(i -> Character.toString('a' + i))
            .collect(Collectors.joining(","));
    rows.replaceAll(row -> row.replace("1 Mill Lane", cells));
  }

  private String address() throws IOException {
    return html().split("Member 0\n|</address>", 3)[1].replace('\n', '/');
  }

  @Test
  void aMemberWithoutAnAddressGetsALetterWhoseQrCodeIsHerLink() throws Exception {
    rows.set(4, row(4, "<b>Di\0", "none", ""));
    assertHolds(": 1. Print them", write(false));
    String html = html();
    assertTrue(html.contains(">&lt;b&gt;Di\n1 Mill Lane</address>"), html);
    assertFalse(html.contains("\0"));
    BitMatrix squares =
        new BitMatrix(
            Integer.parseInt(html.replaceFirst("(?s).*viewBox=\"-4 -4 (\\d+).*", "$1")) - 8);
    Pattern.compile("M(\\d+) (\\d+)\\.5H(\\d+)")
        .matcher(html)
        .results()
        .forEach(
            run -> {
              int x = Integer.parseInt(run.group(1));
              squares.setRegion(
                  x, Integer.parseInt(run.group(2)), Integer.parseInt(run.group(3)) - x, 1);
            });
    assertEquals(
        "https://vote.example.org/#" + codes.get(4), new Decoder().decode(squares).getText());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Street,Town/City,Zip/Postal Code                                  | a/b/c
          Address Line 1,Address Line 2,City / Town,State/Province,ZIP Code | a/b/c/d/e
          Addr1,Addr2,Post Town,County,Post Code,Country/Region,Phone       | a/b/c/d/e/f
          Address 1,Address 2,Address 3,Postcode,Date of birth              | a/b/c/d
          Postal address,Branch,E-mail address 2,IP address                 | a
          Address - Street,Address - City,Address - Postal Code             | a/b/c
          Street address,Suburb,State,P/Code,Post,Status                    | a/b/c/d
          City,Country,Postcode,Street                                      | d/a/c/b
          House name or number,Road,Village,Town,Eircode                    | a b/c/d/e
          Billing Street,Billing City,Mailing Street,Mailing City,Mailing Zip/Postal Code | c/d/e
          Home Address,City,Postal,Work Address,Work City                   | a/b/c
          Straße,Hausnummer,Postleitzahl,Wohnort,Land                       | a b/c d/e
          Straße und Hausnr.,PLZ/Ort                                        | a/b
          Adresse,Complément d'adresse,CP,Commune,Pays                      | a/b/c d/e
          Dirección,Código postal,Población,Provincia,País                  | a/b c/d/e
          Stryd,Tref,Cod post                                               | a/b/c
          Address,Town,Postcode,Correspondence address                      | d
          Cyfeiriad,Tref,Sir,Cod post                                       | a/b/c/d
          """)
  void theAddressIsWholeUnderCommonHeadings(String more, String address) throws IOException {
    columns(more);
    write(true);
    assertEquals(address, address());
  }

  @Test
  void anAddressWithAPartUnderAnUnknownHeadingMustBeNamed() throws IOException {
    columns("Street,Kod,Miasto");
    assertHolds(
        "may be in \"Kod\"",
        assertThrows(IllegalArgumentException.class, () -> write(true)).getMessage());
    assertThrows(IllegalArgumentException.class, () -> write(true, "Street", "code"));
    write(true, "street", "Kod+Miasto");
    assertEquals("a/b c", address());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Straße,Nr.,PLZ,Ort",
        "N°,Rue,Code postal,Ville",
        "CP,Población,Calle,Número",
        "Unit #,Street,Town,Postcode",
        "Street,Lokal,Town,Postcode"
      })
  void aColumnThatMayHoldTheHouseNumberMustBeNamed(String more) {
    columns(more);
    assertHolds(
        "--address", assertThrows(IllegalArgumentException.class, () -> write(true)).getMessage());
  }

  @Test
  void oneOfTwoAddressesUnderTheSameHeadingsMustBeNamed() throws IOException {
    columns("Address,Town,Address 2,Town 2");
    assertHolds(
        "two addresses",
        assertThrows(IllegalArgumentException.class, () -> write(true)).getMessage());
    write(true, "Address 2", "Town 2");
    assertEquals("c/d", address());
  }

  @Test
  void eachLetterHasAWholeAddressOfOneKindOrItsMemberIsNamed() throws IOException {
    columns("Address,Town,Postcode,Correspondence address");
    rows.replaceAll(row -> row.replace(",d\n", ",\n"));
    rows.set(1, rows.get(1).replace("a,b,c,", "a,b,c,\"PO Box 1, Ely\""));
    rows.set(2, rows.get(2).replace("a,b,c,", ",b,c,"));
    rows.set(3, rows.get(3).replace("a,b,c,", "a,,,"));
    assertHolds("no street or no town: 2 (\"102\", \"103\")", write(true));
    assertEquals("a/b/c", address());
    assertHolds("Member 1\nPO Box 1, Ely</address>", html());
  }

  @Test
  void aSecondRunTakesAwayWhatAKilledOneLeft() throws IOException {
    Path left = Files.createDirectory(dir.resolve("letters.partial"));
    Files.writeString(left.resolve("letters-0001.html"), "codes");
    Files.writeString(left.resolve("letters-0002.html.partial"), "codes");
    write(true);
    assertFalse(Files.exists(left));
    assertFalse(Files.exists(dir.resolve("letters/letters-0002.html.partial")));
  }

  @ParameterizedTest
  @CsvSource({
    "code-de-vote.txt,fr",
    "my-mail.txt,fr",
    "letter-v2.txt,fr",
    "ab-zz.txt,fr",
    "cy.txt,cy",
    "code_de.txt,de",
    "code.pt-BR.txt,pt-BR",
    "zh_Hant.txt,zh-Hant",
    "code.zh-Hant-TW.txt,zh-Hant-TW",
    "code.fil.txt,fil",
    "code.es-419.txt,es-419",
    "es_419.txt,es-419",
    "code.tet.txt,tet",
    "code-de-CH-1996.txt,de-CH-1996",
    "code-new.txt,fr",
    "code-2024.txt,fr",
    "code.old.txt,fr"
  })
  void aTemplatesNameGivesOnlyARealLanguage(String name, String language) throws IOException {
    template(name, "Subject: Code\n\n{{code}}");
    var ofElection = Stream.of("fr", "tet", "de-CH-1996").map(Locale::forLanguageTag).toList();
    assertEquals(
        language, Template.read(templates.getFirst(), ofElection).language().toLanguageTag());
  }

  @Test
  void lettersGoWhereMailCannotAndHoldNoDeadCode() throws IOException {
    rows.set(1, row(1, "Al", "zoë@example.org", "").replace("1 Mill Lane", ""));
    rows.set(2, row(2, "Bo", "", ""));
    voting.revoked().set(2);
    String report = write(false);
    assertHolds(": 1. Print them", report);
    assertHolds("no postal address: 1 (\"101\")", report);
    assertFalse(html().contains(codes.get(2)));
  }

  @Test
  void aSlotThatMayMeanHerColumnOrTheElectionsValueIsRefused() throws IOException {
    headings = headings.replace("Street", "Title");
    template("en.txt", "Subject: {{title}}\n\nDear {{Title}} {{name}}, {{code}}");
    assertHolds(
        "{{Title}}",
        assertThrows(IllegalArgumentException.class, () -> merge(Kind.LETTER)).getMessage());
    templates.clear();
    template("en.txt", "Subject: {{title}}\n\nDear {{Name}}, {{Code}}");
    assertEquals(
        List.of(),
        unchecked(new Messages(manifest.definition(), List.of(), Kind.LETTER, templates, ""))
            .check(Progress.NONE));
  }

  @Test
  void noLetterHasACodeThatTheRegisterReplacedThoughTheBoardIsSilent() throws IOException {
    OpenRoll roll = new OpenRoll(dir, 1, 4, 1);
    roll.amend(Amender.Action.REPLACE, OpenRoll.id("M1").with(Map.of("Street", "9 New Road")));
    var definition = roll.manifest.definition();
    MailMerge merge =
        new MailMerge(
            MemberList.of(roll.codes(1)),
            roll.manifest,
            new Messages(definition, List.of(), Kind.LETTER, List.of(), ""),
            () -> VotingState.atStart(definition));
    merge.follow(new CorrectedAddresses(roll.desk(1)));
    said.addAll(merge.check(Progress.NONE));
    assertHolds(
        "replaced or revoked",
        Letters.write(
            merge, true, List.of("Street", "Town"), dir.resolve("printed"), Progress.NONE));
  }
}
