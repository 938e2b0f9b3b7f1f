// The twin of Java's LightView. test/lights.test.ts holds the two to the same answers.
import { at } from "../bytes.ts";
import { ChosenLights, greatest } from "./chosen-lights.ts";
import { calls, indexAt, type Light, type LightFile, waitOf } from "./light.ts";

/** A light is live while its time is within this many milliseconds of the proven time. */
const LIFE = 8000;

/** The digits of her place below one part in this many are a second draw. */
const FINE = 1 << 16;

const [LEAST_SLACK, MOST_SLACK] = [100, 500];

/**
 * What one member concludes from the lights. Each `now` and `since` is by a clock of hers that never
 * jumps. No light delays or diverts her before its signature is checked, and without live lights of
 * t authorities nothing does.
 */
export class LightView {
  private file: LightFile = { lights: [], signed: () => [] };
  private readAt = 0;
  /** Her lights out of all in the file, unless they are too few. */
  private claimed: ChosenLights | undefined;
  /** The most that a proven time has been ahead of her clock. So a file that stands still ages. */
  private offset = Number.NEGATIVE_INFINITY;

  /** `servers` gives the numbers of an authority's servers that she knows, ascending. */
  constructor(
    private readonly threshold: number,
    private readonly place: number,
    private readonly servers: (authority: number) => number[],
  ) {}

  /** She has just read this file. One with too few authorities tells her nothing. */
  take(read: LightFile, now: number): void {
    const firsts = byAuthority(read.lights).map((siblings) => at(siblings, 0));
    if (firsts.length < this.threshold) return;
    this.offset = Math.max(this.offset, greatest(firsts, this.threshold, ({ time }) => time) - now);
    this.file = read;
    this.readAt = now;
    this.claimed = this.chosen(read.lights);
  }

  /** Milliseconds since 1970. It is early by the lights' delay, or by more in a replay. */
  time(now: number): number | undefined {
    return Number.isFinite(this.offset) ? now + this.offset : undefined;
  }

  isFresh(now: number): boolean {
    return this.stillLive(this.claimed, now) !== undefined;
  }

  provenWait(now: number): number {
    return this.believed(now, 0, (lights) => lights.provenWait);
  }

  /** The wait that t lights show, however many authorities are gone. */
  agreedWait(now: number): number {
    return this.believed(now, 0, (lights) => lights.agreed(waitOf));
  }

  /** The part of a wait that is spent in a line. */
  provenLine(now: number): number {
    return this.believed(now, 0, (lights) => lights.proven(({ line }) => line));
  }

  /** How long receipts lately took, or `least` if that is more. */
  provenBoard(least: number, now: number): number {
    return this.believed(now, least, (lights) => lights.proven((it) => Math.max(least, it.board)));
  }

  /** That server's line, or the proven wait if it has no live light. */
  line(authority: number, server: number, now: number): number {
    const light = this.lightOf(authority, server, now);
    const holds = light && (light.line === 0 || this.file.signed().includes(light));
    return holds ? light.line : this.provenWait(now);
  }

  /** Whether her file has a live light of that server. It is unchecked. */
  isLit(authority: number, server: number, now: number): boolean {
    return this.lightOf(authority, server, now) !== undefined;
  }

  /** Whether t authorities name it silent. A missing light is no evidence: the site may hide it. */
  isOut(authority: number, now: number): boolean {
    return this.believed(now, false, (lights) => lights.isOut(authority));
  }

  /** Her order, less those that are out or whose wait is far longer than the proven one. */
  usable(order: number[], now: number): number[] {
    return this.believed(now, order, (lights) => order.filter((j) => lights.isUsable(j)));
  }

  /**
   * Where she may open a session now, if she began to wait at `since`: the first usable authority of
   * her order, once it calls her. She passes over it once t would call a member who has waited only
   * part as long. She draws that part, so that a slow server's members leave it by degrees.
   */
  called(order: number[], since: number, now: number): number | undefined {
    const began = since + this.offset;
    const later = began + Math.trunc(((now - since) * this.tolerance) / 2);
    return this.believed(now, order[0], (lights) => {
      for (const j of order.filter((each) => lights.isUsable(each))) {
        const own = lights.of(j);
        // An authority with no light calls her unless t lights do not.
        if (own ? calls(own, began) : !lights.isAgreed((light) => !calls(light, began))) return j;
        if (!lights.isAgreed((light) => calls(light, later))) break;
      }
      return undefined;
    });
  }

