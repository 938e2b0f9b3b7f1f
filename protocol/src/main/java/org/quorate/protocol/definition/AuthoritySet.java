package org.quorate.protocol.definition;

import java.util.Collection;
import java.util.List;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;

/** The encoding of a set of authorities: a count, then their numbers in ascending order. */
public final class AuthoritySet {
  private AuthoritySet() {}

  public static List<Integer> read(Parameters parameters, ByteReader in) {
    return ascending(in, in.list(in.u8(), _ -> parameters.checkAuthority(in.u8())));
  }

  public static List<Integer> ascending(ByteReader in, List<Integer> authorities) {
    for (int i = 1; i < authorities.size(); i++) {
      if (authorities.get(i) <= authorities.get(i - 1)) {
        throw in.malformed("its authorities are not in ascending order");
      }
    }
    return authorities;
  }

  public static ByteWriter write(ByteWriter out, Collection<Integer> authorities) {
    out.u8(authorities.size());
    authorities.stream().sorted().forEach(out::u8);
    return out;
  }
}
