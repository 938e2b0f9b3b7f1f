package org.quorate.registrar.changes;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.quorate.registrar.MemberRow;
import org.quorate.registrar.RegisterSession;
import org.quorate.registrar.store.Register;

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
  List<Register.Change> among(List<MemberRow> members) {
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

  private boolean givesWay(Register.Change begun, MemberRow asked) {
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

  private int bandFor(MemberRow asked) {
    MemberRow now = RegisterSession.require(register, asked.id());
    return mayMove
        ? asked.over(now, register.banding).bandAsked(asked, register.banding)
        : register.banding.bandAt(now.index());
  }
}
