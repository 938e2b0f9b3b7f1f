package org.quorate.group;

import org.jspecify.annotations.Nullable;

/**
 * One thread's working space on one back end. Allocating it for each call was half of all the
 * memory that casting a ballot touched. Like the rest of the heap it is not erased: it holds
 * intermediate values of the thread's last operation until the next one.
 */
final class Scratch<E> {
  final Edwards<E> edwards;
  final Codec<E> codec;
  final Doubles<E> doubles;
  final Comb<E> comb;
  final Straus<E> straus;

  /** The operands of {@link Point#add} and {@link Point#equals}. */
  final Extended<E> p;

  final Extended<E> q;

  private final Backend<E> backend;
  private @Nullable Pippenger<E> pippenger;

  Scratch(Backend<E> backend) {
    this.backend = backend;
    edwards = new Edwards<>(backend);
    codec = new Codec<>(backend);
    doubles = new Doubles<>(backend);
    comb = new Comb<>(backend);
    straus = new Straus<>(backend);
    p = new Extended<>(backend);
    q = new Extended<>(backend);
  }

  /** Its arrays reach a megabyte, so they grow with the thread's largest sum. */
  Pippenger<E> pippenger(int terms) {
    if (pippenger == null || pippenger.capacity < terms) {
      pippenger = new Pippenger<>(backend, Math.min(Pippenger.MAX_TERMS, 2 * terms));
    }
    return pippenger;
  }
}
