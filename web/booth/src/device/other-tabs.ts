import type { Bytes } from "../protocol/bytes.ts";
import { permitted, storageKey } from "./storage.ts";

/** A member has "made" a ballot, which is public, or has "left" by Finish or Leave. */
export type TabNews =
  | { readonly kind: "made"; readonly member: number; readonly ballot: Bytes }
  | { readonly kind: "left"; readonly member: number };

/** The browser's other tabs of this election. They never hear an answer or a code. */
export class OtherTabs {
  private readonly channel: BroadcastChannel | undefined;

  constructor(electionId: string) {
    this.channel = permitted(() => new BroadcastChannel(storageKey(electionId, "tabs")));
  }

  tell(news: TabNews): void {
    this.channel?.postMessage(news);
  }

  listen(hear: (news: TabNews) => void): void {
    this.channel?.addEventListener("message", ({ data }) => hear(data));
  }
}
