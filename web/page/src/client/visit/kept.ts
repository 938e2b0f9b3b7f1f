import type { Ticket } from "../../protocol/line.ts";
import type { Draw } from "../random.ts";
import { drawRotation, Rotation, type RotationState } from "./rotation.ts";
import { type Election, enough } from "./surroundings.ts";

const PLACES = 1 << 24;

/** It is plain data, which the tab stores as JSON. */
export interface KeptState {
  /** Her draw from 0 up to 1, which picks her file of lights and her process of each node. */
  readonly place: number;
  readonly sealers: RotationState;
  readonly carriers: RotationState;
  readonly replicas: RotationState;
  /** The replicas that have said that they are closed and have no ballot of hers. */
  readonly sayClosed: number[];
  /** When she first wanted a session. Servers call members in that order. */
  since?: number;
  /** Whether she has been kept at home, or has spent her quick tries. A backlog passes nobody. */
  hasWaited?: boolean;
  ticket?: Ticket;
}

/** When she came: for the deadline, and for the line. */
export type Arrival = Pick<KeptState, "ticket" | "since">;

/** For a member who has just come. */
export function drawKept({ authorities, replicas }: Election, draw: Draw): KeptState {
  return {
    place: draw(PLACES) / PLACES,
    sealers: drawRotation(authorities, draw),
    carriers: drawRotation(authorities, draw),
    replicas: drawRotation(replicas, draw),
    sayClosed: [],
  };
}

/** What a member keeps through a reload, besides her saved ballot. A reload gains her nothing. */
export class Kept {
  readonly sealers: Rotation;
  readonly carriers: Rotation;
  readonly replicas: Rotation;

  constructor(
    election: Election,
    readonly state: KeptState,
  ) {
    this.sealers = new Rotation(state.sealers, enough(election));
    this.carriers = new Rotation(state.carriers, enough(election));
    this.replicas = new Rotation(state.replicas, election.faults + 1);
  }

  /** Her device's clock may have been put back since the last page kept these times. */
  notAfter(now: number): void {
    const { state } = this;
    if (state.since !== undefined) state.since = Math.min(state.since, now);
    for (const one of [state.sealers, state.carriers, state.replicas]) {
      one.triedAt = Math.min(one.triedAt, now);
    }
  }

  /** Keeps the earliest ticket. The caller has checked that each is hers. */
  offer(offered: Ticket): void {
    const { ticket } = this.state;
    if (ticket === undefined || offered.time < ticket.time) this.state.ticket = offered;
  }
}
