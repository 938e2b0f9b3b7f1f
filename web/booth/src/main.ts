// Starts whichever page this is. The page's own HTML pins the election id.
import { Board } from "./client/board.ts";
import { httpNetwork } from "./client/network.ts";
import { Invalid } from "./protocol/bytes.ts";
import { type Manifest, readManifest } from "./protocol/manifest.ts";
import { mountFrame, showFailure } from "./ui/frame.ts";
import { receiptPage } from "./ui/receipt-page.ts";
import { statusPage } from "./ui/status-page.ts";
import { useTexts } from "./ui/texts.ts";
import { VotePage } from "./ui/vote-page.ts";

async function ownFile(name: string): Promise<Response> {
  const response = await fetch(name, { cache: "no-cache" });
  if (!response.ok) throw new Error(`${name}: HTTP ${response.status}`);
  return response;
}

async function load(election: string): Promise<Manifest> {
  const [texts, manifest] = await Promise.all([ownFile("texts.json"), ownFile("manifest")]);
  useTexts(await texts.json());
  return readManifest(new Uint8Array(await manifest.arrayBuffer()), election);
}

async function start(): Promise<void> {
  const { page = "vote", election = "", relay } = document.documentElement.dataset;
  let manifest: Manifest;
  try {
    manifest = await load(election);
  } catch (error) {
    return showFailure(error instanceof Invalid ? "error.id" : "error.load");
  }
  mountFrame(manifest, page);
  const board = new Board(manifest, httpNetwork(relay || "https://"));
  if (page === "receipt") receiptPage(board);
  else if (page === "status") await statusPage(board);
  else new VotePage(board).start();
}

start().catch((error: unknown) => {
  showFailure("error.other");
  reportError(error);
});
