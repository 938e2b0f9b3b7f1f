// A TCP proxy in front of the authorities, which sees each connection's server name.
import { once } from "node:events";
import { connect, createServer, type Server, type Socket } from "node:net";

/** It knows each caller by the name in its TLS hello. A browser's ends in "localhost". */
export class Doorman {
  /** Each connection that a browser has made. Its offer of ciphers tells the engines apart. */
  readonly visits: { host: string; ciphers: string }[] = [];
  /** What becomes of a browser's new connection. "hold" lasts until `release`. */
  treat: (name: string) => "pass" | "hold" | "refuse" = () => "pass";
  private held: (() => void)[] = [];
  private readonly servers: Server[] = [];
  private readonly open = new Map<Socket, string>();
  private isPartitioned = false;

  async standBefore(port: number, nodesPort: number): Promise<void> {
    const server = createServer((caller) => {
      this.open.set(caller, "");
      caller.on("error", () => {}).on("close", () => this.open.delete(caller));
      void readHello(caller).then((hello) => this.admit(caller, hello, port, nodesPort));
    });
    this.servers.push(server);
    await once(server.listen(port, "127.0.0.1"), "listening");
  }

  release(): void {
    this.treat = () => "pass";
    for (const pass of this.held.splice(0)) pass();
  }

  /** Cuts the authorities off from each other, or joins them again. Others still reach them. */
  partition(isPartitioned: boolean): void {
    this.isPartitioned = isPartitioned;
    for (const [caller, name] of this.open) if (isPartitioned && isPeers(name)) caller.destroy();
  }

  /** From now on, what browsers send on the connections that they have goes nowhere. */
  deafen(): void {
    for (const [caller, name] of this.open) if (name.endsWith("localhost")) caller.unpipe();
  }

  /** Closes the browsers' connections. */
  hangUp(): void {
    for (const [caller, name] of this.open) if (name.endsWith("localhost")) caller.destroy();
  }

  close(): void {
    for (const server of this.servers) server.close();
    for (const caller of this.open.keys()) caller.destroy();
  }

  private admit(caller: Socket, hello: Buffer, port: number, nodesPort: number): void {
    const name = /(cast\.)?localhost|[a-z.]+\.invalid/.exec(hello.toString("latin1"))?.[0] ?? "";
    const isBrowsers = name.endsWith("localhost");
    this.open.set(caller, name);
    if (isBrowsers) this.visits.push({ host: `${name}:${port}`, ciphers: ciphersOf(hello) });
    const pass = () => {
      if (caller.destroyed) return;
      const node = connect({ port: nodesPort, host: "127.0.0.1", noDelay: true });
      node.on("error", () => {}).on("close", () => caller.end());
      caller.setNoDelay().on("close", () => node.destroy());
      node.write(hello);
      caller.pipe(node).pipe(caller);
    };
    const fate = isBrowsers ? this.treat(name) : this.isPartitioned && isPeers(name) && "refuse";
    if (fate === "hold") this.held.push(pass);
    else if (fate === "refuse") caller.destroy();
    else pass();
  }
}

const isPeers = (name: string) => name.includes("peer");

/** In hex, less the values that Chromium draws at random. */
function ciphersOf(hello: Buffer): string {
  const start = 44 + hello.readUInt8(43);
  const all = hello.toString("hex", start + 2, start + 2 + hello.readUInt16BE(start));
  return all.replace(/^(.a){2}/, "");
}

/** The first TLS record. */
function readHello(caller: Socket): Promise<Buffer> {
  return new Promise((give) => {
    let bytes = Buffer.alloc(0);
    const take = (piece: Buffer) => {
      bytes = Buffer.concat([bytes, piece]);
      if (bytes.length < 5 || bytes.length < 5 + bytes.readUInt16BE(3)) return;
      caller.off("data", take).pause();
      give(bytes);
    };
    caller.on("data", take);
  });
}
