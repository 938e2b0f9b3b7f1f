package org.quorate.group;

import java.math.BigInteger;

/** A {@link Field} with the constants of RFC 9496, section 4.1, in its layout. Thread-safe. */
final class Backend<E> {
  static final Backend<long[]> SCALAR = new Backend<>("scalar", ScalarField.INSTANCE);

  final String name;
  final Field<E> field;
  final E zero;
  final E one;
  final E d;
  final E twiceD;
  final E sqrtMinusOne;
  final E sqrtAdMinusOne;
  final E invSqrtAMinusD;
  final E oneMinusDSquared;
  final E dMinusOneSquared;

  @SuppressWarnings("ThreadLocalUsage") // There are only two back ends, and both live for ever.
  private final ThreadLocal<Scratch<E>> scratch =
      ThreadLocal.withInitial(() -> new Scratch<>(this));

  Backend(String name, Field<E> field) {
    this.name = name;
    this.field = field;
    BigInteger p = BigInteger.TWO.pow(255).subtract(BigInteger.valueOf(19));
    BigInteger curveD =
        new BigInteger(
            "37095705934669439343138083508754565189542113879843219016388785533085940283555");
    zero = field.create();
    one = constant(BigInteger.ONE);
    d = constant(curveD);
    twiceD = constant(curveD.shiftLeft(1).mod(p));
    oneMinusDSquared = constant(BigInteger.ONE.subtract(curveD.pow(2)).mod(p));
    dMinusOneSquared = constant(curveD.subtract(BigInteger.ONE).pow(2).mod(p));
    sqrtMinusOne =
        constant("19681161376707505956807079304988542015446066515923890162744021073123829784752");
    sqrtAdMinusOne =
        constant("25063068953384623474111414158702152701244531502492656460079210482610430750235");
    invSqrtAMinusD =
        constant("54469307008909316920995813868745141605393597292927456921205312896311721017578");
  }

  /** Returns the calling thread's working space. */
  Scratch<E> scratch() {
    return scratch.get();
  }

  private E constant(String decimal) {
    return constant(new BigInteger(decimal));
  }

  private E constant(BigInteger value) {
    return field.broadcast(Limbs.of(value));
  }
}
