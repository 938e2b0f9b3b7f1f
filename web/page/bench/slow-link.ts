// A phone's link, as a proxy. The browser's own emulation delays requests but not handshakes.
import { once } from "node:events";
import { createServer } from "node:http";
import { type AddressInfo, connect } from "node:net";
import type { Duplex } from "node:stream";

export class SlowLink {
  /** The host:port of every connection made. */
  readonly connections: string[] = [];
  private readonly server = createServer((_, response) => response.writeHead(403).end());
  private readonly busyUntil = { up: 0, down: 0 };

  /** Only `hosts` can be reached. `roundTrip` is in milliseconds, and `bitRate` per second. */
  constructor(
    hosts: string[],
    private readonly roundTrip: number,
    private readonly bitRate: number,
  ) {
    this.server.on("connect", ({ url = "" }, near) => {
      if (!hosts.includes(url)) return near.destroy();
      this.connections.push(url);
      const far = connect({ host: "127.0.0.1", port: Number(url.split(":")[1]), noDelay: true });
      this.carry(near, far, "up");
      this.carry(far, near, "down");
      // The TCP handshake.
      setTimeout(() => near.write("HTTP/1.1 200 OK\r\n\r\n"), roundTrip);
    });
  }

  /** Gives the proxy's address. */
  async start(): Promise<string> {
    await once(this.server.listen(0, "127.0.0.1").unref(), "listening");
    return `http://127.0.0.1:${(this.server.address() as AddressInfo).port}`;
  }

  private carry(from: Duplex, to: Duplex, way: "up" | "down"): void {
    let last = Promise.resolve();
    const later = (bytes: number, act: () => void) => {
      const sent = Math.max(this.busyUntil[way], performance.now()) + (8000 * bytes) / this.bitRate;
      this.busyUntil[way] = sent;
      const wait = sent + this.roundTrip / 2 - performance.now();
      const due = new Promise((wake) => setTimeout(wake, wait));
      last = Promise.all([last, due]).then(act);
    };
    from.on("data", (chunk: Buffer) => later(chunk.length, () => to.write(chunk)));
    from.on("end", () => later(0, () => to.end()));
    from.on("error", () => later(0, () => to.destroy()));
  }
}
