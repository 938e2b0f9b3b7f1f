package org.quorate.group;

import static org.quorate.group.VectorField.LANES;
import static org.quorate.group.VectorField.SLOTS;
import static org.quorate.group.VectorField.SPECIES;
import static org.quorate.group.VectorField.WRAP;

import jdk.incubator.vector.DoubleVector;

/**
 * Exact products of {@link VectorField} values, from fused multiply-adds.
 *
 * <p><b>Method.</b> Column k is the sum of a(i) b(j) with i + j = k, and of a(i) b(j) 19 / 2^255
 * with i + j = k + 6. Each is a multiple of 2^e(k), since e(i) + e(j) >= e(i + j). The products are
 * added to a pivot of 1.5 * 2^(e(k+1) + 53), which rounds each partial sum to a multiple of
 * 2^(e(k+1) + 1). A second multiply-add recovers each rounding error. The errors stay in limb k,
 * and the rounded sum moves to limb k + 1. One carry, by rounding on a pivot half as large, then
 * centres every limb.
 *
 * <p><b>Bounds</b>, for two operands of magnitude 4. The term 2^15 in a limb's bound adds less than
 * one part in 2^25, which the roundings below absorb.
 *
 * <ol>
 *   <li>A limb has at most 45 bits, so it stays exact when doubled or multiplied by 19.
 *   <li>In units of 2^e(k+1), columns 0 to 5 are at most 2^41 times 16 times 67.5, 78, 40.5, 42,
 *       13.5 and 6. The largest is below 2^51.3. The pivot is 2^52 units from either end of its
 *       binade, so the partial sums all round alike, and the difference of two is exact.
 *   <li>A rounding error is a multiple of 2^e(k) of at most 2^43 units, so it is exact.
 *   <li>Before the carry, a limb is at most six errors and a column: below 2^51.4 of its units, or
 *       2^51.9 for limb 0, which takes 19 times column 5. Both are below 2^53, so sums are exact.
 *   <li>A carry is at most 2^9.4 units. Limb 0 takes 19 times one, or limb 1 takes two. Either is
 *       below 2^15, so the result has magnitude 1.
 * </ol>
 *
 * <p>Each product is one method with no helpers. A vector passed to a method that the compiler does
 * not inline becomes an object, and the code runs a hundred times slower.
 */
final class VectorProducts {
  private VectorProducts() {}

