package org.quorate.protocol;

import java.util.List;
import java.util.Objects;
import org.quorate.base.ByteWriter;

/**
 * A sealer's request to another authority for its voters' wrapped masks. It holds nothing that a
 * voter signed, so its recipient has nothing to replay. An empty frame is a probe.
 */
public record RelayFrame(int sealer, List<MaskJob> jobs) {
  public static final int MAX_JOBS = 48;

  private static final int JOB_BYTES = Integer.BYTES + Sizes.POINT + WrapKey.BYTES;
  public static final int MAX_BYTES = Sizes.HEADER + 2 + MAX_JOBS * JOB_BYTES;

  public static RelayFrame decode(Parameters parameters, byte[] bytes) {
    return Format.RELAY_FRAME.read(
        bytes,
        in -> {
          int sealer = parameters.checkAuthority(in.u8());
          int count = Parameters.within(in.u8(), 0, MAX_JOBS, "the number of voters in a frame");
          return new RelayFrame(
              sealer,
              in.list(
                  count,
                  _ ->
                      new MaskJob(
                          parameters.checkMember(in.u32()),
                          sealer,
                          in.bytes32(),
                          WrapKey.read(in))));
        });
  }

  public byte[] encode() {
    ByteWriter out = Format.RELAY_FRAME.writer().u8(sealer).u8(jobs.size());
    for (MaskJob job : jobs) {
      Objects.requireNonNull(job.key()).write(out.u32(job.member()).raw(job.session()));
    }
    return out.bytes();
  }

  /** The reply: a wrapped note for each job, or no bytes where the job was refused. */
  public static byte[] encodeReply(List<byte[]> notes) {
    ByteWriter out = Format.RELAY_REPLY.writer().u8(notes.size());
    notes.forEach(note -> out.u16(note.length).raw(note));
    return out.bytes();
  }

  /** Reads the reply to this frame. */
  public List<byte[]> decodeReply(Parameters parameters, byte[] bytes) {
    int longest = Wrapping.OVERHEAD + MaskNote.maxBytes(parameters);
    return Format.RELAY_REPLY.read(
        bytes,
        in -> {
          if (in.u8() != jobs.size()) {
            throw in.malformed("it answers another frame");
          }
          return in.list(
              jobs.size(), _ -> in.raw(Parameters.within(in.u16(), 0, longest, "a note's length")));
        });
  }
}
