package org.quorate.voter.casting;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.quorate.boardclient.lights.LightReader;
import org.quorate.protocol.lights.LightFile;

/** Where a member reads lights: her election's site. No method blocks. */
public interface SiteLights {
  /**
   * What one read brought.
   *
   * @param siteAnswered whether the site was reached, if only to say that it has no such file
   */
  record Reading(@Nullable LightFile file, boolean siteAnswered) {
    public static final Reading NOTHING = new Reading(null, false);
  }

  /** For a member who has the election's files and no site. */
  SiteLights NONE =
      new SiteLights() {
        @Override
        public CompletableFuture<Reading> read(String name) {
          return completedFuture(Reading.NOTHING);
        }

        @Override
        public CompletableFuture<byte[]> notices() {
          return completedFuture(new byte[0]);
        }
      };

  static SiteLights of(LightReader reader) {
    return new SiteLights() {
      @Override
      public CompletableFuture<Reading> read(String name) {
        return reader
            .read(name)
            .handle(
                (file, failure) ->
                    new Reading(file, failure == null || LightReader.wasAnswered(failure)));
      }

      @Override
      public CompletableFuture<byte[]> notices() {
        return reader.notices();
      }
    };
  }

  /** It never fails. */
  CompletableFuture<Reading> read(String name);

  /** The site's set of notices, unchecked. */
  CompletableFuture<byte[]> notices();
}
