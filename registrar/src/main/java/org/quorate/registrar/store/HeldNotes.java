package org.quorate.registrar.store;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/** Keeps a thread's notes until its turn at a register ends, since their reader may be slow. */
final class HeldNotes implements Consumer<String> {
  final Consumer<String> reader;
  private final Map<Thread, List<String>> held = new ConcurrentHashMap<>();

  HeldNotes(Consumer<String> reader) {
    this.reader = reader;
  }

  @Override
  public void accept(String note) {
    List<String> notes = held.get(Thread.currentThread());
    if (notes == null) {
      reader.accept(note);
    } else {
      notes.add(note);
    }
  }

  void hold() {
    held.putIfAbsent(Thread.currentThread(), new ArrayList<>());
  }

  void release() {
    Optional.ofNullable(held.remove(Thread.currentThread())).ifPresent(all -> all.forEach(reader));
  }
}
