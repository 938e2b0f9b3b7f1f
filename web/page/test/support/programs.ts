import { type ChildProcess, type ExecFileOptions, execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { createServer } from "node:net";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";

export const ROOT = fileURLToPath(new URL("../../../..", import.meta.url));

/** These elections are so small that an optimising compiler costs more than it saves. */
const SHORT_RUN = "-XX:TieredStopAtLevel=1 -XX:+UseSerialGC";

const children = new Set<ChildProcess>();
process.on("exit", () => {
  for (const child of children) child.kill("SIGKILL");
});

/** Runs a program to its end. It dies with the tests at the latest. */
export function run(program: string, args: string[], options: ExecFileOptions = {}) {
  const running = promisify(execFile)(program, args, { ...options, encoding: "utf8" });
  children.add(running.child);
  return running;
}

/** Runs the real command, which builds first if need be. */
export async function quorate(...args: string[]): Promise<string> {
  const env = { ...process.env, JAVA_OPTS: SHORT_RUN };
  return (await run(`${ROOT}quorate`, args, { env })).stdout;
}

/** Starts a long-running command. It dies with the tests at the latest. */
export function startQuorate(args: string[], output: "pipe" | "ignore" | number): ChildProcess {
  const env = { ...process.env, JAVA_OPTS: `-Xmx400m ${SHORT_RUN}` };
  const child = spawn(`${ROOT}quorate`, args, { env, stdio: ["ignore", output, output] });
  children.add(child);
  return child;
}

export async function stop(child: ChildProcess, signal: NodeJS.Signals = "SIGKILL") {
  if (child.exitCode === null && child.signalCode === null) {
    child.kill(signal);
    await once(child, "exit");
  }
  children.delete(child);
}

/** Runs a one-file Java program against Quorate's jars, with the JDK that the launcher finds. */
export async function java(...args: string[]): Promise<string> {
  const script = `set -e; home=$1; shift
    source "$home/scripts/jdk.sh"; source "$home/scripts/build.sh"; find_jdk; build_if_changed
    exec "$JAVA_HOME/bin/java" ${SHORT_RUN} --add-modules=jdk.incubator.vector -cp "$lib/*:$lib/lab/*" "$@"`;
  return (await run("bash", ["-c", script, "java", ROOT, ...args], { maxBuffer: 1 << 24 })).stdout;
}

const listening = (port: number) => {
  const server = createServer().listen(port, "127.0.0.1").unref();
  return once(server, "listening").then(
    () => server,
    () => undefined,
  );
};

/**
 * Loopback addresses that are free now, below the range that outgoing connections draw from. Each
 * block's first port stays bound, which keeps the block from test files that run beside this one.
 */
export async function freeAddresses(count: number): Promise<string[]> {
  const block = 50;
  const found: string[] = [];
  for (let first = Number(process.env.FIRST_PORT ?? 12_000); found.length < count; first += block) {
    if (!(await listening(first))) continue;
    for (let port = first + 1; port < first + block && found.length < count; port++) {
      const server = await listening(port);
      if (server === undefined) continue;
      found.push(`127.0.0.1:${port}`);
      await once(server.close(), "close");
    }
  }
  return found;
}

/** Polls until `read` gives something. The limit only catches a cluster that is stuck. */
export async function eventually<T>(what: string, read: () => Promise<T | undefined | false>) {
  let last: unknown;
  for (const deadline = Date.now() + 240_000; Date.now() < deadline; await sleep(250)) {
    try {
      const value = await read();
      if (value) return value;
      last = value;
    } catch (error) {
      last = error;
    }
  }
  throw new Error(`gave up waiting for ${what}. Last seen: ${last}`);
}
