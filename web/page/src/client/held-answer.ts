// Reads a response's body as it comes. One that began with a beat holds beats, then the real status
// and headers, then the real body. See docs/spec/transport.md.
import { type Bytes, check, concat, fromUtf8, Reader } from "../protocol/bytes.ts";

const HELD = "application/x-quorate-held";

export async function readAnswer(
  response: Response,
  limit: number,
  onBeat: (beat: Bytes) => void,
  onPiece = () => {},
) {
  const stream = response.body?.getReader();
  let unread: Bytes = new Uint8Array();

  async function take(count: number): Promise<Bytes> {
    while (unread.length < count) {
      const piece = (await stream?.read())?.value;
      check(piece !== undefined, "cut short");
      unread = concat(unread, piece);
    }
    const taken = unread.slice(0, count);
    unread = unread.subarray(count);
    return taken;
  }

  let { status, headers } = response;
  if (status === 200 && headers.get("content-type") === HELD) {
    for (let [length] = await take(1); length; [length] = await take(1)) onBeat(await take(length));
    const head = new Reader(await take(4));
    status = head.u16();
    check(200 <= status && status <= 599, "not a status");
    headers = new Headers();
    for (const line of fromUtf8(await take(head.u16())).split("\n")) {
      const [, name, value] = /^([a-z-]+): ([ -~]*)$/.exec(line) ?? [];
      if (name && value) headers.set(name, value);
    }
  }

  const pieces: Bytes[] = [];
  let size = 0;
  for (let piece: Bytes | undefined = unread; piece; piece = (await stream?.read())?.value) {
    onPiece();
    size += piece.length;
    check(size <= limit, "the reply is too long");
    pieces.push(piece);
  }
  return { status, headers, body: concat(...pieces) };
}
