import assert from "node:assert/strict";
import type { Page } from "playwright-core";
import { at } from "../../src/protocol/bytes.ts";

/** Every different ballot that any tab of this device posts, in hex. */
export function watchBallots(page: Page): Set<string> {
  const ballots = new Set<string>();
  page.context().on("request", (request) => {
    if (request.url().endsWith("/ballots")) {
      ballots.add(request.postDataBuffer()?.toString("hex") ?? "");
    }
  });
  return ballots;
}

/** The authorities whose slots are in escrow or on standby, in the first of these ballots. None may be clear. */
export function notFresh(ballots: Set<string>, authorities: number): number[] {
  const ballot = Buffer.from(at([...ballots], 0), "hex");
  const absent: number[] = [];
  for (let j = 1, offset = 39; j <= authorities; j++) {
    const kind = at(ballot, offset);
    assert.notEqual(kind, 2, `slot ${j} is clear, so its shares are public`);
    if (kind !== 0) absent.push(j);
    offset += at([113, 33, 1, 97, 1], kind);
  }
  return absent;
}

/** The tickets that her opens have shown, in hex. Her signature follows the ticket. */
export function watchTickets(page: Page): string[] {
  const tickets: string[] = [];
  page.on("request", (request) => {
    const body = request.url().includes("/open") && request.postDataBuffer();
    if (body) tickets.push(body.subarray(-64 - 73, -64).toString("hex"));
  });
  return tickets;
}
