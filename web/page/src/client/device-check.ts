// Both devices' parts in "Check this device".
import { type Bytes, equal, unlessInvalid } from "../protocol/bytes.ts";
import { GIVE_UP } from "../protocol/casting-limits.ts";
import { markOfBallot, openMark } from "../protocol/escrow/mark.ts";
import type { EscrowSession } from "../protocol/escrow/session.ts";
import type { Manifest } from "../protocol/manifest.ts";
import { shapeOf } from "../protocol/shape.ts";
import type { Board, Verdict } from "./board.ts";
import { addressOf, type ErrandRunner } from "./errand-runner.ts";
import type { CheckingMaker } from "./member/checking-maker.ts";

/** On the device that is being checked. */
export class MarkedSessions {
  private latest: { address: string; test(): ReturnType<EscrowSession["test"]> } | undefined;

  constructor(private readonly board: Board) {}

  begin(
    runner: ErrandRunner<CheckingMaker>,
    answers: boolean[],
    show: (mark: Bytes) => void,
  ): void {
    this.latest = undefined;
    runner.errand.check(answers, (sealer, number) => {
      const session = runner.sessions.get(number)?.session;
      if (session === undefined) throw new Error("the marked session is gone");
      let made: ReturnType<EscrowSession["test"]> | undefined;
      const test = () => (made ??= session.test());
      this.latest = { address: addressOf(this.board.manifest, sealer), test };
      show(session.mark());
    });
  }

  /** What opens the latest mark. Undefined if the sealer does not give its part. She may ask again. */
  async test(): Promise<Bytes | undefined> {
    const { latest } = this;
    if (latest === undefined) return undefined;
    const { body, disclose } = latest.test();
    const reply = await this.board.network({
      address: latest.address,
      path: "/test",
      body,
      timeout: GIVE_UP,
      onBeat() {},
    });
    return reply.status === 200 ? unlessInvalid(() => disclose(reply.body)) : undefined;
  }
}

/** On the second device. Undefined unless the disclosure opens the mark to valid answers of hers. */
export function disclosedAnswers(
  manifest: Manifest,
  member: number,
  mark: Bytes,
  disclosure: Bytes,
): boolean[] | undefined {
  try {
    return openMark(shapeOf(manifest, member), mark, disclosure);
  } catch {
    return undefined;
  }
}

/** Her logged ballot has the "same" mark or an "other", or the board proves that she will have none. */
export type LoggedMark = "same" | "other" | "closed" | "replaced" | "withdrawn";

/** On the second device. Undefined while her ballot may yet come. */
export function loggedMark(
  manifest: Manifest,
  found: Verdict | undefined,
  mark: Bytes,
): LoggedMark | undefined {
  if (found && "logged" in found) {
    return equal(markOfBallot(manifest, found.logged.entry), mark) ? "same" : "other";
  }
  return (["closed", "replaced", "withdrawn"] as const).find((kind) => kind === found?.kind);
}
