import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { extname, join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";

const TYPES: Record<string, string> = {
  ".html": "text/html",
  ".js": "text/javascript",
  ".css": "text/css",
};

export const typeOf = (name: string) => TYPES[extname(name)] ?? "text/plain";

/** A plain static host on loopback. `headers` has any more for a file, by its path. "delay-ms" holds it back. */
export async function serve(folder: string, headers = new Map<string, Record<string, string>>()) {
  const server = createServer(async (request, response) => {
    const name = new URL(request.url ?? "", address).pathname.replace(/\/$/, "/index.html");
    const file = await readFile(join(folder, name)).catch(() => undefined);
    await sleep(Number(headers.get(name)?.["delay-ms"] ?? 0));
    response.writeHead(file ? 200 : 404, { "content-type": typeOf(name), ...headers.get(name) });
    response.end(file);
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  const address: string = `http://127.0.0.1:${(server.address() as AddressInfo).port}/`;
  return { address, close: () => server.close().closeAllConnections() };
}
