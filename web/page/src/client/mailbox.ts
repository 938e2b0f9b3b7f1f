import { onSilence } from "./timing.ts";

export interface Letter<T> {
  readonly value: T;
}

/** Replies to the requests in flight, in order of arrival. */
export class Mailbox<T> {
  /** How many letters are unread or still on their way. */
  expected = 0;
  private readonly arrived: Promise<Letter<T>>[] = [];
  private wake = () => {};

  expect(reply: Promise<T>): void {
    this.expected++;
    const letter = reply.then((value) => ({ value }));
    const deliver = () => {
      this.arrived.push(letter);
      this.wake();
    };
    letter.then(deliver, deliver);
  }

  /** The next letter, or undefined if none comes by the deadline, in `performance.now()` time. */
  async next(deadline: number): Promise<Letter<T> | undefined> {
    if (this.arrived.length === 0) {
      await new Promise<void>((wake) => {
        const cancel = onSilence(deadline, wake);
        this.wake = () => {
          cancel();
          wake();
        };
      });
    }
    const letter = this.arrived.shift();
    if (letter !== undefined) this.expected--;
    return letter;
  }
}