  /** It takes a limb of a at a time, so that six chains of multiply-adds are in flight. */
  static void multiply(double[] out, double[] a, double[] b) {
    DoubleVector wrap = DoubleVector.broadcast(SPECIES, WRAP);
    // In column k, b(k) meets the limb of a, s(k) is the rounded sum, and t(k) the errors.
    DoubleVector b5 = DoubleVector.fromArray(SPECIES, b, 5 * LANES);
    DoubleVector b4 = DoubleVector.fromArray(SPECIES, b, 4 * LANES);
    DoubleVector b3 = DoubleVector.fromArray(SPECIES, b, 3 * LANES);
    DoubleVector b2 = DoubleVector.fromArray(SPECIES, b, 2 * LANES);
    DoubleVector b1 = DoubleVector.fromArray(SPECIES, b, LANES);
    DoubleVector b0 = DoubleVector.fromArray(SPECIES, b, 0);
    DoubleVector limb = DoubleVector.fromArray(SPECIES, a, 0);
    DoubleVector p = DoubleVector.broadcast(SPECIES, 0x1.8p96);
    DoubleVector s0 = limb.fma(b0, p);
    DoubleVector t0 = limb.fma(b0, p.sub(s0));
    p = DoubleVector.broadcast(SPECIES, 0x1.8p138);
    DoubleVector s1 = limb.fma(b1, p);
    DoubleVector t1 = limb.fma(b1, p.sub(s1));
    p = DoubleVector.broadcast(SPECIES, 0x1.8p181);
    DoubleVector s2 = limb.fma(b2, p);
    DoubleVector t2 = limb.fma(b2, p.sub(s2));
    p = DoubleVector.broadcast(SPECIES, 0x1.8p223);
    DoubleVector s3 = limb.fma(b3, p);
    DoubleVector t3 = limb.fma(b3, p.sub(s3));
    p = DoubleVector.broadcast(SPECIES, 0x1.8p266);
    DoubleVector s4 = limb.fma(b4, p);
    DoubleVector t4 = limb.fma(b4, p.sub(s4));
    p = DoubleVector.broadcast(SPECIES, 0x1.8p308);
    DoubleVector s5 = limb.fma(b5, p);
    DoubleVector t5 = limb.fma(b5, p.sub(s5));

    for (int at = LANES; at < SLOTS; at += LANES) {
      limb = DoubleVector.fromArray(SPECIES, a, at);
      DoubleVector wrapped = b5.mul(wrap);
      b5 = b4;
      b4 = b3;
      b3 = b2;
      b2 = b1;
      b1 = b0;
      b0 = wrapped;

      p = limb.fma(b5, s5);
      t5 = limb.fma(b5, s5.sub(p)).add(t5);
      s5 = p;
      p = limb.fma(b4, s4);
      t4 = limb.fma(b4, s4.sub(p)).add(t4);
      s4 = p;
      p = limb.fma(b3, s3);
      t3 = limb.fma(b3, s3.sub(p)).add(t3);
      s3 = p;
      p = limb.fma(b2, s2);
      t2 = limb.fma(b2, s2.sub(p)).add(t2);
      s2 = p;
      p = limb.fma(b1, s1);
      t1 = limb.fma(b1, s1.sub(p)).add(t1);
      s1 = p;
      p = limb.fma(b0, s0);
      t0 = limb.fma(b0, s0.sub(p)).add(t0);
      s0 = p;
    }

    t1 = t1.add(s0.sub(DoubleVector.broadcast(SPECIES, 0x1.8p96)));
    t2 = t2.add(s1.sub(DoubleVector.broadcast(SPECIES, 0x1.8p138)));
    t3 = t3.add(s2.sub(DoubleVector.broadcast(SPECIES, 0x1.8p181)));
    t4 = t4.add(s3.sub(DoubleVector.broadcast(SPECIES, 0x1.8p223)));
    t5 = t5.add(s4.sub(DoubleVector.broadcast(SPECIES, 0x1.8p266)));
    t0 = s5.sub(DoubleVector.broadcast(SPECIES, 0x1.8p308)).fma(wrap, t0);

    p = DoubleVector.broadcast(SPECIES, 0x1.8p95);
    DoubleVector c0 = t0.add(p).sub(p);
    p = DoubleVector.broadcast(SPECIES, 0x1.8p137);
    DoubleVector c1 = t1.add(p).sub(p);
    p = DoubleVector.broadcast(SPECIES, 0x1.8p180);
    DoubleVector c2 = t2.add(p).sub(p);
    p = DoubleVector.broadcast(SPECIES, 0x1.8p222);
    DoubleVector c3 = t3.add(p).sub(p);
    p = DoubleVector.broadcast(SPECIES, 0x1.8p265);
    DoubleVector c4 = t4.add(p).sub(p);
    p = DoubleVector.broadcast(SPECIES, 0x1.8p307);
    DoubleVector c5 = t5.add(p).sub(p);
    t5.sub(c5).add(c4).intoArray(out, 5 * LANES);
    t4.sub(c4).add(c3).intoArray(out, 4 * LANES);
    t3.sub(c3).add(c2).intoArray(out, 3 * LANES);
    t2.sub(c2).add(c1).intoArray(out, 2 * LANES);
    t1.sub(c1).add(c0).intoArray(out, LANES);
    c5.fma(wrap, t0.sub(c0)).intoArray(out, 0);
  }