  /** The number of the server that she uses at that authority. */
  server(authority: number, now: number): number {
    const own = this.own(this.servers(authority));
    return this.believed(now, own, (lights) => lights.of(authority)?.server ?? own);
  }

  /** Whether she may call the server that she uses there by its name for Cast. */
  hasCastName(authority: number, now: number): boolean {
    return this.believed(now, false, (lights) => lights.of(authority)?.castName ?? false);
  }

  /** Whether t authorities have time for a hello. It is unchecked, since it holds nobody up. */
  isQuiet(now: number): boolean {
    return this.stillLive(this.claimed, now)?.isAgreed(({ quiet }) => quiet) ?? false;
  }

  /** A hint, on which she fetches the proof. */
  isClosed(now: number): boolean {
    return this.believed(now, false, (lights) => lights.isAgreed(({ closed }) => closed));
  }

  /** The deadline of t lights, or the one that she knows if that is later. */
  deadline(known: number, now: number): number {
    return this.believed(now, known, (lights) =>
      lights.agreed((it) => Math.max(known, it.deadline)),
    );
  }

  /** The answer by her live lights. Any but the harmless one must follow from signed ones alone. */
  private believed<T>(now: number, harmless: T, question: (lights: ChosenLights) => T): T {
    const { file } = this;
    const lights = this.stillLive(this.claimed, now);
    const answer = lights ? question(lights) : harmless;
    if (String(answer) === String(harmless) || file.signed().length === file.lights.length) {
      return answer;
    }
    const signed = this.stillLive(this.chosen(file.signed()), now);
    return signed ? question(signed) : harmless;
  }

  private lightOf(authority: number, server: number, now: number): Light | undefined {
    const live = this.isFresh(now) ? this.live(this.file.lights, now) : [];
    return live.find((one) => one.authority === authority && one.server === server);
  }

  private stillLive(chosen: ChosenLights | undefined, now: number): ChosenLights | undefined {
    const live = this.live(chosen?.lights ?? [], now);
    return live.length === chosen?.lights.length ? chosen : this.ifEnough(live);
  }

  private live(lights: readonly Light[], now: number): Light[] {
    return lights.filter(({ time }) => Math.abs(now + this.offset - time) <= LIFE);
  }

  private chosen(all: readonly Light[]): ChosenLights | undefined {
    const known = this.live(all, this.readAt).filter(({ authority, server }) =>
      this.servers(authority).includes(server),
    );
    return this.ifEnough(byAuthority(known).map((siblings) => this.choose(siblings)));
  }

  private ifEnough(lights: Light[]): ChosenLights | undefined {
    return lights.length < this.threshold
      ? undefined
      : new ChosenLights(lights, this.threshold, this.slack);
  }

  /**
   * Her own server, unless its wait is too long beside that of one sibling whom she draws. Were she
   * to compare it with the shortest, all who read that file would go there.
   */
  private choose(siblings: Light[]): Light {
    const count = siblings.length;
    if (count === 1) return at(siblings, 0);
    const numbers = this.servers(at(siblings, 0).authority);
    const draw = (this.place * numbers.length) % 1;
    const own = siblings.findIndex(({ server }) => server === this.own(numbers));
    const first = own < 0 ? indexAt(draw, count) : own;
    const usual = at(siblings, first);
    const other = at(siblings, (first + 1 + indexAt((draw * count) % 1, count - 1)) % count);
    return waitOf(usual) > (1 + this.tolerance) * waitOf(other) + this.slack ? other : usual;
  }

  /** Her second draw, from 0 up to 1. */
  private get tolerance(): number {
    return (this.place * FINE) % 1;
  }

  /** The extra wait that she puts up with, so that a slow server loses its members by degrees. */
  private get slack(): number {
    return LEAST_SLACK + Math.trunc(this.tolerance * (MOST_SLACK - LEAST_SLACK));
  }

  private own(numbers: number[]): number {
    return at(numbers, indexAt(this.place, numbers.length));
  }
}

function byAuthority(lights: readonly Light[]): Light[][] {
  const authorities = [...new Set(lights.map(({ authority }) => authority))];
  return authorities.map((j) => lights.filter(({ authority }) => authority === j));
}
