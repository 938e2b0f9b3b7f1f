package org.quorate.protocol.definition;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;

/** The fields at the end of a definition from version 2, each at most once. Immutable. */
public final class Terms {
  /** What a version 1 definition has. */
  public static final Terms NONE = new Terms(Map.of());

  private final Map<Term<?>, Object> values;

  private Terms(Map<Term<?>, Object> values) {
    this.values = Map.copyOf(values);
  }

  @SuppressWarnings("unchecked") // Only with() adds a value, and it has the term's type.
  public <T> Optional<T> get(Term<T> term) {
    return Optional.ofNullable((T) values.get(term));
  }

  public <T> Terms with(Term<T> term, T value) {
    Map<Term<?>, Object> changed = new HashMap<>(values);
    changed.put(term, value);
    return new Terms(changed);
  }

  public Terms without(Term<?> term) {
    Map<Term<?>, Object> changed = new HashMap<>(values);
    changed.remove(term);
    return new Terms(changed);
  }

  boolean isEmpty() {
    return values.isEmpty();
  }

  /** Refuses a term that it does not know, since any term may change what a valid log is. */
  static Terms read(ByteReader in) {
    Terms terms = NONE;
    int previous = 0;
    for (int left = in.u8(); left > 0; left--) {
      int tag = in.u8();
      if (tag <= previous) {
        throw in.malformed("its terms are out of order");
      }
      Term<?> term =
          Term.ALL.stream()
              .filter(known -> known.tag() == tag)
              .findFirst()
              .orElseThrow(() -> in.malformed("term " + tag + " needs a later release"));
      terms = terms.withEncoded(term, in.raw(in.u32()));
      previous = tag;
    }
    return terms;
  }

  void write(ByteWriter out) {
    out.u8(values.size());
    values.keySet().stream()
        .sorted(Comparator.comparingInt(Term::tag))
        .forEachOrdered(term -> write(out, term));
  }

  private <T> Terms withEncoded(Term<T> term, byte[] bytes) {
    return with(term, term.decode(bytes));
  }

  private <T> void write(ByteWriter out, Term<T> term) {
    byte[] bytes = term.encode(get(term).orElseThrow());
    out.u8(term.tag()).countedBytes(bytes);
  }
}
