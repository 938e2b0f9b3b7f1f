package org.quorate.base;

/** A thread group that is this has a part of the heap, by which a node that it starts is sized. */
public interface HeapShare {
  long heapBytes();

  /** The calling thread's share, which as a rule is the whole heap. */
  static long bytes() {
    return Thread.currentThread().getThreadGroup() instanceof HeapShare share
        ? share.heapBytes()
        : Runtime.getRuntime().maxMemory();
  }
}
