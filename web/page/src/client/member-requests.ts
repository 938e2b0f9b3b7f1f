import { type Bytes, check, fromBase64, Reader, unlessInvalid } from "../protocol/bytes.ts";
import { isTicketFor, readTicket, type Ticket } from "../protocol/line.ts";
import type { Reply } from "./network.ts";
import type { ReplyJudge } from "./reply-judge.ts";
import type { Exchange, SessionSteps } from "./session-steps.ts";
import type { Answer } from "./visit/answer.ts";
import type { Try } from "./visit/try.ts";

/** What a reply brought, once her device has checked it. */
export interface Checked {
  readonly answer: Answer;
  readonly ticket: Ticket | undefined;
  readonly foundNoBallot: boolean;
}

/** Any beat of a replica says that it holds her post. An authority's says so only if it is one 0. */
export const isWorking = ({ to }: Try, beat: Bytes) => !to.isAuthority || String(beat) === "0";

/** Makes one task's requests, and checks their replies. */
export class MemberRequests {
  readonly sessions = new Map<number, SessionSteps>();

  /** `newSession` is for a task that makes a ballot. */
  constructor(
    readonly judge: ReplyJudge,
    private readonly newSession?: () => SessionSteps,
  ) {}

  make(request: Try): { path: string; body?: Bytes; check(reply: Reply): Checked } {
    const { question, looksUp } = request;
    const { path, body, read } = this.exchange(request);
    const check = (reply: Reply): Checked => {
      const isOk = reply.status === 200;
      const answer = read && isOk ? read(reply.body) : this.judge.judge(question.kind, reply);
      const isOpened = isOk && question.kind === "open";
      const greeting = answer.kind === "greeted" ? answer : undefined;
      return {
        answer,
        ticket: isOpened ? unlessInvalid(() => this.ticketOn(reply)) : greeting?.ticket,
        foundNoBallot: looksUp && (isOpened || !!greeting) && reply.foundNoBallot === true,
      };
    };
    return { path: looksUp ? `${path}/look-up` : path, body, check };
  }

  private exchange({ to, question }: Try): Exchange {
    const { member, ballot } = this.judge;
    switch (question.kind) {
      case "hello":
        return { path: `/hello/${member}` };
      case "post":
        return { path: "/ballots", body: ballot };
      case "look-up":
        return { path: `/members/${member}` };
      default: {
        const steps = this.sessions.get(question.session) ?? this.newSession?.();
        if (steps === undefined) throw new Error("this task has no sessions");
        this.sessions.set(question.session, steps);
        return steps.exchange(to.number, question);
      }
    }
  }

  private ticketOn(reply: Reply): Ticket {
    const { board, member } = this.judge;
    const input = new Reader(fromBase64(reply.ticket ?? ""));
    const ticket = readTicket(board.manifest, input);
    check(input.rest().length === 0, "extra bytes");
    check(isTicketFor(board.manifest, member, ticket), "the ticket is not hers");
    return ticket;
  }
}
