package org.quorate.authority.voters;

import java.util.List;
import java.util.Set;

/** What a crude liar answers to every order. */
enum BadNote {
  WRONG_MASK,
  RUBBISH,
  EMPTY;

  Cluster.Conduct from(int liar, Cluster cluster) {
    return (call, honest) ->
        !call.isTo(Set.of(liar))
            ? honest.get()
            : switch (this) {
              case WRONG_MASK -> cluster.giveMasks(call, List.of(), Parties::spoiled);
              case RUBBISH -> cluster.giveNotes(call, List.of(), _ -> new byte[1200]);
              case EMPTY -> cluster.giveNotes(call, List.of(), _ -> new byte[0]);
            };
  }
}
