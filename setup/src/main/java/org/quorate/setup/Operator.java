package org.quorate.setup;

import org.quorate.election.Progress;

/** The person who runs a set-up command. */
public interface Operator {
  /** Hears nothing, and agrees to everything. */
  Operator AGREEING =
      new Operator() {
        @Override
        public void say(String text) {}

        @Override
        public void confirm(String question) {}
      };

  /** Any thread may call it. */
  void say(String text);

  /** Returns if she agrees, and throws otherwise. */
  void confirm(String question);

  default Progress progress() {
    return Progress.NONE;
  }
}
