// Both devices' parts in "Check this device".
import { type Bytes, equal, unlessInvalid } from "../protocol/bytes.ts";
import { markOfBallot, openMark } from "../protocol/escrow/mark.ts";
import type { EscrowSession } from "../protocol/escrow/session.ts";
import type { Manifest } from "../protocol/manifest.ts";
import { shapeOf } from "../protocol/shape.ts";
import type { Verdict } from "./board.ts";
import type { TaskRunner } from "./task-runner.ts";
import { GIVE_UP } from "./timing.ts";
import type { Task } from "./visit/task.ts";
import type { Peer } from "./visit/try.ts";

/** On the device that is being checked. */
export class MarkedSessions {
  private latest: { sealer: Peer; test(): ReturnType<EscrowSession["test"]> } | undefined;
  private show = (_: Bytes) => {};

  constructor(private readonly runner: TaskRunner<Task>) {}

  begin(show: (mark: Bytes) => void): void {
    this.latest = undefined;
    this.show = show;
  }

  marked(sealer: Peer, number: number): void {
    const session = this.runner.requests.sessions.get(number)?.session;
    if (session === undefined) throw new Error("the marked session is gone");
    let made: ReturnType<EscrowSession["test"]> | undefined;
    this.latest = { sealer, test: () => (made ??= session.test()) };
    this.show(session.mark());
  }

  /** What opens the latest mark. Undefined if the sealer does not give its part. She may ask again. */
  async test(): Promise<Bytes | undefined> {
    const { latest } = this;
    if (latest === undefined) return undefined;
    const { body, disclose } = latest.test();
    const call = { path: "/test", body, timeout: GIVE_UP };
    const reply = await this.runner.call(latest.sealer, "connected", call);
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
