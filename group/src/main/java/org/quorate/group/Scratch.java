package org.quorate.group;

/**
 * One thread's working space on one back end. Allocating it for each call was half of all the
 * memory that casting a ballot touched. Like the rest of the heap it is not erased: it holds
 * intermediate values of the thread's last operation until the next one.
 */
final class Scratch<E> {
  final Edwards<E> edwards;
  final Ristretto<E> ristretto;
  final Comb<E> comb;
  final Straus<E> straus;

  /** For the methods of {@link Point}, none of which calls another while it uses them. */
  final Extended<E> p;

  final Extended<E> q;

  Scratch(Backend<E> backend) {
    edwards = new Edwards<>(backend);
    ristretto = new Ristretto<>(backend);
    comb = new Comb<>(backend);
    straus = new Straus<>(backend);
    p = new Extended<>(backend);
    q = new Extended<>(backend);
  }
}
