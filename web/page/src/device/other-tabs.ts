import type { Bytes } from "../protocol/bytes.ts";
import { permitted, storageKey } from "./storage.ts";

/** A member has "made" a ballot, which is public, or has "left" by Finish or Leave. */
export type TabNews =
  | { readonly kind: "made"; readonly member: number; readonly ballot: Bytes }
  | { readonly kind: "left"; readonly member: number; readonly time: number };

/** The browser's other tabs of this election. They never hear an answer or a code. */
export class OtherTabs {
  private readonly channel: BroadcastChannel | undefined;
  /** By member. It is all that a tab has where storage is refused. */
  private readonly heardLeaves = new Map<number, number>();

  constructor(private readonly electionId: string) {
    this.channel = permitted(() => new BroadcastChannel(storageKey(electionId, "tabs")));
  }

  tellMade(member: number, ballot: Bytes): void {
    this.tell({ kind: "made", member, ballot });
  }

  /** It is stored too, for a tab that is asleep, unloaded or at another of the site's pages. */
  tellLeft(member: number): void {
    const time = Math.max(Date.now(), this.lastLeave(member) + 1);
    permitted(() => localStorage.setItem(this.leaveKey(member), String(time)));
    this.tell({ kind: "left", member, time });
  }

  /** It grows each time she leaves, whatever the clock does. It is 0 until then. */
  lastLeave(member: number): number {
    const stored = Number(permitted(() => localStorage.getItem(this.leaveKey(member))));
    return Math.max(stored || 0, this.heardLeaves.get(member) ?? 0);
  }

  listen(hear: (news: TabNews) => void): void {
    this.channel?.addEventListener("message", ({ data }: MessageEvent<TabNews>) => {
      if (data.kind === "left") this.heardLeaves.set(data.member, data.time);
      hear(data);
    });
  }

  private tell(news: TabNews): void {
    this.channel?.postMessage(news);
  }

  private leaveKey(member: number): string {
    return storageKey(this.electionId, `left/${member}`);
  }
}
