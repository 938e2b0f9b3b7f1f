package org.quorate.desk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.codec.digest.DigestUtils;
import org.quorate.desk.prepare.ElectionDraft;
import org.quorate.desk.prepare.ElectionForm;
import org.quorate.desk.prepare.FormSetting;
import org.quorate.desk.prepare.OrganiserSteps;
import org.quorate.desk.prepare.UsualOrganisations;
import org.quorate.election.standing.Organisation;
import org.quorate.protocol.definition.ListColumns;
import org.quorate.registrar.DeskRefusal;

/**
 * The organiser's pages that write the election file.
 *
 * <p>After Back, a browser loads a page anew and puts her earlier typing into the controls of the
 * same names. So a name that means a place, such as question 3, ends in a <em>stamp</em> of what
 * the places held. Once they hold anything else, the page has no control of that name.
 */
record ElectionFormPages(OrganiserSteps work) {
  private static final String FORM = "/prepare/election";
  private static final Pattern STAMP = Pattern.compile("__[0-9a-f]+$");

  void showForm(PageCall call, int status) throws IOException {
    String text = work.folder.text();
    ElectionForm form;
    boolean isUntouched;
    try {
      ElectionDraft draft = ElectionDraft.parse(work.folder.electionFile, text);
      isUntouched = draft.asksNothingYet() && call.field("news").isEmpty();
      form = new ElectionForm(draft);
    } catch (IllegalArgumentException notToml) {
      showText(call, status);
      return;
    }
    // After a refusal her typing is shown again, as long as the fields still mean the same.
    Map<String, String> typed =
        isCurrent(call, form.contents()) ? unstamped(call.fields()) : Map.of();
    call.model.put("stamp", stamp(form.places()));
    call.model.put("top", fields(call.words, form.fields(), typed));
    List<Map<String, Object>> lists = new ArrayList<>();
    for (String list : ElectionForm.LISTS) {
      lists.add(
          Map.of(
              "list", list,
              "title", call.words.get(list + "_list"),
              "about", call.words.get(list + (isSeated(list) ? "_hosts" : "_about")),
              "item", call.words.get(list),
              "add", call.words.get(list + "_add"),
              "hasOptions", list.equals("question"),
              "tables", tables(call.words, form.tables(list), typed)));
    }
    call.model.put("lists", lists);
    fill(call, form.contents());
    if (isUntouched) {
      call.model.put("fault", "");
    }
    call.show(status, "prepare_election");
  }

  private boolean isSeated(String list) {
    return list.equals("authority") && work.settings.isOneOfMany();
  }

  void showText(PageCall call, int status) throws IOException {
    String text = work.folder.text();
    call.model.put(
        "text", isCurrent(call, text) ? unstamped(call.fields()).getOrDefault("text", text) : text);
    call.model.put("stamp", stamp(text));
    fill(call, text);
    call.show(status, "prepare_text");
  }

  private static String stamp(String held) {
    return "__" + DigestUtils.sha256Hex(held).substring(0, 12);
  }

  /** A post names all that its page showed, so its stamps have nothing more to say. */
  private static <T> Map<String, T> unstamped(Map<String, T> posted) {
    Map<String, T> plain = new HashMap<>(posted);
    posted.forEach((name, value) -> plain.putIfAbsent(STAMP.matcher(name).replaceFirst(""), value));
    return plain;
  }

  private void fill(PageCall call, String shown) throws IOException {
    call.model.put("seen", DigestUtils.sha256Hex(shown));
    boolean isSaved = Files.exists(work.folder.electionFile);
    String fault = isSaved ? work.folder.fault().orElse("") : "";
    call.model.put("fault", fault);
    call.model.put("isReady", isSaved && fault.isEmpty() && !work.folder.codesAreOut());
  }

  private List<Map<String, Object>> tables(
      DeskWords words, List<ElectionForm.Table> tables, Map<String, String> typed) {
    List<Map<String, Object>> all = new ArrayList<>();
    for (ElectionForm.Table table : tables) {
      Map<String, Object> one = new HashMap<>(fields(words, table.fields(), typed));
      one.put("prefix", table.prefix());
      one.put("number", all.size() + 1);
      one.put("options", tables(words, table.options(), typed));
      one.put("newOptions", typed.getOrDefault(table.prefix() + ElectionForm.NEW_OPTIONS, ""));
      all.add(one);
    }
    return all;
  }

