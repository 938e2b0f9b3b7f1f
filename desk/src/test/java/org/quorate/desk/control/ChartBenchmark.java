package org.quorate.desk.control;

import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.quorate.operations.Outlook;

/** Times five charts of a busy 48 hours. Nothing else on the live page grows with the vote. */
final class ChartBenchmark {
  private ChartBenchmark() {}

  public static void main(String[] args) {
    List<Span> spans =
        LongStream.range(0, 48 * 720)
            .mapToObj(
                i ->
                    new Span(
                        5000 * i,
                        5000 * i + 5000,
                        Outlook.Service.VOTING,
                        120 * i,
                        i % 900,
                        i % 50,
                        40))
            .toList();
    long[] micros = new long[50];
    int letters = 0;
    for (int i = 0; i < micros.length; i++) {
      long began = System.nanoTime();
      for (int chart = 0; chart < 5; chart++) {
        letters = Chart.of(spans, 0, spans.getLast().to(), Chart::rate, 1).path().length();
      }
      micros[i] = System.nanoTime() / 1000 - began / 1000;
    }
    Arrays.sort(micros);
    System.out.printf("Five charts: a median of %d µs, and %d letters each%n", micros[25], letters);
  }
}