  /** As {@link #multiply}, with each pair of equal products taken once, doubled. */
  static void square(double[] out, double[] a) {
    DoubleVector wrap = DoubleVector.broadcast(SPECIES, WRAP);
    DoubleVector a0 = DoubleVector.fromArray(SPECIES, a, 0);
    DoubleVector a1 = DoubleVector.fromArray(SPECIES, a, LANES);
    DoubleVector a2 = DoubleVector.fromArray(SPECIES, a, 2 * LANES);
    DoubleVector a3 = DoubleVector.fromArray(SPECIES, a, 3 * LANES);
    DoubleVector a4 = DoubleVector.fromArray(SPECIES, a, 4 * LANES);
    DoubleVector a5 = DoubleVector.fromArray(SPECIES, a, 5 * LANES);
    DoubleVector d0 = a0.add(a0);
    DoubleVector d1 = a1.add(a1);
    DoubleVector d2 = a2.add(a2);
    DoubleVector d3 = a3.add(a3);
    DoubleVector d4 = a4.add(a4);
    DoubleVector w3 = a3.mul(wrap);
    DoubleVector w4 = a4.mul(wrap);
    DoubleVector w5 = a5.mul(wrap);
    DoubleVector pivot = DoubleVector.broadcast(SPECIES, 0x1.8p96);
    DoubleVector p = a0.fma(a0, pivot);
    DoubleVector t0 = a0.fma(a0, pivot.sub(p));
    DoubleVector q = d1.fma(w5, p);
    t0 = t0.add(d1.fma(w5, p.sub(q)));
    p = d2.fma(w4, q);
    t0 = t0.add(d2.fma(w4, q.sub(p)));
    q = a3.fma(w3, p);
    t0 = t0.add(a3.fma(w3, p.sub(q)));
    DoubleVector high = q.sub(pivot);
    pivot = DoubleVector.broadcast(SPECIES, 0x1.8p138);
    p = d0.fma(a1, pivot);
    DoubleVector t1 = d0.fma(a1, pivot.sub(p)).add(high);
    q = d2.fma(w5, p);
    t1 = t1.add(d2.fma(w5, p.sub(q)));
    p = d3.fma(w4, q);
    t1 = t1.add(d3.fma(w4, q.sub(p)));
    high = p.sub(pivot);
    pivot = DoubleVector.broadcast(SPECIES, 0x1.8p181);
    p = d0.fma(a2, pivot);
    DoubleVector t2 = d0.fma(a2, pivot.sub(p)).add(high);
    q = a1.fma(a1, p);
    t2 = t2.add(a1.fma(a1, p.sub(q)));
    p = d3.fma(w5, q);
    t2 = t2.add(d3.fma(w5, q.sub(p)));
    q = a4.fma(w4, p);
    t2 = t2.add(a4.fma(w4, p.sub(q)));
    high = q.sub(pivot);
    pivot = DoubleVector.broadcast(SPECIES, 0x1.8p223);
    p = d0.fma(a3, pivot);
    DoubleVector t3 = d0.fma(a3, pivot.sub(p)).add(high);
    q = d1.fma(a2, p);
    t3 = t3.add(d1.fma(a2, p.sub(q)));
    p = d4.fma(w5, q);
    t3 = t3.add(d4.fma(w5, q.sub(p)));
    high = p.sub(pivot);
    pivot = DoubleVector.broadcast(SPECIES, 0x1.8p266);
    p = d0.fma(a4, pivot);
    DoubleVector t4 = d0.fma(a4, pivot.sub(p)).add(high);
    q = d1.fma(a3, p);
    t4 = t4.add(d1.fma(a3, p.sub(q)));
    p = a2.fma(a2, q);
    t4 = t4.add(a2.fma(a2, q.sub(p)));
    q = a5.fma(w5, p);
    t4 = t4.add(a5.fma(w5, p.sub(q)));
    high = q.sub(pivot);
    pivot = DoubleVector.broadcast(SPECIES, 0x1.8p308);
    p = d0.fma(a5, pivot);
    DoubleVector t5 = d0.fma(a5, pivot.sub(p)).add(high);
    q = d1.fma(a4, p);
    t5 = t5.add(d1.fma(a4, p.sub(q)));
    p = d2.fma(a3, q);
    t5 = t5.add(d2.fma(a3, q.sub(p)));
    high = p.sub(pivot);
    t0 = high.fma(wrap, t0);
    pivot = DoubleVector.broadcast(SPECIES, 0x1.8p95);
    DoubleVector c0 = t0.add(pivot).sub(pivot);
    pivot = DoubleVector.broadcast(SPECIES, 0x1.8p137);
    DoubleVector c1 = t1.add(pivot).sub(pivot);
    pivot = DoubleVector.broadcast(SPECIES, 0x1.8p180);
    DoubleVector c2 = t2.add(pivot).sub(pivot);
    pivot = DoubleVector.broadcast(SPECIES, 0x1.8p222);
    DoubleVector c3 = t3.add(pivot).sub(pivot);
    pivot = DoubleVector.broadcast(SPECIES, 0x1.8p265);
    DoubleVector c4 = t4.add(pivot).sub(pivot);
    pivot = DoubleVector.broadcast(SPECIES, 0x1.8p307);
    DoubleVector c5 = t5.add(pivot).sub(pivot);
    c5.fma(wrap, t0.sub(c0)).intoArray(out, 0);
    t1.sub(c1).add(c0).intoArray(out, 1 * LANES);
    t2.sub(c2).add(c1).intoArray(out, 2 * LANES);
    t3.sub(c3).add(c2).intoArray(out, 3 * LANES);
    t4.sub(c4).add(c3).intoArray(out, 4 * LANES);
    t5.sub(c5).add(c4).intoArray(out, 5 * LANES);
  }
}
