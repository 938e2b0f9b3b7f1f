package org.quorate.protocol.masking;

import java.util.List;
import java.util.Objects;
import org.quorate.base.ByteWriter;
import org.quorate.protocol.definition.AuthoritySet;
import org.quorate.protocol.definition.Parameters;
import org.quorate.protocol.encoding.Format;
import org.quorate.protocol.encoding.Sizes;

/**
 * One authority's request to another for members' wrapped masks. It holds nothing that a member
 * signed, so its recipient has nothing to replay. It holds hidden seeds, so it is secret. An empty
 * frame is a probe.
 */
public record RelayFrame(int sender, List<MaskJob> jobs) {
  public static final int MAX_JOBS = 48;

  private static final int JOB_BYTES =
      Integer.BYTES + 1 + Sizes.POINT + WrapKey.BYTES + 1 + Sizes.POINT;

  public static final int MAX_BYTES = Sizes.HEADER + 2 + MAX_JOBS * JOB_BYTES;

  /**
   * The answer to a frame.
   *
   * @param silent the authorities that each of these notes names
   * @param notes a wrapped note for each job, or no bytes where the job was refused
   */
  public record Reply(List<Integer> silent, List<byte[]> notes) {
    public byte[] encode() {
      int bytes = notes.stream().mapToInt(note -> Short.BYTES + note.length).sum();
      ByteWriter out = Format.RELAY_REPLY.sized(Parameters.MAX_AUTHORITIES + 2 + bytes);
      AuthoritySet.write(out, silent).u8(notes.size());
      notes.forEach(note -> out.u16(note.length).raw(note));
      return out.bytes();
    }
  }

  public static RelayFrame decode(Parameters parameters, byte[] bytes) {
    return Format.RELAY_FRAME.read(
        bytes,
        in ->
            new RelayFrame(
                parameters.checkAuthority(in.u8()),
                in.list(
                    Parameters.within(in.u8(), 0, MAX_JOBS, "the number of voters in a frame"),
                    _ ->
                        new MaskJob(
                            parameters.checkMember(in.u32()),
                            parameters.checkAuthority(in.u8()),
                            in.bytes32(),
                            WrapKey.read(in),
                            in.flag() ? in.bytes32() : null))));
  }

  public byte[] encode() {
    ByteWriter out = Format.RELAY_FRAME.sized(2 + jobs.size() * JOB_BYTES);
    out.u8(sender).u8(jobs.size());
    for (MaskJob job : jobs) {
      out.u32(job.member()).u8(job.sealer()).raw(job.session());
      Objects.requireNonNull(job.key()).write(out);
      byte[] seed = job.hiddenSeed();
      out.flag(seed != null);
      if (seed != null) {
        out.raw(seed);
      }
    }
    return out.bytes();
  }

  /** In bytes. */
  public int longestReply(Parameters parameters) {
    return Sizes.HEADER
        + Parameters.MAX_AUTHORITIES
        + 2
        + jobs.size() * (Short.BYTES + longestNote(parameters));
  }

  private static int longestNote(Parameters parameters) {
    return Wrapping.OVERHEAD + MaskNote.maxBytes(parameters);
  }

  /** Reads the answer to this frame. */
  public Reply decodeReply(Parameters parameters, byte[] bytes) {
    int longest = longestNote(parameters);
    return Format.RELAY_REPLY.read(
        bytes,
        in -> {
          List<Integer> silent = AuthoritySet.read(parameters, in);
          if (in.u8() != jobs.size()) {
            throw in.malformed("it answers another frame");
          }
          return new Reply(
              silent,
              in.list(
                  jobs.size(),
                  _ -> in.raw(Parameters.within(in.u16(), 0, longest, "a note's length"))));
        });
  }
}
