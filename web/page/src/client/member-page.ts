import { at, times, unlessInvalid } from "../protocol/bytes.ts";
import { fileName, longestFile, readLightFile } from "../protocol/lights/light.ts";
import { LightView } from "../protocol/lights/light-view.ts";
import { authorityOf, type Manifest } from "../protocol/manifest.ts";
import { MIRROR, type Network } from "./network.ts";
import { serverNumber } from "./notices.ts";
import { random } from "./random.ts";
import { REQUEST } from "./timing.ts";
import { drawKept, Kept, type KeptState } from "./visit/kept.ts";
import type { Election } from "./visit/surroundings.ts";
import { type Peer, server } from "./visit/try.ts";

/** What one member's tasks share until she reloads. */
export class MemberPage {
  readonly election: Election;
  readonly kept: Kept;
  readonly lights: LightView;

  /** `stored` is what she has kept from before a reload. */
  constructor(
    private readonly manifest: Manifest,
    stored?: KeptState,
  ) {
    const { authorities, replicas, threshold, maxAbsent, faults, opens, grace } = manifest;
    const counts = { authorities: authorities.length, replicas: replicas.length };
    this.election = { ...counts, threshold, maxAbsent, faults, opens, grace };
    this.kept = new Kept(this.election, stored ?? drawKept(this.election, random));
    this.lights = new LightView(threshold, this.kept.state.place, (j) => this.servers(j));
  }

  /** The numbers of an authority's servers, ascending. */
  servers(authority: number): number[] {
    const names = authorityOf(this.manifest, authority).servers;
    return times(names.length, (i) => serverNumber(at(names, i)) ?? i + 1);
  }

  /** The server that she would use at that authority. */
  serverOf(authority: number, now: number): Peer {
    return server(authority, this.servers(authority).indexOf(this.lights.server(authority, now)));
  }

  /** A notice may have removed a server since she chose it. */
  addressOf({ isAuthority, number, index }: Peer): string {
    const all = isAuthority
      ? authorityOf(this.manifest, number).servers
      : at(this.manifest.replicas, number - 1).workers;
    return at(all, index % all.length);
  }

  /** Her file of lights, if the site has a good one. */
  async readLights(network: Network) {
    const { manifest } = this;
    const path = `/../${fileName(manifest, this.kept.state.place)}`;
    const limit = longestFile(manifest);
    const { status, body } = await network({ address: MIRROR, path, timeout: REQUEST, limit });
    const file = status === 200 ? unlessInvalid(() => readLightFile(manifest, body)) : undefined;
    return { file, siteAnswered: status !== 0 };
  }
}
