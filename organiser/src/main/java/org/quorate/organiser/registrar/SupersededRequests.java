package org.quorate.organiser.registrar;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * With two registrars, neither can finish a change alone, so another command for its member takes
 * its place. Both revoke her one code, and the log takes at most one. {@link UnansweredChanges}
 * notices if that is the earlier.
 *
 * @param requests what the first asks now, if this is the second
 */
record SupersededRequests(
    Register register,
    Amender.Action action,
    boolean mayMove,
    @Nullable IdChange idChange,
    ChangePlan.@Nullable Requests requests) {
  List<Register.Change> among(List<Holder> members) {
    return members.stream()
        .flatMap(
            asked ->
                register
                    .journal()
                    .pending(asked.id())
                    .filter(begun -> givesWay(begun, asked))
                    .stream())
        .toList();
  }

  private boolean givesWay(Register.Change begun, Holder asked) {
    Amender.Action earlier = Amender.Action.of(begun);
    if (earlier != action) {
      return action == Amender.Action.REVOKE
          || (action == Amender.Action.REPLACE && begun.holder().hasCode());
    }
    String id = idChange == null ? asked.id() : idChange.id();
    if (requests != null) {
      AmendmentRequest request = requests.about(id);
      return request != null && !request.amendment().equals(begun.amendment());
    }
    return action == Amender.Action.REPLACE
        && (!register.journal().idToBe(asked.id()).equals(id)
            || bandFor(asked) != register.banding.bandAt(begun.activate()));
  }

  private int bandFor(Holder asked) {
    Holder now = HelpDesk.require(register, asked.id());
    return mayMove
        ? asked.over(now, register.banding).bandAsked(asked, register.banding)
        : register.banding.bandAt(now.index());
  }
}
