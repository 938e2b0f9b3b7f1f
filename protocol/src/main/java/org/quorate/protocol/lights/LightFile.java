package org.quorate.protocol.lights;

import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.group.Schnorr;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.definition.Parameters;
import org.quorate.protocol.encoding.Format;

/**
 * Lights as the site serves them, at most one of each server. The file itself is not signed, so the
 * site can leave a light out or serve an old one, but cannot make one up. Thread-safe.
 */
public final class LightFile {
  private static final int TAG_BYTES = 16;

  public static final int MAX_BYTES =
      64 + Parameters.MAX_AUTHORITIES * LightParts.MOST_SERVERS * (1 + Light.MAX_BYTES);

  private static final Comparator<Light> ORDER =
      Comparator.comparingInt(Light::authority).thenComparingInt(Light::server);

  private final List<Light> lights;
  private final String notices;

  /** Set for as long as the signatures are unchecked. */
  private @Nullable Manifest unchecked;

  private List<Light> signed;

  private LightFile(List<Light> lights, String notices, @Nullable Manifest unchecked) {
    this.lights = lights;
    this.notices = notices;
    this.unchecked = unchecked;
    signed = lights;
  }

  /** Of lights whose signatures the caller has checked. */
  public static LightFile of(Collection<Light> lights, String notices) {
    return new LightFile(lights.stream().sorted(ORDER).toList(), notices, null);
  }

  /** It checks no signature. */
  public static LightFile decode(Manifest manifest, byte[] bytes) {
    return Format.LIGHTS.read(
        bytes,
        in -> {
          if (!Arrays.equals(in.bytes32(), manifest.id())) {
            throw in.malformed("it is of another election");
          }
          String notices = HexFormat.of().formatHex(in.raw(in.flag() ? TAG_BYTES : 0));
          return new LightFile(readLights(manifest.parameters(), in), notices, manifest);
        });
  }

  private static List<Light> readLights(Parameters parameters, ByteReader in) {
    List<Light> lights = in.list(in.u16(), _ -> Light.decode(parameters, in.raw(in.u8())));
    for (int i = 1; i < lights.size(); i++) {
      if (ORDER.compare(lights.get(i - 1), lights.get(i)) >= 0) {
        throw in.malformed("its lights are not in ascending order");
      }
    }
    return List.copyOf(lights);
  }

  public byte[] encode(Manifest manifest) {
    ByteWriter out = Format.LIGHTS.writer().raw(manifest.id());
    out.flag(!notices.isEmpty()).raw(HexFormat.of().parseHex(notices)).u16(lights.size());
    for (Light light : lights) {
      byte[] bytes = light.encode();
      out.u8(bytes.length).raw(bytes);
    }
    return out.bytes();
  }

  /** All of them, by authority and then by server, whether or not their signatures hold. */
  public List<Light> lights() {
    return lights;
  }

  /** Those whose signatures hold. The first call checks them all. */
  public synchronized List<Light> signed() {
    Manifest manifest = unchecked;
    if (manifest != null) {
      boolean[] holds = Schnorr.verifyAll(lights.stream().map(one -> one.claim(manifest)).toList());
      signed =
          IntStream.range(0, holds.length).filter(i -> holds[i]).mapToObj(lights::get).toList();
      unchecked = null;
    }
    return signed;
  }

  synchronized boolean isChecked() {
    return unchecked == null;
  }

  /** The tag of the notices that the site has, in hexadecimal. It is empty if there are none. */
  public String notices() {
    return notices;
  }
}
