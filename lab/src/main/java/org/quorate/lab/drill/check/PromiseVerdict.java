package org.quorate.lab.drill.check;

import java.util.List;

/** Whether one promise held, with the first few cases in which it did not. */
public record PromiseVerdict(
    String name, String promise, boolean held, long violations, List<String> examples) {}
