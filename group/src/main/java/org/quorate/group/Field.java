package org.quorate.group;

/**
 * Arithmetic modulo p = 2^255 - 19 on {@link #lanes} independent values at once. This is all that a
 * back end supplies: every curve formula is written once against it.
 *
 * <p>An {@code E} is a primitive array in the back end's own layout. Nothing here branches on, or
 * indexes memory by, a value, a mask or a digit. Outputs may alias inputs.
 *
 * <p><b>Magnitudes.</b> Sums are not carried. A product, and a value given to {@link #put}, has
 * magnitude 1, and the magnitude of a linear combination is that combination of magnitudes with
 * every sign positive. No operand may exceed {@link #MAX_MAGNITUDE}.
 */
abstract class Field<E> {
  /** The largest magnitude for which both back ends prove their products exact. */
  static final int MAX_MAGNITUDE = 4;

  /** The elements that one {@link #lookUp} chooses from: digits run from -8 to 8. */
  static final int CHOICES = 8;

  final int lanes;

  /** Array slots per lane of an element. Limb i of lane j is at {@code i * lanes + j}. */
  final int limbs;

  /** Bits of a scalar that one {@link #lookUpShared} consumes. */
  final int sharedWindow;

  /** The values that it chooses from. */
  final int sharedChoices;

  Field(int lanes, int limbs, int sharedWindow) {
    this.sharedWindow = sharedWindow;
    this.sharedChoices = 1 << (sharedWindow - 1);
    this.lanes = lanes;
    this.limbs = limbs;
  }

  /** Returns a zeroed array of this many slots. */
  abstract E allocate(int slots);

  /** Sets one lane from the five {@link Limbs} at {@code offset}, of magnitude 1. */
  abstract void put(E out, int lane, long[] from, int offset);

  /** Writes one lane as five {@link Limbs} of magnitude 1. */
  abstract void get(E a, int lane, long[] to, int offset);

  abstract void multiply(E out, E a, E b);

  abstract void square(E out, E a);

  /** Sets {@code out = j * a + k * b}. */
  abstract void combine(E out, int j, E a, int k, E b);

  /** Sets {@code sum = k * a + b} and {@code difference = k * a - b}. */
  abstract void butterfly(E sum, E difference, int k, E a, E b);

  /** Takes {@code ifOne} in the lanes whose bit is set in {@code mask}, else {@code ifZero}. */
  abstract void select(E out, int mask, E ifZero, E ifOne);

  /**
   * Looks at each lane's one representative from 0 to p - 1. Bit j of the result says that lane j's
   * is zero, and bit {@code lanes + j} that it is odd.
   */
  int zerosAndOdds(E a) {
    long[] n = new long[Limbs.COUNT];
    int masks = 0;
    for (int lane = 0; lane < lanes; lane++) {
      get(a, lane, n, 0);
      Limbs.normalise(n);
      masks |= Limbs.zeroBit(n[0] | n[1] | n[2] | n[3] | n[4]) << lane;
      masks |= (int) (n[0] & 1) << (lanes + lane);
    }
    return masks;
  }

  /** Sets one slot of an array of digits for {@link #weigh}. */
  abstract void setDigit(E digits, int slot, int digit);

  /**
   * Turns one digit per lane, from {@code offset} on, into weights for {@link #lookUp}. Row e of
   * {@code even} is 1 where the digit is e or -e. Row e of {@code odd} is the digit's sign there.
   */
  abstract void weigh(E even, E odd, E digits, int offset);

  /**
   * Sets {@code out} to the sum over e from 1 to 8 of row e of the weights times element {@code
   * first + e - 1} of the table, plus row 0 times one. It reads all eight elements.
   */
  abstract void lookUp(E out, E table, int first, E weights);

  /**
   * Looks up a signed multiple in each lane, from one table of X, Y and T for all lanes, and gives
   * its Y + X, Y - X and T. It reads every entry. Limb i of coordinate c of multiple e is at {@code
   * sharedChoices * (c * limbs + i) + e - 1}.
   *
   * @param bits lane j's digit is the {@link Digits#lowest} of {@code bits[offset + j] >>> shift}
   */
  abstract void lookUpShared(E plus, E minus, E t, E table, long[] bits, int offset, int shift);

  /** Copies one lane's limbs to slots of {@code rows} that are {@code step} apart. */
  abstract void scatter(E rows, int offset, int step, E a, int lane);

  /** Fills lane j from the consecutive limbs at {@code offsets[j]}. The offsets must be public. */
  abstract void gather(E out, E rows, int[] offsets);

  /** Copies lane {@code from} of {@code a} to lane {@code to} of an element of a table. */
  abstract void copyLane(E table, int element, int to, E a, int from);

  final E create() {
    return createTable(1);
  }

  final E createTable(int elements) {
    return allocate(elements * limbs * lanes);
  }

  final E createWeights() {
    return allocate((CHOICES + 1) * lanes);
  }

  /** Returns a new element with the same value in every lane. */
  final E broadcast(long[] value) {
    E out = create();
    for (int lane = 0; lane < lanes; lane++) {
      put(out, lane, value, 0);
    }
    return out;
  }

  final void store(E table, int element, E a) {
    System.arraycopy(a, 0, table, element * limbs * lanes, limbs * lanes);
  }

  final void load(E out, E table, int element) {
    System.arraycopy(table, element * limbs * lanes, out, 0, limbs * lanes);
  }

  final void copy(E out, E a) {
    load(out, a, 0);
  }

  final void add(E out, E a, E b) {
    combine(out, 1, a, 1, b);
  }

  final void subtract(E out, E a, E b) {
    combine(out, 1, a, -1, b);
  }

  final void negate(E out, E a) {
    combine(out, -1, a, 0, a);
  }
}
