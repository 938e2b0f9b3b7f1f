package org.quorate.protocol.lab;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.quorate.protocol.Authentic;
import org.quorate.protocol.Authenticator;
import org.quorate.protocol.AuthoritySecrets;
import org.quorate.protocol.BoothRequest;
import org.quorate.protocol.Manifest;
import org.quorate.protocol.MaskIssuer;
import org.quorate.protocol.MaskJob;
import org.quorate.protocol.MaskNote;
import org.quorate.protocol.MaskRequest;
import org.quorate.protocol.Parameters;
import org.quorate.protocol.PublicFiles;
import org.quorate.protocol.Result;
import org.quorate.protocol.Sealer;
import org.quorate.protocol.SealerSession;

/**
 * An honest authority without a network, from request bytes to reply bytes. Any refusal is an
 * {@link IllegalArgumentException}.
 */
public final class LocalAuthority {
  private final Manifest manifest;
  private final Authenticator authenticator;
  private final MaskIssuer issuer;
  private final Sealer sealer;

  /** The sealer draws from {@code random}. */
  public LocalAuthority(
      Manifest manifest,
      int authority,
      PublicFiles files,
      AuthoritySecrets secrets,
      RandomGenerator random) {
    this.manifest = manifest;
    authenticator = new Authenticator(manifest, authority, files);
    issuer = new MaskIssuer(manifest, authority, secrets);
    sealer = new Sealer(manifest, authority, secrets, random);
  }

  public List<Sealer.Opened> open(List<byte[]> requests) {
    return values(sealer.open(authenticate(requests)));
  }

  /** The encoded mask reply to each mask request, as she would find it in her note. */
  public List<byte[]> masks(List<byte[]> requests) {
    Parameters parameters = manifest.parameters();
    List<MaskJob> jobs = new ArrayList<>();
    for (Authentic each : authenticate(requests)) {
      BoothRequest request = each.request();
      int sealer = MaskRequest.of(parameters, request).sealer();
      jobs.add(new MaskJob(request.member(), sealer, request.session(), null));
    }
    return notes(jobs).stream().map(note -> MaskNote.decode(parameters, note).mask()).toList();
  }

  /** A note for each job, wrapped if the job has a key. */
  public List<byte[]> notes(List<MaskJob> jobs) {
    return values(issuer.issue(jobs, (_, mask) -> MaskNote.of(mask)));
  }

  public List<byte[]> commit(List<SealerSession> sessions, List<byte[]> requests) {
    return sealer.commit(calls(sessions, requests)).stream().map(r -> r.value().encode()).toList();
  }

  public List<byte[]> respond(List<SealerSession> sessions, List<byte[]> requests) {
    return sealer.respond(calls(sessions, requests)).stream().map(r -> r.value().encode()).toList();
  }

  private List<Sealer.Call> calls(List<SealerSession> sessions, List<byte[]> requests) {
    List<Sealer.Call> calls = new ArrayList<>();
    for (Authentic request : authenticate(requests)) {
      calls.add(new Sealer.Call(sessions.get(calls.size()), request));
    }
    return calls;
  }

  List<Authentic> authenticate(List<byte[]> requests) {
    return values(
        authenticator.authenticate(
            requests.stream().map(r -> BoothRequest.decode(manifest.parameters(), r)).toList()));
  }

  static <T> List<T> values(List<Result<T>> results) {
    return results.stream().map(Result::value).toList();
  }
}
