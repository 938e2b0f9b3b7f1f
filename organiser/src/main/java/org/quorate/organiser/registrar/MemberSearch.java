package org.quorate.organiser.registrar;

import java.util.List;
import java.util.function.Predicate;
import org.quorate.organiser.members.MailAddress;
import org.quorate.organiser.members.TypedWords;

/**
 * Matches the members who have every word of a query in their id, name, address or other cells. The
 * start of a word is enough, but not the start of a number. An e-mail address must match whole.
 */
final class MemberSearch implements Predicate<Holder> {
  private final String email;
  private final List<String> wanted;

  MemberSearch(String query) {
    email = MailAddress.in(query.strip()).orElse("");
    wanted = TypedWords.of(query);
  }

  @Override
  public boolean test(Holder member) {
    if (!email.isEmpty()) {
      return member.email().equalsIgnoreCase(email)
          || member.details().cells().stream().anyMatch(email::equalsIgnoreCase);
    }
    String cells = String.join(" ", member.details().cells());
    List<String> words =
        TypedWords.of(String.join(" ", member.id(), member.name(), member.email(), cells));
    for (String part : wanted) {
      boolean number = Character.isDigit(part.charAt(part.length() - 1));
      if (number ? !words.contains(part) : words.stream().noneMatch(w -> w.startsWith(part))) {
        return false;
      }
    }
    return !wanted.isEmpty();
  }
}
