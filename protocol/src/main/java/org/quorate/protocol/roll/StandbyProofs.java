package org.quorate.protocol.roll;

import java.util.List;
import org.quorate.base.ByteWriter;
import org.quorate.base.Malformed;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.encoding.Format;

/** One member's entries in some standby tables, each with its path to the manifest. */
public record StandbyProofs(int member, List<Item> items) {
  /** The entry in one authority's table. */
  public record Item(int authority, byte[] entry, List<byte[]> path) {}

  public static StandbyProofs decode(byte[] bytes) {
    return Format.STANDBY_PROOFS.read(
        bytes,
        in ->
            new StandbyProofs(
                in.u32(),
                in.list(in.u8(), _ -> new Item(in.u8(), in.bytes32(), MerklePath.read(in)))));
  }

  public byte[] encode() {
    ByteWriter out = Format.STANDBY_PROOFS.writer().u32(member).u8(items.size());
    items.forEach(item -> MerklePath.write(out.u8(item.authority).raw(item.entry), item.path));
    return out.bytes();
  }

  /**
   * Checks that each entry is in its authority's table, at exactly the member asked about.
   *
   * @throws IllegalArgumentException if one is not
   */
  public void verify(Manifest manifest, int expectedMember) {
    if (member != expectedMember) {
      throw new Malformed("the standby entries are for another member");
    }
    for (Item item : items) {
      byte[] root = manifest.tableRoot(item.authority);
      MerklePath.verify(manifest, root, expectedMember, item.entry, item.path);
    }
  }
}
