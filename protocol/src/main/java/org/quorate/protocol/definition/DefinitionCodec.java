package org.quorate.protocol.definition;

import java.time.Duration;
import java.time.Instant;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.protocol.definition.Definition.Authority;
import org.quorate.protocol.definition.Definition.Replica;
import org.quorate.protocol.definition.Definition.Worker;
import org.quorate.protocol.encoding.Format;

/** A definition's bytes. Each definition has exactly one encoding. */
final class DefinitionCodec {
  private DefinitionCodec() {}

  static byte[] encode(Definition definition) {
    ByteWriter out = Format.DEFINITION.writer(definition.version()).text(definition.title());
    out.u16(definition.questions().size());
    definition.questions().forEach(out::text);
    out.u8(definition.threshold()).u8(definition.answersPerLane()).u32(definition.members());
    out.u64(definition.opens().toEpochMilli()).u64(definition.closes().toEpochMilli());
    out.text(definition.zoneName()).u64(definition.grace().toMillis()).raw(definition.salt());
    byte[] officerKey = definition.officerKey();
    if (officerKey == null) {
      out.u8(0);
    } else {
      out.u8(1).raw(officerKey);
    }
    out.u8(definition.authorities().size());
    definition.authorities().forEach(authority -> write(out, authority));
    out.u8(definition.replicas().size());
    definition.replicas().forEach(replica -> write(out, replica));
    if (definition.version() > 1) {
      definition.terms().write(out);
    }
    return out.bytes();
  }

  static Definition decode(byte[] bytes) {
    return Format.DEFINITION.read(
        bytes,
        in ->
            new Definition(
                in.text(),
                in.list(in.u16(), ByteReader::text),
                in.u8(),
                in.u8(),
                in.u32(),
                Instant.ofEpochMilli(in.u64()),
                Instant.ofEpochMilli(in.u64()),
                in.text(),
                Duration.ofMillis(in.u64()),
                in.bytes32(),
                in.flag() ? in.bytes32() : null,
                in.list(in.u8(), DefinitionCodec::authority),
                in.list(in.u8(), DefinitionCodec::replica),
                bytes[0],
                bytes[0] > 1 ? Terms.read(in) : Terms.NONE));
  }

  private static void write(ByteWriter out, Authority authority) {
    AuthorityKeys keys = authority.keys();
    out.text(authority.name()).raw(keys.signing()).raw(keys.standby()).raw(keys.session());
    out.raw(authority.pin()).u8(authority.servers().size());
    authority.servers().forEach(out::text);
    out.text(authority.counter());
  }

  private static Authority authority(ByteReader in) {
    return new Authority(
        in.text(),
        new AuthorityKeys(in.bytes32(), in.bytes32(), in.bytes32()),
        in.bytes32(),
        in.list(in.u8(), ByteReader::text),
        in.text());
  }

  private static void write(ByteWriter out, Replica replica) {
    out.text(replica.name()).raw(replica.signingKey()).raw(replica.logKey());
    out.raw(replica.cosignerKey()).raw(replica.pin()).u8(replica.workers().size());
    replica.workers().forEach(worker -> out.text(worker.address()).text(worker.peerAddress()));
    out.text(replica.sequencer());
  }

  private static Replica replica(ByteReader in) {
    return new Replica(
        in.text(),
        in.bytes32(),
        in.bytes32(),
        in.bytes32(),
        in.bytes32(),
        in.list(in.u8(), worker -> new Worker(worker.text(), worker.text())),
        in.text());
  }
}