  /** A rare setting is folded away only while it is not set. */
  private Map<String, Object> fields(
      DeskWords words, List<ElectionForm.Field> fields, Map<String, String> typed) {
    List<Map<String, Object>> usual = new ArrayList<>();
    List<Map<String, Object>> rare = new ArrayList<>();
    for (ElectionForm.Field field : fields) {
      String value = typed.isEmpty() ? field.value() : typed.getOrDefault(field.name(), "");
      (field.setting().isRare() && value.isEmpty() ? rare : usual).add(field(words, field, value));
    }
    return Map.of("usual", usual, "rare", rare, "hasRare", !rare.isEmpty());
  }

  private Map<String, Object> field(DeskWords words, ElectionForm.Field field, String value) {
    FormSetting setting = field.setting();
    UsualOrganisations usual = setting.isHost() ? work.settings.usual() : null;
    FormSetting.Type type = usual == null ? setting.type() : FormSetting.Type.CHOICE;
    Stream<String> choices =
        usual == null ? setting.choices().stream() : usual.all().stream().map(Organisation::line);
    boolean hasLines =
        type == FormSetting.Type.PROSE || type == FormSetting.Type.LINES || value.contains("\n");
    String control =
        hasLines
            ? "isArea"
            : type == FormSetting.Type.FLAG
                ? "isBox"
                : type == FormSetting.Type.CHOICE ? "isChoice" : "isLine";
    return Map.of(
        "field",
        field.name(),
        "isPlace",
        !field.name().equals(setting.name()),
        "label",
        words.get(usual == null ? "setting_" + setting.name() : "organisation"),
        "setting",
        setting.name(),
        "language",
        field.language(),
        "value",
        value,
        control,
        true,
        "isTicked",
        value.equals("true"),
        "isPicture",
        type == FormSetting.Type.PICTURE,
        "choices",
        Stream.concat(Stream.of(value, ""), choices)
            .distinct()
            .map(one -> Map.of("value", one, "label", usual == null ? one : nameIn(one)))
            .toList());
  }

  private static String nameIn(String line) {
    try {
      Organisation host = Organisation.parse(line);
      return host.name() + " (" + host.address() + ")";
    } catch (IllegalArgumentException noLine) {
      return line;
    }
  }

  private static boolean isCurrent(PageCall call, String shown) {
    return DigestUtils.sha256Hex(shown).equals(call.field("seen"));
  }

  private static void requireCurrent(PageCall call, String shown) {
    DeskRefusal.unless(isCurrent(call, shown), DeskRefusal.Reason.CHANGED_MEANWHILE);
  }

  /** Returns where to go next, as the others do. */
  String saveForm(PageCall call) throws IOException {
    StringBuilder next = new StringBuilder(FORM + "?news=saved");
    work.edit(
        earlier -> {
          ElectionDraft draft = ElectionDraft.parse(work.folder.electionFile, earlier);
          ElectionForm form = new ElectionForm(draft);
          requireCurrent(call, form.contents());
          Map<String, String> typed = unstamped(call.fields());
          for (var picture : unstamped(call.files()).entrySet()) {
            typed.put(picture.getKey(), work.folder.keepPicture(picture.getValue()));
          }
          form.apply(typed);
          if (ElectionForm.LISTS.contains(call.field("add"))) {
            next.append('#').append(form.add(call.field("add")));
          }
          return draft.text();
        });
    return next.toString();
  }

  String saveText(PageCall call) throws IOException {
    work.edit(
        earlier -> {
          requireCurrent(call, earlier);
          return unstamped(call.fields()).getOrDefault("text", "") + "\n";
        });
    return "/prepare/text?news=saved";
  }

  String beginFromFile(PageCall call) throws IOException {
    Path upload = call.files().get("file");
    if (upload == null) {
      throw new IllegalArgumentException("choose an election file first.");
    }
    work.beginFrom(upload);
    work.awaitBriefly(OrganiserSteps.Step.CHECK_LIST);
    // Page 1 says which sections and weights the election has now, or why they could not be
    // counted.
    boolean hasColumns = !work.folder.draft().columns().equals(ListColumns.NONE);
    return (hasColumns && work.folder.hasList() ? "/prepare/members" : FORM) + "?news=saved";
  }
}
