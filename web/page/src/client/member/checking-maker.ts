import { GIVE_UP } from "../../protocol/casting-limits.ts";
import { type Ask, NEVER, type Peer } from "./ask.ts";
import { BallotMaker } from "./ballot-maker.ts";
import { type Sitting, Stage } from "./sitting.ts";

type Listener = (sealer: Peer, session: number) => void;

/**
 * A ballot maker that can stop each session after its commit, so that she can check her device.
 * From then on it seals only a session whose mark she was shown before she pressed Cast.
 */
export class CheckingMaker extends BallotMaker {
  private onMark: Listener | undefined;
  private shown = 0;
  private released = 0;

  /** Drops any session that has had its commit, and stops the next one there. */
  check(answers: boolean[], onMark: Listener): void {
    this.onMark = onMark;
    this.dropCommitted();
    super.review(answers);
    this.proceed();
  }

  override review(answers: boolean[]): void {
    if (this.onMark) this.dropCommitted();
    this.onMark = undefined;
    super.review(answers);
  }

  override cast(answers: boolean[]): void {
    this.released = this.shown;
    super.cast(answers);
    // She presses Cast again if the first session that she released was lost.
    const waiting = this.places.find(
      (place) => this.isReleased(place) && place.stage === Stage.commit && !place.ask,
    );
    if (waiting === undefined) return;
    this.goOn(waiting);
    this.proceed();
  }

  protected override goOn(place: Sitting): void {
    if (!this.onMark || place.stage !== Stage.commit || this.isReleased(place)) {
      super.goOn(place);
    } else if (place.session !== this.shown && !this.places.some((each) => this.isReleased(each))) {
      this.shown = place.session;
      this.leaveParked();
      this.standing.rests();
      this.onMark(place.peer, place.session);
    }
  }

  /** A session that she has only hedged with shows its mark once the released one is lost. */
  protected override leave(place: Sitting): void {
    super.leave(place);
    const next = this.isReleased(place) && this.places.find(({ stage }) => stage === Stage.commit);
    if (next) this.goOn(next);
  }

  protected override mayPark(place: Sitting): boolean {
    return !this.isReleased(place);
  }

  /** A new session has a new mark, which fails her check. So a lost request does not end this one. */
  override repeats(ask: Ask): boolean {
    return this.places.some((place) => place.ask === ask && this.isReleased(place));
  }

  /** The time that she was offline does not count against the released session's sealer. */
  override tryNow(isReconnected: boolean): void {
    const ask = this.places.find((place) => this.isReleased(place))?.ask;
    if (isReconnected && ask?.isAwaited) ask.sentAt = this.world.now();
    super.tryNow(isReconnected);
  }

  /** She gives up the released session only for another that waits to show its mark, whatever its beats. */
  protected override failsAt(place: Sitting): number {
    const { ask } = place;
    if (!ask?.isAwaited || !this.isReleased(place)) return super.failsAt(place);
    const hasAnother = this.places.some((other) => other !== place && other.stage === Stage.commit);
    return hasAnother ? ask.sentAt + GIVE_UP : NEVER;
  }

  private isReleased({ session }: Sitting): boolean {
    return this.onMark !== undefined && session !== 0 && session === this.released;
  }

  private dropCommitted(): void {
    this.leaveParked();
    for (const place of this.places.filter(({ committed }) => committed)) {
      place.masks.startAfresh();
      this.open(place);
    }
  }
}
